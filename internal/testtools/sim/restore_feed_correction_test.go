package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

// startPartialSummaryFixture has cut us off. Only the shard of ledgertest.FarPayee lags enough for a net change.
func startPartialSummaryFixture(t *testing.T) replayFixture {
	api := startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.cluster = newCluster([]string{"us", "eu"}, 2, func() int { return 3 })
		s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 64<<10, time.Nanosecond
	})
	api.checker = checker.New(checker.Options{Regions: api.scenario.topology.Regions})
	f := replayFixture{api, &regionLoss{restoreWorkload: restoreWorkload{s: api.simulation, region: regionUS}}}
	f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 1000}`, ledgertest.Payer),
		fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 1000}`, ledgertest.FarPayee))
	f.runFor(time.Second)
	f.loss.changeIsolation(1)
	f.runFor(2 * time.Second)
	return f
}

// depositBacklog adds 100 to ledgertest.FarPayee.
func (f replayFixture) depositBacklog() (record []*replayedWrite) {
	for index := range 100 {
		record = append(record, f.confirmWrite(fmt.Sprintf(`deposit {account_id: %q id: "us.backlog-%d" amount: 1 metadata {key: "note" value: %q}}`,
			ledgertest.FarPayee, index, strings.Repeat("x", 1000))))
	}
	return record
}

// The payer's debit survives and lists its payee, whose summary includes that credit too.
func TestFeedCorrectsASummaryAtTheEndOfItsPeriod(t *testing.T) {
	t.Parallel()
	f := startPartialSummaryFixture(t)
	f.confirmWrite(fmt.Sprintf(`transfer {account_id: %q id: "us.order" to: %q amount: 300 local_only: true}`, ledgertest.Payer, ledgertest.FarPayee))
	f.depositBacklog()
	f.runFor(time.Second)
	cutOff := epoch.Add(f.now)
	f.summarizeAndRestore()
	f.runFor(5 * time.Second)
	for region := range f.regions {
		var finalTime time.Time
		var summaryAmounts []int64
		for request, hasMore := (&pb.ListChangesRequest{PageSize: 1}), true; hasMore; {
			page := executeRead(f.apiFixture, region, request, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges)
			for _, change := range page.Changes {
				require.True(t, change.Time.AsTime().After(finalTime), "%v follows the final time %v", change, finalTime)
				if change.Kind == pb.PaymentKind_summary {
					require.False(t, change.Time.AsTime().After(cutOff), "%v follows an export at %v, which includes it", change, cutOff)
					summaryAmounts = append(summaryAmounts, change.Amount)
				}
			}
			request.Cursor, hasMore, finalTime = page.NextCursor, page.HasMore, page.FinalTime.AsTime()
		}
		require.Contains(t, summaryAmounts, int64(-300))
		require.True(t, finalTime.After(cutOff))
		request := &pb.ListChangesRequest{StartTime: timestamppb.New(cutOff.Add(1))}
		require.Empty(t, executeRead(f.apiFixture, region, request, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges).Changes)
	}
}

// An export at cutOff has the lost deposit. A reader that starts there after the restore would add its replay too.
func TestFeedFromATimeInALostPeriodStartsWithARewind(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	deposit := f.confirmWrite(`deposit {account_id: "us.a" id: "us.lost" amount: 5}`)
	f.runFor(time.Second)
	cutOff := epoch.Add(f.now)
	f.runFor(time.Second)
	f.loseAndRestore()
	require.Empty(t, f.replayLines(deposit))
	converter := f.regions[regionUS].converter
	err := converter.ConvertListChanges(&pb.ListChangesRequest{StartTime: timestamppb.New(cutOff.Add(1))}, new(wire.Request))
	rewind := pb.FindErrorDetails(err).GetRewind()
	require.NotNil(t, rewind, "%v", err)
	require.Less(t, uint64(rewind.Time.AsTime().UnixNano()), deposit.answer.Timestamp)
	page := executeRead(f.apiFixture, regionUS, &pb.ListChangesRequest{Cursor: rewind.Cursor}, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges)
	require.Len(t, page.Changes, 1)
	for _, start := range []time.Time{rewind.Time.AsTime().Add(1), epoch.Add(f.now)} {
		require.NoError(t, converter.ConvertListChanges(&pb.ListChangesRequest{StartTime: timestamppb.New(start)}, new(wire.Request)))
	}
}

// An export at cutOff has the first deposit. A reader that starts there after the restore would add the summary, which includes it too.
func TestFeedFromATimeInASummarizedPeriodStartsWithARewind(t *testing.T) {
	t.Parallel()
	f := startPartialSummaryFixture(t)
	backlog := f.depositBacklog()
	cutOff := time.Unix(0, int64(backlog[0].answer.Timestamp))
	f.summarizeAndRestore()
	f.runFor(5 * time.Second)
	for _, region := range f.regions {
		convertStart := func(timestamp time.Time) error {
			return region.converter.ConvertListChanges(&pb.ListChangesRequest{StartTime: timestamppb.New(timestamp.Add(1))}, new(wire.Request))
		}
		rewind := pb.FindErrorDetails(convertStart(cutOff)).GetRewind()
		require.NotNil(t, rewind)
		require.True(t, rewind.Time.AsTime().Before(cutOff))
		require.NoError(t, convertStart(rewind.Time.AsTime()))
	}
}

// The restore's corrections are dated inside the summarized period, but can follow any posting before the end of the lost period.
func TestFinalTimeStaysBeforeASummaryUntilTheReaderHasPassedItsRestore(t *testing.T) {
	t.Parallel()
	f := startPartialSummaryFixture(t)
	f.depositBacklog()
	f.summarizeAndRestore()
	f.runFor(5 * time.Second)
	period := f.cluster.Regions[regionUS].Restore.LostPeriods[0]
	for timestamp, expected := range map[uint64]uint64{period.Until - 1: period.UnchangedUntil, period.Until: period.Until} {
		page := f.regions[regionUS].converter.RenderChanges(new(wire.Request), &wire.Response{Feed: &wire.FeedPage{FinalTimestamp: timestamp}})
		require.EqualValues(t, expected, page.FinalTime.AsTime().UnixNano())
	}
}
