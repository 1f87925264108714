package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// With a token of only its first timestamp, a region that lacks the replay would show the confirmed hold as released.
func TestRetryOfAReopenedHoldHasATokenThatCoversTheReopening(t *testing.T) {
	t.Parallel()
	for name, settlement := range map[string]*pb.HoldSettlement{"completion": nil, "restatement": {State: pb.HoldState_open}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReplayFixture(t)
			hold := f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`)
			f.summarizeAndRestore()
			f.requireReplay(pb.ReplayOutcome_recorded, hold)
			beforeReopening := (&archiveFixture{apiFixture: f.apiFixture}).getLeaderLedger(regionUS).History.GetLatest(regionUS)
			reconciliation := hold.getAnsweredWrite()
			reconciliation.HoldRemaining, reconciliation.HoldSettlement = new(int64(60)), settlement
			require.Equal(t, pb.ReplayOutcome_applied, f.loss.replayBatch([]*pb.AnsweredWrite{reconciliation})[0].Outcome)
			f.openRegion(regionUS)
			f.runFor(time.Second)
			for _, region := range []int{regionUS, regionEU} {
				request := new(wire.Request)
				require.NoError(t, f.regions[region].converter.ConvertOperation(hold.operation, request))
				response := f.callNode(f.drawServer(region), request)
				require.Equal(t, wire.Code_OK, response.Code, response.Message)
				require.Equal(t, hold.answer.Timestamp, response.WriteTimestamp, "region %d", region)
				require.Greater(t, response.Timestamp, beforeReopening, "region %d", region)
			}
		})
	}
}

func TestFirstTokenOfAReopenedHoldShowsItInARegionThatLacksTheReplay(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	hold := f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`)
	f.summarizeAndRestore()
	f.loss.changeIsolation(1)
	f.requireReplay(pb.ReplayOutcome_recorded, hold)
	reconciliation := hold.getAnsweredWrite()
	reconciliation.HoldRemaining, reconciliation.HoldSettlement = new(int64(60)), &pb.HoldSettlement{State: pb.HoldState_open}
	require.Equal(t, pb.ReplayOutcome_applied, f.loss.replayBatch([]*pb.AnsweredWrite{reconciliation})[0].Outcome)
	converter := f.regions[regionEU].converter
	request := &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.a", ConsistencyToken: hold.answer.ConsistencyToken}
	response := f.callNode(f.drawServer(regionEU), request)
	knownbugs.ExpectFailure(t, "reopened-hold-retry-token-is-stale", func(t require.TestingT) {
		if response.Code == wire.Code_OK {
			require.Equal(t, "60", converter.RenderAccount(request, response).GetHeld())
		}
	})
}
