//go:build external

package e2e

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// openNodeConsole opens the console of a node in us, with the token and fragment in the URL's fragment.
func openNodeConsole(t *testing.T, cluster *devCluster, fragment string) *browser {
	b := startBrowser(t)
	runInBrowser(b, chromedp.Navigate(cluster.endpoints.Regions["us"].Nodes[0].HTTP+"/#token="+cluster.endpoints.Token+"&"+fragment))
	b.waitForText("#summary", "nodes (and .* gateways )?ready")
	t.Cleanup(func() { require.Empty(t, b.listProblems()) })
	return b
}

func (b *browser) findPayment(payerID, paymentID string) {
	b.t.Helper()
	b.setValue("#payment-payer", payerID)
	b.setValue("#payment-id", paymentID)
	b.click("#payment-form button")
}

func (b *browser) waitForSentence(selector, sentence string) {
	b.t.Helper()
	b.waitForText(selector, "^"+regexp.QuoteMeta(sentence)+"$")
}

func (b *browser) hasFocus(selector string) bool {
	return runInBrowser(b, chromedp.Evaluate[bool](fmt.Sprintf("document.activeElement.matches(%q)", selector)))
}

// tabTo presses Tab until the element has the focus.
func (b *browser) tabTo(selector string) {
	b.t.Helper()
	const maxKeyCount = 500
	for keyCount := 0; !b.hasFocus(selector); keyCount++ {
		require.Less(b.t, keyCount, maxKeyCount, "Tab does not reach %s", selector)
		b.pressKeys(kb.Tab)
	}
}

func (b *browser) pressKeys(keys string) { runInBrowser(b, chromedp.KeyEvent(keys)) }

// getCenter scrolls an element into view, and returns the coordinates of its center.
func (b *browser) getCenter(selector string) (x, y float64) {
	center := runInBrowser(b, chromedp.Evaluate[[2]float64](fmt.Sprintf(`((element) => {
		element.scrollIntoView({block: 'nearest'});
		const box = element.getBoundingClientRect();
		return [box.x + box.width / 2, box.y + box.height / 2];
	})(document.querySelector(%q))`, selector)))
	return center[0], center[1]
}

func getPaymentLink(container, paymentID string) string {
	return fmt.Sprintf("%s [data-payment=%q]", container, paymentID)
}

