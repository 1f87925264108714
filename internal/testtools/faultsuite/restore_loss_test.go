//go:build faultsuite

package faultsuite

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func TestRestoreRefusesAHealthyRegion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	requireRefusal := func(expected string, arguments ...string) {
		output, err := exec.CommandContext(t.Context(), executable, append([]string{"restore", "us", "--accept-data-loss"}, arguments...)...).
			CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), expected)
	}
	requireRefusal("region us is healthy", "--data-dir", c.directory)
	require.Len(t, c.getStatuses("us"), 3)

	c.applyToNodes("kill", "us-1", "us-2")
	requireRefusal("node us-3 is running",
		"--endpoints", filepath.Join(c.directory, "endpoints.json"), "--output", filepath.Join(t.TempDir(), "restored"))
	c.applyToNodes("start", "us-1", "us-2")
	c.requireAvailable("us", "eu")
}

func TestTokensOfLostWritesFailAfterARestore(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 2), t.Context()
	us := c.clients["us"]
	_, err := c.clients["eu"].CreateAccount(ctx, "us.shop", "USD", 1)
	require.NoError(t, err)
	// A partition would only delay the records, since the dev cluster's links deliver them at the heal.
	c.applyToNodes("kill", listProcesses("eu")...)
	_, err = us.Deposit(ctx, "us.shop", 7)
	require.NoError(t, err)
	page, err := us.ListEntries(ctx, &pb.ListEntriesRequest{AccountId: "us.shop", PageSize: 1})
	require.NoError(t, err)
	c.destroyDisks(listProcesses("us")...)
	c.applyToNodes("start", listProcesses("eu")...)
	c.runCommand("restore us --accept-data-loss")

	_, err = us.GetAccount(ctx, "us.shop")
	require.ErrorIs(t, err, client.ErrRestored)
	account, err := us.GetAccount(ctx, "us.shop")
	require.NoError(t, err)
	require.Equal(t, "1", account.GetBalance())
	_, err = us.ListEntries(ctx, &pb.ListEntriesRequest{AccountId: "us.shop", PageToken: page.GetNextPageToken()})
	require.ErrorIs(t, err, client.ErrRestored)
}

func (c *testCluster) openRecordingClient(region, recordPath string) *client.Client {
	record, err := os.Create(recordPath)
	require.NoError(c.t, err)
	ledger, err := client.New(c.endpoints, client.Options{Region: region, Record: record})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, errors.Join(ledger.Close(), record.Close())) })
	return ledger
}

func TestRegionLostDuringBackfillIsRestored(t *testing.T) {
	t.Parallel()
	const workerCount, depositCount = 200, 10_000
	c, ctx := startCluster(t, len(restoreRegions)), t.Context()
	us, eu := c.clients["us"], c.clients["eu"]
	_, err := eu.CreateAccount(ctx, "eu.shop", "USD", 0)
	require.NoError(t, err)
	c.waitForEqualAudits()

	c.applyFaults("isolate us")
	// The backlog must be 3 s old to be sent as a net change. With 1 KB of metadata per deposit, its backfill takes seconds.
	backlogAge, metadata := time.After(4*time.Second), map[string]string{"note": strings.Repeat("x", 1000)}
	recordPath := filepath.Join(t.TempDir(), "record.jsonl")
	recording := c.openRecordingClient("us", recordPath)
	var workers errgroup.Group
	answers := make([]*pb.WriteResponse, depositCount)
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for index := worker; index < depositCount && err == nil; index += workerCount {
				answers[index], err = recording.Deposit(ctx, "eu.shop", 1, client.WithMetadata(metadata))
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	// Backfill delivers the oldest deposits within a round trip, and this one last.
	lastRecordPath := filepath.Join(t.TempDir(), "last.jsonl")
	last, err := c.openRecordingClient("us", lastRecordPath).Deposit(ctx, "eu.shop", 7)
	require.NoError(t, err)
	<-backlogAge
	c.applyFaults("heal")
	isBackfilling := func() bool {
		return slices.ContainsFunc(c.getStatuses("eu"), func(status *pb.NodeStatus) bool {
			return slices.ContainsFunc(status.GetPeers(), func(peer *pb.PeerRegionStatus) bool { return peer.GetHistoryBacklogBytes() > 0 })
		})
	}
	c.waitUntil("eu backfills", isBackfilling)
	c.applyFaults("isolate us")
	c.destroyDisks(listProcesses("us")...)
	c.applyFaults("heal")
	require.Contains(t, c.runCommand("restore us --accept-data-loss"), "has only summaries")

	// The record lacks the last deposit.
	replayOutput := c.runCommand("replay " + recordPath)
	require.Contains(t, replayOutput, "recorded")
	require.NotContains(t, replayOutput, "applied")
	output, err := exec.CommandContext(ctx, executable, "open", "us", "--data-dir", c.directory).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "summarized payments remain unreplayed in region us: 1 on ")
	const risk = "their shards accept only payments whose IDs are provably new"
	require.Contains(t, string(output), risk)
	require.True(t, c.getStatuses("us")[0].GetClosed())
	require.Regexp(t, "(?s)"+risk+".*Region us is open", c.runCommand("open us --accept-unreplayed"))

	_, err = us.Deposit(ctx, "eu.shop", 1, client.WithMetadata(metadata), client.WithID(answers[depositCount-1].GetId()))
	require.NoError(t, err, "the replay has recorded this deposit")
	_, err = us.Deposit(ctx, "eu.shop", 7, client.WithID(last.GetId()))
	require.ErrorIs(t, err, client.ErrUnknownOutcome, "the last deposit is in a summary")
	require.ErrorContains(t, err, "only as summaries")
	require.NotErrorIs(t, err, client.ErrRestored, "the deposit was executed")
	require.Equal(t, fmt.Sprint(7+depositCount), c.waitForEqualAudits().GetTotals()[0].GetBalanceSum())

	require.Contains(t, c.runCommand("replay "+lastRecordPath), "recorded")
	_, err = us.Deposit(ctx, "eu.shop", 7, client.WithID(last.GetId()))
	require.NoError(t, err, "the replay has completed the restricted region")
	c.waitUntil("eu has the whole history", func() bool { return !isBackfilling() })
	statement, err := eu.GetStatement(ctx, &pb.GetStatementRequest{AccountId: "eu.shop"})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(7+depositCount), statement.GetClosingBalance())
	c.runCommand("backup --region eu " + t.TempDir())
	c.spendBalances([]string{"eu.shop"})
}
