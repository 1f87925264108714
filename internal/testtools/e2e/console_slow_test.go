//go:build external

package e2e

import "testing"

func TestConsoleNamesASlowNode(t *testing.T) {
	c := getSharedCluster(t)
	b := openNodeConsole(t, c, "")
	c.applyFault(t, "slow eu-2 50")
	b.waitForText("#failed-nodes", `Slow: .*eu-2 \(\d+% of the time\)`)
	b.waitForText("#health", "^Slow node$")
	b.waitForText(`[data-rates="eu"]`, "Slow node")
	c.applyFault(t, "resume eu-2")
	b.waitForText("#health", "^Healthy$")
	b.waitForText(getRegionCell("eu", "state"), "^Ready$")
}
