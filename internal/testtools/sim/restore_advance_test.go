package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// recordWrites is confirmWrites, and returns the lines of the client's record.
func (f apiFixture) recordWrites(region int, texts ...string) (lines []*pb.AnsweredWrite) {
	for _, text := range texts {
		operation := new(pb.Operation)
		require.NoError(f.t, prototext.Unmarshal([]byte(text), operation))
		answer := blockingCluster{f.simulation}.Execute(region, []*pb.Operation{operation})[0].GetWrite()
		require.Equal(f.t, pb.Status_confirmed, answer.GetStatus(), text)
		lines = append(lines, &pb.AnsweredWrite{Request: operation, Answer: answer})
	}
	return lines
}

// requireAppliedReplay replays lines one at a time.
func (r restoreRun) requireAppliedReplay(region int, lines []*pb.AnsweredWrite) {
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation, region: region}}
	for _, line := range lines {
		require.Equal(r.t, pb.ReplayOutcome_applied, loss.replayBatch([]*pb.AnsweredWrite{line})[0].Outcome, "%v", line)
	}
}

func (r restoreRun) isCollectingAdvances(region int) bool {
	for _, target := range r.regions[region].servers {
		for _, replica := range r.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetReplicas() {
			if replica.Role == "leader" && replica.IsCollectingAdvances {
				return true
			}
		}
	}
	return false
}

// The restore gives us an advance of 30. The only money that a replay brings back is in the share of eu.
func TestAdvanceIsRepaidFromTheShareOfAnotherRegion(t *testing.T) {
	t.Parallel()
	for name, isDebtorOpen := range map[string]bool{"while the debtor is closed": false, "after the debtor has opened": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, f, loss := startTwoRegionLoss(t)
			f.confirmWrites(regionUS, `deposit {account_id: "us.a" id: "us.deposit" amount: 30}`)
			f.confirmWrites(regionEU, `withdraw {account_id: "us.a" id: "eu.withdrawal" amount: 30}`)
			source := run.loseRegionUS()
			lines := f.recordWrites(regionEU, `deposit {account_id: "us.a" id: "eu.deposit" amount: 50}`)
			run.cutPowerOfRegions(regionEU)
			loss.changeIsolation(-1)
			_, err := run.rebuildTwoRegions(source)
			require.NoError(t, err)
			if run.waitUntilRecovered(); isDebtorOpen {
				run.openRegion(regionUS)
			}
			run.requireAppliedReplay(regionEU, lines)
			run.runFor(2 * time.Second)
			require.Equal(t, "50", loss.requireAccount(regionUS, "us.a").Balance, "a region that is replaying must keep its rights")

			run.setConfiguration(run.cluster.NewRestoreSuccessor(config.RestoreRepaying, regionEU))
			require.True(t, run.isCollectingAdvances(regionUS))
			for deadline := run.now + 3*time.Second; run.isCollectingAdvances(regionUS); run.runFor(time.Millisecond) {
				require.Less(t, run.now, deadline)
			}
			require.Equal(t, "20", loss.requireAccount(regionUS, "us.a").Balance)
		})
	}
}

// The restore dates its grant before the lost transfers, which had used the same rights.
func TestReplayedDebitMayUseTheRightsOfARestoredGrant(t *testing.T) {
	t.Parallel()
	run, f, loss := startTwoRegionLoss(t)
	lines := f.recordWrites(regionUS, `deposit {account_id: "us.a" id: "us.deposit" amount: 50}`, `create_account {id: "us.b" currency: "USD"}`,
		`transfer {account_id: "us.a" id: "us.out" to: "us.b" amount: 50}`, `transfer {account_id: "us.b" id: "us.back" to: "us.a" amount: 50}`)
	f.confirmWrites(regionEU, `withdraw {account_id: "us.a" id: "eu.withdrawal" amount: 30}`)
	source := run.loseRegionUS()
	run.cutPowerOfRegions(regionEU)
	loss.changeIsolation(-1)
	_, err := run.rebuildTwoRegions(source)
	require.NoError(t, err)
	run.waitUntilRecovered()
	run.requireAppliedReplay(regionUS, lines)
	require.Equal(t, "20", loss.requireAccount(regionUS, "us.a").Balance)
}
