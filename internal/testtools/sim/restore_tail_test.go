package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

func newCashOperation() *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: ledgertest.Payer, Id: "us.cash", Amount: 300}}}
}

// restoreWithRecord is `escrowdb restore us --record`, and returns the warnings.
func (f sourceFixture) restoreWithRecord(sources []*backup.Archive, lines ...*pb.AnsweredWrite) []string {
	_, warnings := f.restoreWithAnswers(regionUS, sources, lines)
	f.waitUntilRecovered()
	return warnings
}

// The deposed leader's disk is the only one of the shard that survives.
func TestOverwrittenAttemptWhoseRetryHadAnotherOutcomeHasNoEffect(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		// Each operation precedes one attempt of the withdrawal.
		first, second   wire.Operation
		expectedReason  pb.Reason
		expectedBalance string
		hasRecord       bool
	}{
		{wire.Operation_UNFREEZE, wire.Operation_FREEZE, pb.Reason_account_frozen, "1000", true},
		{wire.Operation_FREEZE, wire.Operation_UNFREEZE, pb.Reason_none, "700", true},
		{wire.Operation_UNFREEZE, wire.Operation_FREEZE, pb.Reason_account_frozen, "1000", false},
	} {
		f := startSourceFixture(t)
		f.loss.changeIsolation(1)
		withdrawal := &wire.Request{Operation: wire.Operation_WITHDRAW, Account: ledgertest.Payer, PaymentId: "us.cash", Amount: 300}
		require.Equal(t, wire.Code_OK, f.callNode(f.drawServer(regionUS), &wire.Request{Operation: test.first, Account: ledgertest.Payer, PaymentId: "us.first"}).GetCode())
		followers := f.deposeLeader(withdrawal, 100*time.Millisecond)
		require.Equal(t, wire.Code_OK, f.callNode(followers[0], &wire.Request{Operation: test.second, Account: ledgertest.Payer, PaymentId: "us.second"}).GetCode())
		line := &pb.AnsweredWrite{Request: newCashOperation(), Answer: f.regions[regionUS].converter.RenderWrite(withdrawal, f.callNode(followers[0], withdrawal))}
		require.Equal(t, test.expectedReason, line.Answer.Reason)
		sources := f.loseDisks(followers...)
		if f.loss.changeIsolation(-1); !test.hasRecord {
			f.restoreWithRecord(sources, &pb.AnsweredWrite{Request: line.Request})
			require.Equal(t, pb.ReplayOutcome_conflict, f.loss.replayBatch([]*pb.AnsweredWrite{line})[0].Outcome)
			balance := f.loss.requireAccount(regionUS, ledgertest.Payer).Balance
			knownbugs.ExpectFailure(t, "overwritten-attempt-takes-effect", func(t require.TestingT) { require.Equal(t, test.expectedBalance, balance) })
			continue
		}
		require.Len(t, f.restoreWithRecord(sources, line), 1)
		require.Equal(t, "1000", f.loss.requireAccount(regionUS, ledgertest.Payer).Balance, "balance before the replay")
		f.loss.replayBatch([]*pb.AnsweredWrite{line})
		f.openRegion(regionUS)
		require.Equal(t, test.expectedReason, restoreRun{f.simulation, t}.callUntilAnswered(regionUS, withdrawal).GetReason())
		f.requireBalances(test.expectedBalance, "0")
	}
}

// The only surviving disk has stored a confirmed withdrawal, but not its commit, like that of a deposed leader with an overwritten one.
func TestConfirmedWriteInAnUncommittedTailSurvivesUnchanged(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	f.loss.changeIsolation(1)
	leader, followers := f.findReplicas(0)
	newWithdrawal := func() *wire.Request {
		return &wire.Request{Operation: wire.Operation_WITHDRAW, Account: ledgertest.Payer, PaymentId: "us.cash", Amount: 300}
	}
	answer := f.regions[regionUS].converter.RenderWrite(newWithdrawal(), f.callNode(leader, newWithdrawal()))
	require.Equal(t, pb.Status_confirmed, answer.Status)
	sources := f.loseDisks(followers...)
	f.loss.changeIsolation(-1)
	request := newCashOperation()
	require.Empty(t, f.restoreWithRecord(sources, &pb.AnsweredWrite{Request: request, Answer: answer}))
	assert.Equal(t, "700", f.loss.requireAccount(regionUS, ledgertest.Payer).Balance, "balance before the replay")

	f.loss.replayBatch([]*pb.AnsweredWrite{{Request: request, Answer: answer}})
	f.openRegion(regionUS)
	retry := restoreRun{f.simulation, t}.callUntilAnswered(regionUS, newWithdrawal())
	assert.Equal(t, answer.Timestamp, f.regions[regionUS].converter.RenderWrite(newWithdrawal(), retry).Timestamp, "timestamp of the retry")
	f.requireBalances("700", "0")
}
