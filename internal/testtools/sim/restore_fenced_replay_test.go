package sim

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// eu holds all of an account and captures 40, and us withdraws the other 60. Both are lost, and us is restored first, with eu fenced.
// If it is opened meanwhile, a new withdrawal takes all 100 instead.
func TestDebitBeforeTheRestoreOfAFencedRegionLeavesItsWritesFunded(t *testing.T) {
	t.Parallel()
	countUnfunded := func(t *testing.T, replaysWhileFenced, opensWhileFenced bool) int {
		run, f, loss := startTwoRegionLoss(t)
		var record []byte
		recordWrite := func(region int, text string) {
			line := &pb.AnsweredWrite{Request: new(pb.Operation)}
			require.NoError(t, prototext.Unmarshal([]byte(text), line.Request))
			line.Answer = blockingCluster{f.simulation}.Execute(region, []*pb.Operation{line.Request})[0].GetWrite()
			require.Equal(t, pb.Status_confirmed, line.Answer.GetStatus(), text)
			encoded, err := protojson.Marshal(line)
			require.NoError(t, err)
			record = append(append(record, encoded...), '\n')
			f.runFor(time.Second)
		}
		restoreRegion := func(region int, down ...int) {
			planner := f.newRestorePlanner(run.newArchive(), nil, []int{region}, down...)
			f.gatherAndFence(planner)
			f.rebuildRegion(planner, region)
			f.runFor(5 * time.Second)
		}
		replayRecord := func(regions ...int) *replay.Report {
			writes, err := replay.Parse(f.cluster, "record", bytes.NewReader(record))
			require.NoError(t, err)
			report, err := replay.Run(t.Context(), f.cluster, regions, writes,
				func(_ context.Context, region int, batch []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
					return (&regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: region}}).replayBatch(batch), nil
				})
			require.NoError(t, err)
			return report
		}
		recordWrite(regionUS, `create_account {id: "us.b" currency: "USD" opening_balance: 100}`)
		recordWrite(regionEU, `create_hold {account_id: "us.b" id: "eu.hold" to: "us.a" amount: 100 timeout {seconds: 900}}`)
		recordWrite(regionEU, `capture_hold {account_id: "us.b" id: "eu.capture" hold_id: "eu.hold" amount: 40}`)
		if !opensWhileFenced {
			recordWrite(regionUS, `withdraw {account_id: "us.b" id: "us.cash" amount: 60}`)
		}
		run.cutPowerOfRegions(regionUS, regionEU)
		loss.changeIsolation(-1)
		if restoreRegion(regionUS, regionEU); replaysWhileFenced {
			require.Empty(t, replayRecord(regionUS).Problems)
		}
		if opensWhileFenced {
			f.openRegion(regionUS)
			recordWrite(regionUS, `withdraw {account_id: "us.b" id: "us.new" amount: 100}`)
		}
		restoreRegion(regionEU)
		f.waitUntilRecovered()
		report := replayRecord(regionUS, regionEU)
		require.Len(t, report.Problems, report.Counts[pb.ReplayOutcome_unfunded.String()])
		require.Equal(t, 4, report.Counts["applied"]+report.Counts["skipped"]+report.Counts["unfunded"], "%v", report.Counts)
		require.Len(t, replayRecord(regionUS, regionEU).Problems, len(report.Problems))
		f.setConfiguration(f.cluster.NewRestoreSuccessor(config.RestoreRepaying, regionUS, regionEU))
		f.runFor(5 * time.Second)
		loss.waitForEqualAudits()
		require.Equal(t, "0", loss.requireAccount(regionSA, "us.b").Balance)
		require.Equal(t, len(report.Problems) == 0, loss.requireAccount(regionSA, "us.a").Balance == "40")
		return len(report.Problems)
	}
	require.Zero(t, countUnfunded(t, false, false))
	require.Zero(t, countUnfunded(t, true, false))
	unfundedCount := countUnfunded(t, true, true)
	knownbugs.ExpectFailure(t, "replay-of-one-region-starves-another", func(t require.TestingT) { require.Zero(t, unfundedCount) })
}
