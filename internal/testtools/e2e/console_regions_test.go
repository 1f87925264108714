//go:build external

package e2e

import (
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestConsoleFollowsAddedAndRetiredRegions(t *testing.T) {
	c, b := &devCluster{directory: t.TempDir()}, startBrowser(t)
	c.startProcesses(t, "--shards", "1")
	t.Cleanup(func() { require.NoError(t, c.stopProcesses(syscall.SIGTERM)) })
	b.openDevConsole(c)

	c.requireSuccess(t, "cluster", "add-region", "me", "--prepare-only")
	b.waitForSentence(`[data-region="me"] text:last-of-type`, "Joining")
	b.waitForSentence("#dev-region", "in usin euin sain apin af")
	require.True(t, runInBrowser(b, chromedp.Evaluate[bool](`[...document.querySelectorAll('#topology circle')].every((circle) => {
		const box = circle.getBBox();
		return box.y > 0 && box.y + box.height < circle.ownerSVGElement.viewBox.baseVal.height;
	})`)), "a region is outside the view box")
	c.requireSuccess(t, "cluster", "add-region", "me")
	b.waitForSentence("#dev-region", "in usin euin sain apin afin me")

	b.setValue("#dev-view-region", "ap")
	c.requireSuccess(t, "cluster", "retire-region", "ap", "--successor", "eu", "--prepare-only")
	b.waitForSentence(`[data-region="ap"] text:last-of-type`, "Draining")
	c.requireSuccess(t, "cluster", "retire-region", "ap", "--successor", "eu")
	b.waitForSentence("#dev-view-region", "in usin euin sain afin me")
	require.Zero(t, b.countElements(`[data-region="ap"]`))
	b.showAccount("us.missing")
	b.waitForSentence("#account-message", "Account us.missing does not exist.")
}
