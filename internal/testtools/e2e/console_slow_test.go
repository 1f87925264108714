//go:build external

package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestConsoleNamesASlowNode(t *testing.T) {
	c := getSharedCluster(t)
	b := openNodeConsole(t, c, "")
	c.applyFault(t, "slow eu-2 50")
	b.waitForText("#failed-nodes", `Slow: .*eu-2 \(\d+% of the time\)`)
	b.waitForText("#health", "^Slow node$")
	b.waitForText(`[data-rates="eu"]`, "Slow node")
	c.applyFault(t, "resume eu-2")
	// A busy test machine makes other nodes slow, so each state is compared with the list of slow nodes on the same page.
	expression := fmt.Sprintf(`{
		const getText = (selector) => document.querySelector(selector).textContent;
		const slowNodes = getText('#failed-nodes');
		!slowNodes.includes('eu-2') && getText('#health') === (slowNodes === '' ? 'Healthy' : 'Slow node') &&
			getText(%q) === (slowNodes.includes('eu-') ? 'Slow node' : 'Ready');
	}`, getRegionCell("eu", "state"))
	waitUntil(t, "the console no longer counts eu-2 as slow", func() bool { return runInBrowser(b, chromedp.Evaluate[bool](expression)) })
}
