package rebuild

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Message is what one shard sends to another, or to itself, in a round of the repair.
type Message struct {
	// Cuts has the sender's cuts after the floor.
	Cuts []cut.Cut
	// HasReplacement means that the sender's own stream has one.
	HasReplacement bool
	// Postings name an account of the receiver. The round says what they are.
	Postings []TailPosting
	// Transactions store a transaction with an account of the receiver.
	Transactions []postings.Posting
	// OpeningVector covers the openings in other regions that the sender needs, and that no surviving cut covers. It also covers the
	// summarized periods that the last cut splits.
	OpeningVector cut.Vector
	// PeriodVector covers the sender's summarized periods, which the OpeningVector of any shard may split.
	PeriodVector cut.Vector
	// OwnPeriods are the summarized periods of the region's stream on the sender.
	OwnPeriods []history.SummarizedPeriod
	// UnlistedCredits is the part of a result of addUnlistedCredits for the accounts of the receiver.
	UnlistedCredits []UnlistedCredit
}

// outbox has one message for each receiving shard.
type outbox struct {
	shards   ids.ShardMap
	messages []Message
}

func (o outbox) getMessage(accountID string) *Message {
	return &o.messages[o.shards.GetShard(accountID)]
}

func (o outbox) addPosting(accountID string, posting TailPosting) {
	message := o.getMessage(accountID)
	message.Postings = append(message.Postings, posting)
}

func listPostings(inbox []Message) (list []TailPosting) {
	for _, message := range inbox {
		list = append(list, message.Postings...)
	}
	return list
}

var rounds = [...]func(r *Rebuilder, inbox []Message, output outbox) error{
	(*Rebuilder).sendExpectedCredits,
	(*Rebuilder).matchCredits,
	(*Rebuilder).completeCoveredPayments,
	(*Rebuilder).completeRemainingPayments,
	(*Rebuilder).settleHolds,
	(*Rebuilder).postFeedCorrections,
}

// RoundCount is the number of rounds of a repair.
const RoundCount = len(rounds)

// ClosingRound is completeRemainingPayments, after which the region's stream has a marker that reaches its Rebuilder.Coverage.
const ClosingRound = 3

// RunRound does one round of the repair, after the last ReplayRecords. inbox has the message of each shard from the previous round,
// and the result has one for each shard.
//
// The repair completes every transfer of which a half survives, and brings all shards to the same cut. An added posting
// keeps the timestamp of its other half, so that every cut holds both or neither.
func (r *Rebuilder) RunRound(round int, inbox []Message) ([]Message, error) {
	output := outbox{r.Ledger.GetShardMap(), make([]Message, r.ShardCount)}
	return output.messages, rounds[round](r, inbox, output)
}

func (r *Rebuilder) sendExpectedCredits(_ []Message, output outbox) error {
	for shard := range output.messages {
		output.messages[shard].Cuts, output.messages[shard].HasReplacement = r.cuts, r.replacement != nil
	}
	for _, credit := range r.expectedCredits {
		output.addPosting(credit.PayeeID, credit)
	}
	r.cuts, r.expectedCredits = nil, nil
	r.sendTransactions(output)
	if err := r.finishLastOpening(); err != nil {
		return err
	}
	return r.postLostGrants()
}

// matchCredits keeps the expected credits that the shard lacks, and sends each credit without a debit to the shard of its payer.
func (r *Rebuilder) matchCredits(inbox []Message, output outbox) (err error) {
	for _, message := range inbox {
		for _, marker := range message.Cuts {
			if err := r.mergeCut(marker); err != nil {
				return err
			}
		}
		r.needsFeedCorrections = r.needsFeedCorrections || message.HasReplacement
	}
	type creditKey struct {
		timestamp              cut.Timestamp
		name, payerID, payeeID string
		amount                 int64
	}
	surplus := map[creditKey]int{}
	getKey := func(credit *TailPosting) creditKey {
		return creditKey{credit.Timestamp, credit.PaymentName.String(), credit.PayerID, credit.PayeeID, credit.Amount}
	}
	for index := range r.credits {
		surplus[getKey(&r.credits[index])]++
	}
	transactionCredits, err := r.matchTransactions(inbox, output)
	if err != nil {
		return err
	}
	for _, credit := range append(listPostings(inbox), transactionCredits...) {
		if surplus[getKey(&credit)]--; surplus[getKey(&credit)] < 0 {
			r.unmatched = append(r.unmatched, credit)
		}
	}
	for _, credit := range r.credits {
		if surplus[getKey(&credit)] <= 0 {
			continue
		}
		if credit.IsDebitLost = true; credit.GetSource() == postings.KindRefund {
			if credit.OriginalAmount, err = r.findOriginalAmount(&credit); err != nil {
				return err
			}
		}
		output.addPosting(credit.PayerID, credit)
	}
	r.credits = nil
	return r.checkMissingCredits()
}

