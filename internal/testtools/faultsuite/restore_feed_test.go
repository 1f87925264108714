//go:build faultsuite

package faultsuite

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func TestFeedCursorsOfAllRegionsFailAfterARestore(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 2), t.Context()
	type feedCursor struct {
		region, text string
		// finalTime is that of the cursor's page. The first page of a new cluster may have none.
		finalTime time.Time
	}
	var cursors []feedCursor
	_, err := c.clients["eu"].CreateAccount(ctx, "eu.shop", "USD", 1)
	require.NoError(t, err)
	openingTime := time.Now()
	for _, region := range []string{"us", "eu"} {
		first, err := c.clients[region].ListChanges(ctx, new(pb.ListChangesRequest))
		require.NoError(t, err)
		cursors = append(cursors, feedCursor{region, first.GetNextCursor(), first.GetFinalTime().AsTime()})
		for page, err := range c.clients[region].FollowChanges(ctx, "") {
			require.NoError(t, err)
			if finalTime := page.GetFinalTime().AsTime(); finalTime.After(openingTime) {
				cursors = append(cursors, feedCursor{region, page.GetNextCursor(), finalTime})
				break
			}
		}
	}
	c.destroyDisks(listProcesses("us")...)
	c.runCommand("restore us --accept-data-loss")

	for _, stored := range cursors {
		region, cursor := stored.region, stored.text
		_, err := c.clients[region].ListChanges(ctx, &pb.ListChangesRequest{Cursor: cursor})
		require.ErrorIs(t, err, client.ErrRestored, region)
		rewind := client.GetErrorDetails(err).GetRewind()
		earliestTime := stored.finalTime
		if earliestTime.After(openingTime) {
			earliestTime = openingTime
		}
		require.WithinRange(t, rewind.GetTime().AsTime(), earliestTime, time.Now())
		_, err = c.clients[region].ListChanges(ctx, &pb.ListChangesRequest{Cursor: rewind.GetCursor()})
		require.NoError(t, err)
		output, err := exec.CommandContext(ctx, executable, "changes", "--data-dir", c.directory, "--region", region, "--cursor="+cursor).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "and continue with the cursor")
		require.NotContains(t, string(output), "To continue")

		page, err := c.clients[region].ListChanges(ctx, new(pb.ListChangesRequest))
		require.NoError(t, err)
		require.EqualValues(t, 1, page.GetRestoreCount())
		_, err = c.clients[region].ListChanges(ctx, &pb.ListChangesRequest{Cursor: page.GetNextCursor()})
		require.NoError(t, err)
	}
}
