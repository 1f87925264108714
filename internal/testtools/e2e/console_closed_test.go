//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleShowsAClosedRegion(t *testing.T) {
	cluster, b := startRecordingCluster(t), startBrowser(t)
	cluster.applyRegionFault(t, "kill", "eu")
	cluster.requireSuccess(t, "restore", "eu", "--accept-data-loss")
	b.openDevConsole(cluster.devCluster)
	b.waitForText("#health.bad", "^Closed after a restore in eu$")
	b.waitForText(`[data-region="eu"] text:last-of-type`, "^Closed$")
	b.waitForText(getRegionCell("eu", "state"), "^Closed after a restore$")
	b.waitForText(getRegionCell("us", "state"), readyPattern)
	b.saveScreenshot("console")
	cluster.requireSuccess(t, "open", "eu", "--accept-data-loss")
	b.waitForText("#health", healthyPattern)
	require.Empty(t, b.listProblems())
}
