package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestFeedAndHoldsAreExactAfterASummary(t *testing.T) {
	t.Parallel()
	const survivor = 1
	f := startAPIFixture(t, "us", "sa", func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 64, time.Nanosecond })
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.confirmWrites(survivor, `create_account {id: "us.b" currency: "USD"}`)
	f.confirmWrites(regionUS,
		`create_account {id: "us.a" currency: "USD" opening_balance: 9000}`,
		`create_hold {account_id: "us.a" id: "us.voided" to: "us.b" amount: 7}`,
		`void_hold {account_id: "us.a" hold_id: "us.voided" id: "us.v"}`,
		`create_hold {account_id: "us.a" id: "us.captured" to: "us.b" amount: 140}`,
		`create_hold {account_id: "us.a" id: "us.expired" to: "us.b" amount: 60 timeout {seconds: 3}}`,
	)
	f.runFor(time.Second)
	for _, region := range []int{regionUS, survivor} {
		f.client.feedReaders = append(f.client.feedReaders, &feedReader{s: f.simulation, region: region})
		f.client.feedReaders[region].readToEnd()
	}

	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	loss.changeIsolation(1)
	f.confirmWrites(regionUS,
		`transfer {account_id: "us.a" id: "us.t" to: "us.b" amount: 500}`,
		`capture_hold {account_id: "us.a" hold_id: "us.captured" id: "us.c" amount: 100 keep_open: true}`,
		`create_hold {account_id: "us.a" id: "us.summarized" to: "us.b" amount: 9}`,
	)
	f.runFor(5 * time.Second)
	loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	loss.changeIsolation(1)
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	loss.changeIsolation(-1)
	report, _ := f.restoreRegion(regionUS, nil)
	require.Len(t, report.SummarizedPeriods, 1)
	f.waitUntilRecovered()
	f.checkFeedsAfterRestore(regionUS)
	period := report.SummarizedPeriods[0]
	for _, cutOff := range []time.Time{period.After, period.After.Add(1), period.Until.Add(-1), period.Until} {
		f.checkCutOffAfterRestore(report, cutOff)
	}
	require.EqualValues(t, 2, f.counters["sim_restore_summarized_cut_offs"])

	for _, region := range []int{regionUS, survivor} {
		for holdID, expected := range map[string]pb.HoldState{
			"us.voided": pb.HoldState_voided, "us.captured": pb.HoldState_unknown, "us.expired": pb.HoldState_unknown,
		} {
			hold := executeRead(f, region, &pb.GetHoldRequest{AccountId: "us.a", HoldId: holdID}, (*server.Converter).ConvertGetHold,
				func(_ *server.Converter, _ *wire.Request, response *wire.Response) *pb.Hold { return response.Hold })
			require.Equal(t, expected, hold.GetState(), holdID)
			require.Zero(t, hold.GetCaptured(), holdID)
		}
		page := executeRead(f, region, new(pb.ListChangesRequest), (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges)
		require.EqualValues(t, 1, page.GetRestoreCount())
	}
}
