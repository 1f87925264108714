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
	c, ctx, cursors := startCluster(t, 2), t.Context(), map[string]string{}
	_, err := c.clients["eu"].CreateAccount(ctx, "eu.shop", "USD", 1)
	require.NoError(t, err)
	openingTime := time.Now()
	for _, region := range []string{"us", "eu"} {
		for page, err := range c.clients[region].FollowChanges(ctx, "") {
			require.NoError(t, err)
			if cursors[region] = page.GetNextCursor(); page.GetFinalTime().AsTime().After(openingTime) {
				break
			}
		}
	}
	c.destroyDisks(listProcesses("us")...)
	c.runCommand("restore us --accept-data-loss")

	for region, cursor := range cursors {
		_, err := c.clients[region].ListChanges(ctx, &pb.ListChangesRequest{Cursor: cursor})
		require.ErrorIs(t, err, client.ErrRestored, region)
		rewind := client.GetErrorDetails(err).GetRewind()
		require.WithinRange(t, rewind.GetTime().AsTime(), openingTime, time.Now())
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
