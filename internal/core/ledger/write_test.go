package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestEveryKindOfWriteIsIdempotent(t *testing.T) {
	c := NewFundedCluster(t)
	for _, write := range []ledger.Write{
		NewOpening("us.new", 7),
		NewWrite(postings.KindDeposit, Alice, "deposit", 5, nil),
		NewWrite(postings.KindWithdrawal, Alice, "withdrawal", 5, nil),
		NewTransfer(Alice, "transfer", Bob, 10),
		NewTransfer(Alice, "refused", "us.absent", 10),
		NewHold(Alice, "hold", Shop, 30),
		NewCapture(Alice, "capture", "hold", 20, true),
		NewCapture(Alice, "refused-capture", "hold", 20, true),
		NewVoid(Alice, "void", "hold"),
		NewRefund(Shop, "refund", Alice, "capture", 20, 15),
		NewWrite(postings.KindFreeze, Alice, "freeze", 0, nil),
		NewWrite(postings.KindUnfreeze, Alice, "unfreeze", 0, nil),
	} {
		annotated, otherKind := write, NewWrite(postings.KindDeposit, string(write.AccountID), write.PaymentName.String(), 999, nil)
		annotated.Annotation = []byte("other")
		results := c.ApplyWrites(US, write, write, annotated, otherKind)
		results = append(results, c.ApplyWrites(US, write)...)
		require.Equal(t, ledger.Decided, results[0].Outcome, "%s", write.PaymentName)
		require.Equal(t, []ledger.Result{results[0], results[0], {Outcome: ledger.Conflict}, {Outcome: ledger.Conflict}, results[0]}, results, "%s",
			write.PaymentName)
	}
	c.RequireBalance(US, Alice, 135, 0)
	c.RequireBalance(US, Bob, 10, 0)
	c.RequireBalance(US, Shop, 5, 0)
}

func TestChangedTermsAreAConflict(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewHold(Alice, "h", Shop, 30), NewCapture(Alice, "c", "h", 5, true), NewRefund(Shop, "r", Alice, "c", 5, 1))
	for _, changed := range []ledger.Write{
		NewHold(Alice, "h", Bob, 30),
		NewWrite(postings.KindHold, Alice, "h", 30, postings.AppendHoldDetail(nil, HoldTimeout+1, []*pb.Payee{{To: Shop}})),
		NewCapture(Alice, "c", "h", 5, false),
		NewCapture(Alice, "c", "other", 5, true),
		NewRefund(Shop, "r", Alice, "other", 5, 1),
		NewRefund(Shop, "r", Bob, "c", 5, 1),
	} {
		require.Equal(t, ledger.Conflict, c.ApplyWrites(US, changed)[0].Outcome, "%+v", changed)
	}
}

func TestDebitAboveTheShareLeavesNoRecordUntilItIsRefused(t *testing.T) {
	c := NewFundedCluster(t)
	debit := NewTransfer(Alice, "p", Bob, 120)
	require.Equal(t, ledger.ShareTooSmall, c.ApplyWrites(US, debit)[0].Outcome)
	debit.Refusal = pb.Reason_insufficient_funds
	require.Equal(t, ledger.ShareTooSmall, c.ApplyWrites(US, debit)[0].Outcome, "the balance covers it")
	c.GrantRights(EU, Alice, 50)
	require.Equal(t, ledger.ShareTooSmall, c.ApplyWrites(US, debit)[0].Outcome, "the grant has not arrived")
	c.Replicate()
	c.RequireConfirmed(US, debit)

	debit.PaymentName = postings.NewName([]byte("second"))
	c.RequireOutcome(US, debit, pb.Reason_insufficient_funds)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, "d", 500, nil))
	c.RequireOutcome(US, debit, pb.Reason_insufficient_funds)
}

func TestSeveralPayeesAreAtomic(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindOpening, "us.euros", "", 0, postings.AppendOpeningDetail(nil, money.PackCurrency("EUR"), nil)))
	newSplit := func(name, lastPayeeID string) ledger.Write {
		return NewWrite(postings.KindDebit, Alice, name, 30, postings.AppendPayeeList(nil, []*pb.Payee{{To: Shop, Amount: 27}, {To: lastPayeeID, Amount: 3}}))
	}
	c.RequireOutcome(US, newSplit("a", "us.absent"), pb.Reason_account_not_found)
	c.RequireOutcome(US, newSplit("b", "us.euros"), pb.Reason_currency_mismatch)
	before := c.ApplyCut(US)
	expectedAudit := c.AuditRegion(US, before)
	c.RequireConfirmed(US, newSplit("c", Bob))
	require.Equal(t, expectedAudit, c.AuditRegion(US, before))
	c.Replicate()
	for accountID, balance := range map[string]int64{Alice: 120, Shop: 27, Bob: 3} {
		c.RequireBalance(EU, accountID, balance, 0)
	}
}

