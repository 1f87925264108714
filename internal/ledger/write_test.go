package ledger

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
)

const alice, bob, shop = "us.alice", "us.bob", "us.shop"

// newFundedCluster gives alice 100 in us and 50 in eu, and bob and shop nothing.
func newFundedCluster(t testing.TB) *testCluster {
	c := newTestCluster(t)
	c.requireConfirmed(us, newOpening(alice, 100, 50), newOpening(bob), newOpening(shop))
	c.replicate()
	return c
}

func TestEveryKindOfWriteIsIdempotent(t *testing.T) {
	c := newFundedCluster(t)
	for _, write := range []Write{
		newOpening("us.new", 7),
		newWrite(postings.KindDeposit, alice, "deposit", 5, nil),
		newWrite(postings.KindWithdrawal, alice, "withdrawal", 5, nil),
		newTransfer(alice, "transfer", bob, 10),
		newTransfer(alice, "refused", "us.absent", 10),
		newHold(alice, "hold", shop, 30),
		newCapture(alice, "capture", "hold", 20, true),
		newCapture(alice, "refused-capture", "hold", 20, true),
		newVoid(alice, "void", "hold"),
		newRefund(shop, "refund", alice, "capture", 20, 15),
		newWrite(postings.KindFreeze, alice, "freeze", 0, nil),
		newWrite(postings.KindUnfreeze, alice, "unfreeze", 0, nil),
	} {
		annotated, otherKind := write, newWrite(postings.KindDeposit, string(write.AccountID), write.PaymentName.String(), 999, nil)
		annotated.Annotation = []byte("other")
		results := c.applyWrites(us, write, write, annotated, otherKind)
		results = append(results, c.applyWrites(us, write)...)
		require.Equal(t, Decided, results[0].Outcome, "%s", write.PaymentName)
		require.Equal(t, []Result{results[0], results[0], {Outcome: Conflict}, {Outcome: Conflict}, results[0]}, results, "%s",
			write.PaymentName)
	}
	c.requireBalance(us, alice, 135, 0)
	c.requireBalance(us, bob, 10, 0)
	c.requireBalance(us, shop, 5, 0)
}

func TestChangedTermsAreAConflict(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newHold(alice, "h", shop, 30), newCapture(alice, "c", "h", 5, true), newRefund(shop, "r", alice, "c", 5, 1))
	for _, changed := range []Write{
		newHold(alice, "h", bob, 30),
		newWrite(postings.KindHold, alice, "h", 30, postings.AppendHoldDetail(nil, testHoldTimeout+1, []*pb.Payee{{To: shop}})),
		newCapture(alice, "c", "h", 5, false),
		newCapture(alice, "c", "other", 5, true),
		newRefund(shop, "r", alice, "other", 5, 1),
		newRefund(shop, "r", bob, "c", 5, 1),
	} {
		require.Equal(t, Conflict, c.applyWrites(us, changed)[0].Outcome, "%+v", changed)
	}
}

func TestDebitAboveTheShareLeavesNoRecordUntilItIsRefused(t *testing.T) {
	c := newFundedCluster(t)
	debit := newTransfer(alice, "p", bob, 120)
	require.Equal(t, ShareTooSmall, c.applyWrites(us, debit)[0].Outcome)
	debit.Refusal = pb.Reason_insufficient_funds
	require.Equal(t, ShareTooSmall, c.applyWrites(us, debit)[0].Outcome, "the balance covers it")
	c.grantRights(eu, alice, 50)
	require.Equal(t, ShareTooSmall, c.applyWrites(us, debit)[0].Outcome, "the grant has not arrived")
	c.replicate()
	c.requireConfirmed(us, debit)

	debit.PaymentName = postings.NewName([]byte("second"))
	c.requireOutcome(us, debit, pb.Reason_insufficient_funds)
	c.requireConfirmed(us, newWrite(postings.KindDeposit, alice, "d", 500, nil))
	c.requireOutcome(us, debit, pb.Reason_insufficient_funds)
}

