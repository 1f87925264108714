//go:build external

package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// editReports runs script on each cluster report that the console gets from now on. It may use report, findNode and pollCount.
func (b *browser) editReports(script string) {
	b.runScript(fmt.Sprintf(`{
		const sendRequest = window.originalFetch ??= window.fetch;
		let pollCount = 0;
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			if (!url.endsWith('/console/api/cluster') || !response.ok) return response;
			const report = await response.json(), findNode = (name) => report.nodes.find((node) => node.name === name);
			pollCount++;
			%s;
			return Response.json(report);
		};
	}`, script))
}

func TestConsoleDescribesFaults(t *testing.T) {
	b := openNodeConsole(t, getSharedCluster(t), "")
	t.Run("failing writes", func(*testing.T) {
		b.editReports(`(findNode('eu-1').report.requests ??= []).push({operation: 'transfer', outcome: 'timeout', cross_region: true, counts: [9 * pollCount]})`)
		b.waitForSentence("#health.warning", "Writes failing")
	})
	t.Run("slow nodes", func(*testing.T) {
		b.editReports(`for (const node of report.nodes) Object.assign(node.report.status, {slow: /^eu-[12]/.test(node.name), late_share: node.name.at(-1) / 10})`)
		b.waitForSentence("#failed-nodes", "Slow: eu-2 (20% of the time), eu-1 (10% of the time).")
	})
	t.Run("dead node", func(*testing.T) {
		b.editReports(`delete findNode('us-1').report`)
		b.waitForText("#failed-nodes", `^No answer: us-1\.`)
		title := runInBrowser(b, chromedp.Evaluate[string](`document.querySelector('#shards tbody td:nth-child(2) .dot:first-child').title`))
		require.Equal(t, "us-1: no answer", title)
	})
	t.Run("witness of dead nodes", func(*testing.T) {
		b.editReports(`report.nodes.push({...structuredClone(findNode('ap-1')), name: 'ap-gateway-1', gateway: true});
			findNode('ap-gateway-1').report.status.version.witness_wire_versions = {};
			for (const name of ['ap-1', 'ap-2', 'ap-3']) delete findNode(name).report`)
		b.waitForText("#failed-nodes", `^No answer: ap-1, ap-2, ap-3\.`)
	})
}

func TestConsoleShowsARefusedTransactionInItsCurrencies(t *testing.T) {
	c := getSharedCluster(t)
	ledger, accounts := c.clients["us"], map[string][]string{}
	for _, currency := range []string{"USD", "USD", "JPY", "JPY"} {
		accounts[currency] = append(accounts[currency], newID("us"))
		_, err := ledger.CreateAccount(newContext(t), accounts[currency][len(accounts[currency])-1], currency, 5000)
		require.NoError(t, err)
	}
	dollars, yen, id := accounts["USD"], accounts["JPY"], newID("us")
	_, err := ledger.CreateTransaction(newContext(t), []*pb.Leg{{From: dollars[0], To: dollars[1], Amount: 5000}, {From: yen[0], To: yen[1], Amount: 6000}}, client.WithID(id))
	require.ErrorContains(t, err, "insufficient_funds")
	b := openNodeConsole(t, c, "payer="+dollars[0]+"&payment="+id)
	b.waitForText("#payment-outcome", `refused in leg 1 .*¥5,000`)
	b.waitForText("#payment-details", `(?s)leg 0.*: \$50\.00.*leg 1.*: ¥6,000`)
	b.findPayment(yen[0], id)
	b.waitForText("#payment-message", "a refused transaction only under the payer of its first leg")
}