func TestConsoleExplainsPayments(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	ledger, missingID, euroID := c.clients["us"], newID("us"), newID("us")
	payer, shop, courier := c.openAccount(t, "us", 100000), c.openAccount(t, "eu", 0), c.openAccount(t, "us", 0)
	requireConfirmed := func(_ any, err error) { require.NoError(t, err) }
	requireRefused := func(_ any, err error) { require.ErrorIs(t, err, client.ErrRefused) }
	requireConfirmed(ledger.CreateAccount(ctx, euroID, "EUR", 0))
	requireConfirmed(ledger.TransferToPayees(ctx, payer, []*pb.Payee{{To: shop, Amount: 4000}, {To: courier, Amount: 500}},
		client.WithID("us.order"), client.WithReference("Order <b>17</b>")))
	requireConfirmed(ledger.Refund(ctx, shop, payer, "us.order", 1250, client.WithID("us.return")))
	requireConfirmed(ledger.Refund(ctx, courier, payer, "us.order", 500, client.WithID("us.delay")))
	// Entries are in the order of their arrival, and a read waits for the refunds' credits from other shards.
	requireConfirmed(ledger.GetAccount(ctx, payer))
	requireConfirmed(ledger.CreateHold(ctx, payer, shop, 20000, time.Hour, client.WithID("us.stay")))
	requireConfirmed(ledger.CaptureHold(ctx, payer, "us.stay", 5000, client.WithID("us.night"), client.WithKeepOpen()))
	defer func() { requireConfirmed(ledger.VoidHold(ctx, payer, "us.stay")) }()
	requireRefused(ledger.Transfer(ctx, payer, shop, 80000, client.WithID("us.large")))
	requireRefused(ledger.Transfer(ctx, payer, missingID, 100, client.WithID("us.typo")))
	requireRefused(ledger.Transfer(ctx, missingID, payer, 100, client.WithID("us.no-payer")))
	requireRefused(ledger.Transfer(ctx, payer, euroID, 100, client.WithID("us.euro")))
	requireRefused(ledger.CaptureHold(ctx, payer, "us.stay", 15001, client.WithID("us.suite")))
	requireRefused(ledger.Refund(ctx, shop, payer, "us.order", 3000, client.WithID("us.second-return")))
	sponsor := c.openAccount(t, "us", 300)
	requireRefused(ledger.CreateTransaction(ctx, []*pb.Leg{{From: payer, To: shop, Amount: 100}, {From: sponsor, To: shop, Amount: 400}}, client.WithID("us.shared")))
	requireConfirmed(ledger.CreateTransaction(ctx, []*pb.Leg{{From: sponsor, To: courier, Amount: 400, UpTo: true}}, client.WithID("us.sweep")))

	t.Run("refusals and lookups that find nothing", func(t *testing.T) {
		b := openNodeConsole(t, c, "")
		for _, test := range [][3]string{
			{payer, "us.large", "transfer of $800.00 was refused because " + payer + " had only $772.50 available, $27.50 too little"},
			{payer, "us.shared", "transaction was refused in leg 1 because " + sponsor + " had only $3.00 available"},
			{sponsor, "us.sweep", "transaction of 1 leg was confirmed"},
			{payer, "us.typo", "transfer of $1.00 was refused because " + missingID + " does not exist"},
			{missingID, "us.no-payer", "transfer of $1.00 was refused because " + missingID + " does not exist"},
			{payer, "us.euro", "transfer of $1.00 was refused because the currencies differ: " + payer + " has USD, " + euroID + " has EUR"},
			{payer, "us.suite", "capture of $150.01 was refused because hold us.stay had only $150.00 left, $0.01 too little"},
			{shop, "us.second-return", "refund of $30.00 was refused because payment us.order had only $27.50 left to refund, $2.50 too little"},
		} {
			b.findPayment(test[0], test[1])
			b.waitForText("#payment-details", "^ID"+test[1])
			b.waitForSentence("#payment-outcome", "The "+test[2]+".")
		}
		b.findPayment(sponsor, "us.sweep")
		b.waitForText("#payment-details", "leg 0"+sponsor+" to "+courier+`: \$3\.00 \(up to \$4\.00\)`)
		b.findPayment(shop, "us.order")
		b.waitForText("#payment-message", "^"+shop+` has no payment us\.order\. A payment is found under the account that paid it`)
		b.findPayment(missingID, "us.order")
		b.waitForSentence("#payment-message", "Account "+missingID+" does not exist.")
		b.showAccount(missingID)
		b.waitForSentence("#account-message", "Account "+missingID+" does not exist.")
	})

	t.Run("refunds continue after a short page", func(t *testing.T) {
		b := openNodeConsole(t, c, "account="+payer)
		runInBrowser(b, chromedp.Evaluate[bool](`((original) => {
			window.fetch = (url, options) => original(String(url).replace('/refunds?page_size=1000', '/refunds?page_size=1'), options);
			return true;
		})(window.fetch)`))
		b.findPayment(payer, "us.order")
		b.waitForSentence("#refunds-summary", "Refunded: $17.50 of $45.00")
	})

	t.Run("entries, holds and refunds are text with links, kept in the URL", func(t *testing.T) {
		b := openNodeConsole(t, c, "account="+payer)
		b.waitForText("#account-details", `^available\$772\.50held\$150\.00`)
		b.waitForText("#holds", `^us\.stay for `+shop+`until .*\$150\.00of \$200\.00$`)
		b.waitForText("#entries", `^capture us\.night of us\.stay.*refund us\.return of us\.order[-\d :]+ from `+shop+
			`.*transfer us\.order[-\d :]+ to `+shop+` \$40\.00, `+courier+` \$5\.00Order <b>17</b>`)
		b.click(getPaymentLink("#holds", "us.stay"))
		b.waitForText("#payment-outcome", `^The hold of \$200\.00 was confirmed\. It holds \$150\.00 until .* and has paid \$50\.00\.$`)
		b.click(getPaymentLink("#entries", "us.return"))
		b.waitForSentence("#payment-outcome", "The refund of $12.50 was confirmed.")
		b.click(getPaymentLink("#payment-details", "us.order"))
		b.waitForSentence("#refunds-summary", "Refunded: $17.50 of $45.00")
		b.waitForText("#refunds", `^us\.return.* from `+shop+`\$12\.50us\.delay.* from `+courier+`\$5\.00$`)

		b.click(fmt.Sprintf("#refunds [data-account=%q]", shop))
		b.waitForSentence("#account-name", shop)
		require.NotContains(t, runInBrowser(b, chromedp.Location()), "token")
		runInBrowser(b, chromedp.Reload())
		b.waitForSentence("#account-name", shop)
		b.waitForSentence("#payment-outcome", "The transfer of $45.00 was confirmed.")
		b.runScript("history.back()")
		b.waitForSentence("#account-name", payer)
	})

	t.Run("amounts are in view", func(t *testing.T) {
		b := openNodeConsole(t, c, "account="+payer+"&payer="+payer+"&payment=us.order")
		b.waitForText("#refunds", `\$12\.50`)
		b.waitForText("#holds", `\$150\.00`)
		for _, width := range []int64{1280, 390} {
			runInBrowser(b, chromedp.EmulateViewport(width, 900))
			b.saveScreenshot(fmt.Sprint("console-", width))
			require.Empty(t, b.listClippedTexts("#account .number, #payment .number, #region-rates .number, dd, .card button, #shards td"), "width %d", width)
			require.LessOrEqual(t, runInBrowser(b, chromedp.Evaluate[int64]("document.documentElement.scrollWidth")), width)
		}
	})

	t.Run("keyboard", func(t *testing.T) {
		b := openNodeConsole(t, c, "")
		b.tabTo("#account-id")
		b.pressKeys(payer + kb.Enter)
		b.waitForText("#entries", `us\.order`)
		b.tabTo("#entry-order")
		b.pressKeys(kb.ArrowDown)
		b.waitForText("#entries td.amount", `^-\$50\.00\$922\.50$`)
		b.tabTo(getPaymentLink("#entries", "us.order"))
		b.pressKeys(kb.Enter)
		b.waitForText("#refunds", `us\.return`)
		require.True(t, b.hasFocus("#payment-card"))
		b.tabTo(getPaymentLink("#refunds", "us.return"))
		b.pressKeys(" ")
		b.waitForSentence("#payment-outcome", "The refund of $12.50 was confirmed.")
	})
}

