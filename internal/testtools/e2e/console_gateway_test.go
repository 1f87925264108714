//go:build external

package e2e

import (
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestConsoleCountsGatewaysSeparately(t *testing.T) {
	c := &devCluster{directory: t.TempDir()}
	c.startProcesses(t, "--gateways", "1", "--shards", "2")
	t.Cleanup(func() { require.NoError(t, c.stopProcesses(syscall.SIGTERM)) })
	b := openNodeConsole(t, c, "")
	b.waitForSentence("#summary", "15 of 15 nodes and 5 of 5 gateways ready")
	require.Contains(t, runInBrowser(b, chromedp.Evaluate[string](`document.querySelector("g[data-region=eu] title").textContent`)), "eu-gateway-1 (gateway): ready")
	c.applyFault(t, "kill eu-gateway-1")
	b.waitForSentence("#summary", "15 of 15 nodes and 4 of 5 gateways ready")
	b.waitForText("#failed-nodes", `^No answer: eu-gateway-1\.`)
	b.waitForSentence("#health.bad", "No gateway in eu")
	b.waitForSentence("#figure-failed.bad", "Unknown")
	b.waitForSentence("#figure-on-time", "–")
	c.applyFault(t, "start eu-gateway-1")
	b.waitForSentence("#summary", "15 of 15 nodes and 5 of 5 gateways ready")
}