func comparePayments(a, b TailPosting) int {
	if order := cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.PayerID, b.PayerID)); order != 0 {
		return order
	}
	return cmp.Compare(a.PaymentName.String(), b.PaymentName.String()) // Another shard has dated a part of a transaction.
}

// completeCoveredPayments posts the missing halves up to the first that needs a lost cut. It sends each hold to the shard of its payee.
func (r *Rebuilder) completeCoveredPayments(inbox []Message, output outbox) error {
	credits := listPostings(inbox)
	if err := r.checkLostDebits(credits); err != nil {
		return err
	}
	r.unmatched = append(r.unmatched, credits...)
	slices.SortStableFunc(r.unmatched, comparePayments)
	if err := r.completePayments(); err != nil {
		return err
	}
	var periodVector cut.Vector
	vector, err := r.findOpeningVector()
	if err == nil {
		err = r.coverSplitPeriods(&periodVector)
	}
	if r.Ledger.History.SplitsSummarizedPeriod(new(r.GetLastCut().Vector)) {
		vector.Merge(&periodVector)
	}
	for shard := range output.messages {
		output.messages[shard].OpeningVector, output.messages[shard].PeriodVector = vector, periodVector
	}
	for _, hold := range r.holds {
		output.addPosting(hold.PayeeID, hold)
	}
	return err
}

// completeRemainingPayments first replaces the lost cuts with one that covers the needed openings. It returns to its payer's shard each
// hold whose stored key no longer is that of its payee.
func (r *Rebuilder) completeRemainingPayments(inbox []Message, output outbox) error {
	next := r.GetLastCut()
	for _, message := range inbox {
		next.Vector.Merge(&message.OpeningVector)
	}
	if next.Number++; next.Vector != r.GetLastCut().Vector {
		for _, message := range inbox {
			next.Vector.Merge(&message.PeriodVector)
		}
		r.addCut(next)
	}
	if err := r.completePayments(); err != nil {
		return err
	}
	if len(r.unmatched) > 0 {
		return fmt.Errorf("the opening of account %q is in no source", r.unmatched[0].getRepairedAccountID())
	}
	if err := r.applyCutsBefore(math.MaxUint64); err != nil {
		return err
	}
	if err := r.applyClosingCut(); err != nil {
		return err
	}
	for _, hold := range listPostings(inbox) {
		if key, found := r.Ledger.Accounts.FindAccount([]byte(hold.PayeeID)); !found || key != hold.GetProgress().PayeeKey {
			output.addPosting(hold.PayerID, hold)
		}
	}
	for shard := range output.messages {
		output.messages[shard].OwnPeriods = r.Ledger.History.ListOwnSummarizedPeriods()
	}
	return nil
}

func (r *Rebuilder) settleHolds(inbox []Message, output outbox) error {
	if err := r.releaseSummarizedHolds(); err != nil {
		return err
	}
	for _, hold := range listPostings(inbox) {
		if err := r.voidOrphanedHold(hold); err != nil {
			return err
		}
	}
	if err := r.Ledger.RepayAdvances(); err != nil {
		return err
	}
	if err := restartLaggingHolds(r.Ledger); err != nil || !r.needsFeedCorrections {
		return err
	}
	return r.sendUnlistedCredits(mergePeriods(inbox), output)
}