func TestConsoleKeepsRowsAndButtonsUnderThePointer(t *testing.T) {
	c := getSharedCluster(t)
	accountID := c.openAccount(t, "us", 1)
	deposit := func(amount int64) {
		_, err := c.clients["us"].Deposit(newContext(t), accountID, amount)
		require.NoError(t, err)
	}
	for range 200 {
		deposit(1)
	}
	b := openNodeConsole(t, c, "account="+accountID)
	b.waitForSentence("#entries-message", "Page 1")
	x, y := b.getCenter("#entries button")
	runInBrowser(b, chromedp.MouseEvent("mouseMoved", x, y))
	deposit(700)
	b.waitForText("#entries-paused.shown", "Paused")
	b.waitForSentence("#account-balance", "$9.01")
	b.waitForSentence("#entries .number", "$0.01")
	x, y = b.getCenter("#older-entries")
	runInBrowser(b, chromedp.MouseEvent("mouseMoved", x, y))
	b.waitForSentence("#entries .number", "$7.00")

	for _, expectedPage := range []string{"Page 2", "Page 3", "Page 3"} {
		runInBrowser(b, chromedp.MouseClickXY(x, y))
		b.waitForSentence("#entries-message", expectedPage)
		require.Equal(t, "older-entries", runInBrowser(b, chromedp.Evaluate[string](fmt.Sprintf("document.elementFromPoint(%f, %f).id", x, y))))
	}
	require.Equal(t, 2, b.countElements("#entries tr"))
	require.True(t, b.hasFocus("#older-entries"))
}

func TestConsoleOrdersEntriesByTimeAfterAHeal(t *testing.T) {
	c := getSharedCluster(t)
	accountID := c.openAccount(t, "us", 1)
	c.waitForConvergence(t)
	c.applyFault(t, "isolate eu")
	c.requireConfirmed(t, newPayment("eu", accountID, "deposits", 200))
	c.requireConfirmed(t, newPayment("us", accountID, "deposits", 300))
	c.applyFault(t, "heal")
	c.waitForConvergence(t)
	b := openNodeConsole(t, c, "account="+accountID)
	b.waitForSentence("#entries .number", "$2.00")
	b.setValue("#entry-order", "time")
	b.waitForSentence("#entries td.amount", "$3.00$5.01")
	require.Contains(t, runInBrowser(b, chromedp.Location()), "order=time")
}

