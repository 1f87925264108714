package ledger_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// The account has 100 in the share of eu, whose restore reconstructs a debit of 60. A lost hold of us precedes that. Once eu is open, it can
// spend the other 40, which then cannot repay an advance.
func TestDebitReconstructedInAnotherRegionFundsAnEarlierReplay(t *testing.T) {
	for _, test := range []struct {
		amount, returningAmount int64
		openMask                uint32
		expected                pb.ReplayOutcome
	}{
		{100, 0, 0, pb.ReplayOutcome_applied}, {101, 0, 0, pb.ReplayOutcome_unfunded},
		{60, 0, 1 << EU, pb.ReplayOutcome_applied}, {61, 0, 1 << EU, pb.ReplayOutcome_unfunded},
		{60, 0, 1<<US | 1<<EU, pb.ReplayOutcome_applied}, {61, 61, 1<<US | 1<<EU, pb.ReplayOutcome_unfunded},
	} {
		answer := ledger.Answer{OpenMask: test.openMask, ReturningAmount: test.returningAmount}
		require.Equal(t, test.expected, replayBeforeReconstructedDebit(t, test.amount, answer, pb.Reason_rights_unavailable), "%+v", test)
	}
}

// The restore of eu reconstructs a grant of 60 of its 100, which a later debit has spent. A lost hold of us precedes that.
func TestGrantReconstructedInAnotherRegionFundsAnEarlierReplay(t *testing.T) {
	for amount, expected := range map[int64]pb.ReplayOutcome{100: pb.ReplayOutcome_applied, 101: pb.ReplayOutcome_unfunded} {
		c := NewCluster(t)
		c.RequireConfirmed(US, NewOpening(Payer, 0, 100), NewOpening(FarPayee, 0))
		c.Replicate()
		c.GetReplica(US, Payer).Restores.EnableReplay(time.Unix(0, 0))
		hold := NewHold(Payer, "hold", FarPayee, amount)
		hold.Answer, hold.Refusal = &ledger.Answer{Timestamp: c.Now + 1}, pb.Reason_insufficient_funds
		c.Now += 10
		require.NoError(t, c.GetReplica(EU, Payer).AppendPosting(&postings.Posting{
			Kind: postings.KindGrant, Account: c.GetKey(EU, Payer), Timestamp: c.Now, Amount: 60, Detail: postings.AppendShareList(nil, []int64{60, 0}),
			Derived: binary.LittleEndian.AppendUint64([]byte{0}, c.Now),
		}))
		c.Replicate()
		c.RequireConfirmed(US, NewWrite(postings.KindWithdrawal, Payer, "cash", 60, nil))
		require.Equal(t, expected, c.ApplyWrites(US, hold)[0].Replay, "a hold of %d", amount)
	}
}

// eu could spend its share before us has collected it.
func TestAdvanceDoesNotRelyOnAnOpenPeerThatHasAnswered(t *testing.T) {
	for _, openMask := range []uint32{1<<US | 1<<EU, 1 << EU} {
		require.Equal(t, pb.ReplayOutcome_unfunded, replayBeforeReconstructedDebit(t, 100, ledger.Answer{OpenMask: openMask}, pb.Reason_insufficient_funds), "mask %d", openMask)
	}
}

func replayBeforeReconstructedDebit(t *testing.T, amount int64, answer ledger.Answer, refusal pb.Reason) pb.ReplayOutcome {
	c := NewCluster(t)
	c.RequireConfirmed(US, NewOpening(Payer, 0, 100), NewOpening(FarPayee, 0))
	c.Replicate()
	c.GetReplica(US, Payer).Restores.EnableReplay(time.Unix(0, 0))
	hold := NewHold(Payer, "hold", FarPayee, amount)
	answer.Timestamp, hold.Answer, hold.Refusal = c.Now+1, &answer, refusal
	c.Now += 10
	debit := NewTransfer(Payer, "order", FarPayee, 60).Posting
	debit.Role, debit.Account, debit.AccountID, debit.Timestamp = postings.RolePartial, c.GetKey(EU, Payer), nil, c.Now
	require.NoError(t, c.GetReplica(EU, Payer).AppendPosting(&debit))
	c.Replicate()
	return c.ApplyWrites(US, hold)[0].Replay
}
