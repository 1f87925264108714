package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/ledger/postings"
)

func TestPacedCheckpointHasTheStateAtItsStart(t *testing.T) {
	c := newFundedCluster(t)
	c.getReplica(us, bob).options.IsPaced = true
	c.restartReplica(us, c.getReplica(us, bob).GetShard())
	target, depositCount := c.getReplica(us, bob), 0
	runSteps := func() {
		for target.Files.HasFileStep() {
			require.NoError(t, target.Files.RunFileStep())
			require.NoError(t, target.scheduler.RunAll())
		}
	}
	fillBlocks := func() {
		for range 500 {
			depositCount++
			c.requireConfirmed(us, newWrite(postings.KindDeposit, bob, fmt.Sprint(depositCount), 1, nil))
		}
		require.NoError(t, target.scheduler.RunAll())
	}
	for range 3 {
		fillBlocks()
		runSteps()
		state, expected := target.EncodeState(), c.getAccount(us, bob)
		var files []byte
		target.Files.SyncFiles(func(synced []byte, release func()) {
			files = synced
			release()
		})
		fillBlocks()
		require.Empty(t, files)
		runSteps()
		require.NotNil(t, files)
		reopened := openTestReplica(t, target.options, target.disk.Clone(), state, files)
		require.NotNil(t, reopened.Files.images.current)
		require.Equal(t, expected, reopened.Accounts.GetAccount(c.getKey(us, bob)))
	}
	names, err := target.disk.List()
	require.NoError(t, err)
	imageNames := slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "image") })
	require.Len(t, imageNames, 2, "the checkpoint's image and the newest")
}
