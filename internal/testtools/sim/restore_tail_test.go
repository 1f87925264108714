package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/wire"
)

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
	f.restoreRegion(regionUS, sources)
	f.waitUntilRecovered()
	assert.Equal(t, "700", f.loss.requireAccount(regionUS, ledgertest.Payer).Balance, "balance before the replay")

	request := &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: ledgertest.Payer, Id: "us.cash", Amount: 300}}}
	f.loss.replayBatch([]*pb.AnsweredWrite{{Request: request, Answer: answer}})
	f.openRegion(regionUS)
	retry := restoreRun{f.simulation, t}.callUntilAnswered(regionUS, newWithdrawal())
	assert.Equal(t, answer.Timestamp, f.regions[regionUS].converter.RenderWrite(newWithdrawal(), retry).Timestamp, "timestamp of the retry")
	f.requireBalances("700", "0")
}
