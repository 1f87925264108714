package checkpoint_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestPacedCheckpointHasTheStateAtItsStart(t *testing.T) {
	c := NewFundedCluster(t)
	c.GetReplica(US, Bob).Options.IsPaced = true
	c.RestartReplica(US, c.GetReplica(US, Bob).GetShard())
	target, depositCount := c.GetReplica(US, Bob), 0
	runSteps := func() {
		for target.Files.HasFileStep() {
			require.NoError(t, target.Files.RunFileStep())
			require.NoError(t, target.Scheduler.RunAll())
		}
	}
	fillBlocks := func() {
		for range 500 {
			depositCount++
			c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Bob, fmt.Sprint(depositCount), 1, nil))
		}
		require.NoError(t, target.Scheduler.RunAll())
	}
	for range 3 {
		fillBlocks()
		runSteps()
		state, expected := target.EncodeState(), c.GetAccount(US, Bob)
		var files []byte
		target.Files.SyncFiles(func(synced []byte, release func()) {
			files = synced
			release()
		})
		fillBlocks()
		require.Empty(t, files)
		runSteps()
		require.NotNil(t, files)
		reopened := OpenReplica(t, target.Options, target.Disk.Clone(), state, files)
		require.NotNil(t, reopened.Files.GetImage())
		require.Equal(t, expected, reopened.Accounts.GetAccount(c.GetKey(US, Bob)))
	}
	names, err := target.Disk.List()
	require.NoError(t, err)
	imageNames := slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "image") })
	require.Len(t, imageNames, 2, "the checkpoint's image and the newest")
}