func TestConsoleKeepsTheSignInFormForAMalformedToken(t *testing.T) {
	c, b := getSharedCluster(t), startBrowser(t)
	address := c.endpoints.Regions["us"].Nodes[0].HTTP
	runInBrowser(b, chromedp.Navigate(address+"/#token=%E2%80%9Cquoted%E2%80%9D"))
	b.waitForText("#sign-in-error", "^This is not a token")
	b.tabTo("#token")
	for token, expected := range map[string]string{"“" + c.endpoints.Token: "^This is not a token", "a b": "^This is not a token", " ": "^This is not a token", "x": "unknown token"} {
		b.setValue("#token", token)
		b.pressKeys(kb.Enter)
		b.waitForText("#sign-in-error", expected)
		require.False(t, b.isVisible("#dashboard"))
		require.True(t, b.hasFocus("#token"))
	}
	b.pressKeys(c.endpoints.Token + kb.Enter)
	b.waitForText("#summary", "15 of 15 nodes ready")
	require.Empty(t, b.listProblems())
}

func TestConsoleNamesFailedNodes(t *testing.T) {
	c := getSharedCluster(t)
	b := openNodeConsole(t, c, "")
	b.waitForText("#health", healthyPattern)
	_, cardY := b.getCenter("#regions-card h2")
	c.applyFault(t, "kill sa-witness")
	b.waitForSentence("#failed-nodes", "No answer: sa-witness.")
	b.waitForText("#health", "^Degraded$")
	require.Zero(t, b.countElements(".incomplete"))
	c.applyFault(t, "kill eu-2")
	b.waitForSentence("#failed-nodes", "No answer: eu-2, sa-witness.")
	b.waitForSentence("main.incomplete #figures-note", "Incomplete: no answer from eu-2")
	b.waitForText(`[data-rates="eu"].incomplete`, "Degraded")
	require.Equal(t, 1, b.countElements("tr.incomplete"))
	_, laterCardY := b.getCenter("#regions-card h2")
	require.Equal(t, cardY, laterCardY)
	for _, width := range []int64{1280, 390} {
		runInBrowser(b, chromedp.EmulateViewport(width, 900))
		b.saveScreenshot(fmt.Sprint("console-", width))
	}
	c.applyFault(t, "start eu-2")
	c.applyFault(t, "start sa-witness")
	b.waitForText("#health", healthyPattern)
	b.waitForText("#failed-nodes", "^$")
	c.waitForConvergence(t)
}

func TestDevConsoleTellsUnsentPaymentsFromUnknownOnes(t *testing.T) {
	b, payerID := openPaymentControls(t)
	c := getSharedCluster(t)
	b.setValue("#dev-from", " ")
	b.click("#dev-send")
	b.waitForText("#dev-result.bad", `^Not paid: invalid account ""`)
	b.setValue("#dev-from", payerID)
	c.waitForConvergence(t)
	c.applyRegionFault(t, "kill", "af")
	b.setValue("#dev-region", "af")
	b.click("#dev-send")
	b.waitForSentence("#dev-result.bad", "Not paid: af has no ready node")
	b.setValue("#dev-region", "us")
	b.click("#dev-send")
	b.waitForText("#dev-result", "^Confirmed in .* within local rights$")
	c.applyRegionFault(t, "start", "af")
	c.requireBalances(t, map[string]int64{payerID: 99900})

	b.setValue("#dev-amount", "100000")
	b.click("#dev-send")
	b.waitForText("#dev-result", `insufficient_funds\. .* had only \$999\.00 available, \$1\.00 too little\.$`)
}

func TestDevConsoleWorksByKeyboard(t *testing.T) {
	b, _ := openPaymentControls(t)
	b.tabTo("#dev-send")
	for _, expectedBalance := range []string{"$999.00", "$998.00"} {
		b.waitForText("#dev-send"+enabledSuffix, "Send")
		b.pressKeys(kb.Enter)
		b.waitForSentence("#account-balance", expectedBalance)
	}
	b.tabTo(`[data-link="us eu"]`)
	b.pressKeys(kb.Enter)
	b.waitForText(`[data-link="us eu"]`, "relayed")
	b.tabTo(`[data-region="af"]`)
	b.pressKeys(" ")
	b.waitForSentence("#dev-fault-result", "Applied: isolate af")
	for _, width := range []int64{1280, 390} {
		runInBrowser(b, chromedp.EmulateViewport(width, 900))
		b.saveScreenshot(fmt.Sprint("console-", width))
	}
	b.tabTo("#dev-heal")
	b.pressKeys(kb.Enter)
	b.waitForSentence("#dev-fault-result", "Applied: heal")
	b.waitForText("#health", healthyPattern)
}