func TestSeveralPayeesAreAtomic(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newWrite(postings.KindOpening, "us.euros", "", 0, postings.AppendOpeningDetail(nil, money.PackCurrency("EUR"), nil)))
	newSplit := func(name, lastPayeeID string) Write {
		return newWrite(postings.KindDebit, alice, name, 30, postings.AppendPayeeList(nil, []*pb.Payee{{To: shop, Amount: 27}, {To: lastPayeeID, Amount: 3}}))
	}
	c.requireOutcome(us, newSplit("a", "us.absent"), pb.Reason_account_not_found)
	c.requireOutcome(us, newSplit("b", "us.euros"), pb.Reason_currency_mismatch)
	before := c.applyCut(us)
	expectedAudit := c.auditRegion(us, before)
	c.requireConfirmed(us, newSplit("c", bob))
	require.Equal(t, expectedAudit, c.auditRegion(us, before))
	c.replicate()
	for accountID, balance := range map[string]int64{alice: 120, shop: 27, bob: 3} {
		c.requireBalance(eu, accountID, balance, 0)
	}
}

func TestSumsBeyond64BitsSurviveAnImage(t *testing.T) {
	c := newFundedCluster(t)
	for index := range 30 {
		c.requireConfirmed(us, newWrite(postings.KindDeposit, bob, fmt.Sprint("d", index), math.MaxInt64, nil))
	}
	for index := range 3 {
		c.requireConfirmed(us, newHold(bob, fmt.Sprint("h", index), shop, math.MaxInt64))
	}
	target := c.getReplica(us, bob)
	require.NoError(t, target.Files.RunBackgroundWork())
	require.NoError(t, target.scheduler.RunAll())
	c.restartReplica(us, target.options.Shard)
	require.NotNil(t, c.getReplica(us, bob).Files.images.current)
	c.replicate()
	for region := range testRegionCount {
		account := c.getAccount(region, bob)
		require.Equal(t, "276701161105643274210", account.GetBalance().String())
		require.Equal(t, "27670116110564327421", account.Held.String())
		c.auditRegion(region, c.applyCut(region))
	}
}

func TestRefundsNeverExceedTheOriginal(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newTransfer(alice, "p", shop, 70), newWrite(postings.KindDeposit, shop, "d", 1000, nil))
	for index := range 69 {
		c.requireConfirmed(us, newRefund(shop, fmt.Sprint(index), alice, "p", 70, 1))
	}
	c.requireOutcome(us, newRefund(shop, "above", alice, "p", 70, 2), pb.Reason_amount_exceeds_payment)
	c.requireOutcome(us, newRefund(shop, "unknown", alice, "q", 0, 1), pb.Reason_payment_not_found)
	// Another payer's payment with the same name has a total of its own.
	c.requireConfirmed(us, newRefund(shop, "other", bob, "p", 9, 9), newRefund(shop, "last", alice, "p", 70, 1))
	c.requireOutcome(us, newRefund(shop, "after", alice, "p", 70, 1), pb.Reason_amount_exceeds_payment)
	c.requireBalance(us, alice, 150, 0)
}

func TestFreezeStopsDebitsOnly(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newHold(alice, "h", shop, 30), newWrite(postings.KindFreeze, alice, "f", 0, nil))
	c.replicate()
	for region := range testRegionCount {
		for _, debit := range []Write{
			newWrite(postings.KindWithdrawal, alice, "w", 1, nil), newTransfer(alice, "t", bob, 1000), newHold(alice, "h2", bob, 1),
			newRefund(alice, "r", bob, "p", 5, 1),
		} {
			c.requireOutcome(region, debit, pb.Reason_account_frozen)
		}
	}
	c.requireConfirmed(us, newWrite(postings.KindDeposit, alice, "d", 1, nil), newCapture(alice, "c", "h", 5, true), newVoid(alice, "v", "h"),
		newTransfer(shop, "t", alice, 1), newWrite(postings.KindUnfreeze, alice, "u", 0, nil), newTransfer(alice, "t2", bob, 1))
}

func TestPackedNamesAreFoundByRetriesAndFollowUps(t *testing.T) {
	c := newTestCluster(t)
	holdName, captureName := mintName(c.now, 1), mintName(0, 2)
	hold, capture := newHold("us.a", holdName, "us.b", 30), newCapture("us.a", captureName, holdName, 20, false)
	c.requireConfirmed(us, newOpening("us.a", 100), newOpening("us.b", 0), hold, capture)
	c.now += uint64(time.Hour)
	for shard := range testShardCount {
		c.restartReplica(us, shard)
	}
	c.requireConfirmed(us, hold, capture)
	c.requireOutcome(us, newVoid("us.a", mintName(c.now, 3), holdName), pb.Reason_hold_closed)
	c.requireBalance(us, "us.a", 80, 0)
}