func TestSumsBeyond64BitsSurviveAnImage(t *testing.T) {
	c := NewFundedCluster(t)
	for index := range 30 {
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Bob, fmt.Sprint("d", index), math.MaxInt64, nil))
	}
	for index := range 3 {
		c.RequireConfirmed(US, NewHold(Bob, fmt.Sprint("h", index), Shop, math.MaxInt64))
	}
	target := c.GetReplica(US, Bob)
	require.NoError(t, target.Files.RunBackgroundWork())
	require.NoError(t, target.Scheduler.RunAll())
	c.RestartReplica(US, target.Options.Shard)
	require.NotNil(t, c.GetReplica(US, Bob).Files.GetImage())
	c.Replicate()
	for region := range RegionCount {
		account := c.GetAccount(region, Bob)
		require.Equal(t, "276701161105643274210", account.GetBalance().String())
		require.Equal(t, "27670116110564327421", account.Held.String())
		c.AuditRegion(region, c.ApplyCut(region))
	}
}

func TestRefundsNeverExceedTheOriginal(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewTransfer(Alice, "p", Shop, 70), NewWrite(postings.KindDeposit, Shop, "d", 1000, nil))
	for index := range 69 {
		c.RequireConfirmed(US, NewRefund(Shop, fmt.Sprint(index), Alice, "p", 70, 1))
	}
	c.RequireOutcome(US, NewRefund(Shop, "above", Alice, "p", 70, 2), pb.Reason_amount_exceeds_payment)
	c.RequireOutcome(US, NewRefund(Shop, "unknown", Alice, "q", 0, 1), pb.Reason_payment_not_found)
	// Another payer's payment with the same name has a total of its own.
	c.RequireConfirmed(US, NewRefund(Shop, "other", Bob, "p", 9, 9), NewRefund(Shop, "last", Alice, "p", 70, 1))
	c.RequireOutcome(US, NewRefund(Shop, "after", Alice, "p", 70, 1), pb.Reason_amount_exceeds_payment)
	c.RequireBalance(US, Alice, 150, 0)
}

func TestFreezeStopsDebitsOnly(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewHold(Alice, "h", Shop, 30), NewWrite(postings.KindFreeze, Alice, "f", 0, nil))
	c.Replicate()
	for region := range RegionCount {
		for _, debit := range []ledger.Write{
			NewWrite(postings.KindWithdrawal, Alice, "w", 1, nil), NewTransfer(Alice, "t", Bob, 1000), NewHold(Alice, "h2", Bob, 1),
			NewRefund(Alice, "r", Bob, "p", 5, 1),
		} {
			c.RequireOutcome(region, debit, pb.Reason_account_frozen)
		}
	}
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, "d", 1, nil), NewCapture(Alice, "c", "h", 5, true), NewVoid(Alice, "v", "h"),
		NewTransfer(Shop, "t", Alice, 1), NewWrite(postings.KindUnfreeze, Alice, "u", 0, nil), NewTransfer(Alice, "t2", Bob, 1))
}

func TestPackedNamesAreFoundByRetriesAndFollowUps(t *testing.T) {
	c := NewCluster(t)
	holdName, captureName := MintName(c.Now, 1), MintName(0, 2)
	hold, capture := NewHold("us.a", holdName, "us.b", 30), NewCapture("us.a", captureName, holdName, 20, false)
	c.RequireConfirmed(US, NewOpening("us.a", 100), NewOpening("us.b", 0), hold, capture)
	c.Now += uint64(time.Hour)
	for shard := range ShardCount {
		c.RestartReplica(US, shard)
	}
	c.RequireConfirmed(US, hold, capture)
	c.RequireOutcome(US, NewVoid("us.a", MintName(c.Now, 3), holdName), pb.Reason_hold_closed)
	c.RequireBalance(US, "us.a", 80, 0)
}
