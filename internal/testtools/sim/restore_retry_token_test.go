package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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

// The restore releases the hold in the summarized period, and the one before it. eu lacks their replay.
func TestFirstTokenOfAReleasedHoldReportsTheRestore(t *testing.T) {
	t.Parallel()
	const earlyHold = `create_hold {account_id: "us.a" id: "us.early" to: "us.b" amount: 5 timeout {seconds: 900}}`
	f := startReplayFixture(t, earlyHold)
	holds := []*replayedWrite{f.confirmWrite(earlyHold), f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`)}
	f.summarizeAndRestore()
	f.loss.changeIsolation(1)
	require.Empty(t, f.replayLines(holds...))
	for _, hold := range holds {
		response := f.loss.readAccount(regionEU, "us.a", hold.answer.ConsistencyToken)
		require.Equal(t, pb.ErrorCause_token_lost, response.GetDetails().GetCause(), "%v", response)
		// The replacement needs no cut of the restored region.
		require.Equal(t, wire.Code_OK, f.loss.readAccount(regionEU, "us.a", response.Details.ReplacementToken).GetCode())
	}
}
