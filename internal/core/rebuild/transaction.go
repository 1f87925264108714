package rebuild

import (
	"cmp"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// The first record of a transaction on each shard stores all of it. So a repair completes every transaction of which any record survives,
// and leaves nothing to its replay.

// partKey identifies one payer's part of a transaction. That of the first payer identifies the transaction.
type partKey struct {
	timestamp     cut.Timestamp
	name, payerID string
}

// tailTransactions has what a shard knows of the transactions above the floor.
type tailTransactions struct {
	// records store a transaction, and parts has those that are parts.
	records []postings.Posting
	parts   map[partKey]bool
}

// addRecord takes a confirmed posting of accountID that stores a transaction.
func (t *tailTransactions) addRecord(posting *postings.Posting, accountID string) {
	if t.records = append(t.records, *posting); t.parts == nil {
		t.parts = map[partKey]bool{}
	}
	if posting.IsTransactionPart() {
		t.parts[partKey{posting.Timestamp, posting.PaymentName.String(), accountID}] = true
	}
}

// sendTransactions gives each record to every shard that has an account of its transaction.
func (r *Rebuilder) sendTransactions(output outbox) {
	for _, record := range r.transactions.records {
		var messages []*Message
		for _, account := range legs.ListAccounts(record.DecodeTransaction().Legs) {
			if message := output.getMessage(account.To); !slices.Contains(messages, message) {
				messages, message.Transactions = append(messages, message), append(message.Transactions, record)
			}
		}
	}
	r.transactions.records = nil
}

// matchTransactions returns the credits that the transactions of inbox imply on this shard. It keeps the parts that the shard lacks. A
// first part is a lost debit, so it goes to the next round.
func (r *Rebuilder) matchTransactions(inbox []Message, output outbox) (credits []TailPosting, conflictErr error) {
	isSeen := map[partKey]bool{}
	for _, message := range inbox {
		for _, stored := range message.Transactions {
			transaction := stored.DecodeTransaction()
			key := partKey{stored.Timestamp, stored.PaymentName.String(), transaction.Legs[0].From}
			if isSeen[key] {
				continue
			}
			isSeen[key] = true
			for _, record := range stored.ListTransactionRecords(transaction, stored.Timestamp, postings.TransactionRepaired) {
				half := TailPosting{Posting: record.Posting, PayerID: record.PayerID, PayeeID: record.OwnerID, DeciderID: key.payerID, Currency: record.Currency}
				switch half.IsDebitLost = record.IsTransactionPart(); {
				case r.Ledger.GetShardMap().GetShard(record.OwnerID) != r.Ledger.GetShard():
				case !half.IsDebitLost:
					credits = append(credits, half)
				case r.transactions.parts[partKey{key.timestamp, key.name, half.PayerID}]:
				case half.PayerID == half.DeciderID:
					output.addPosting(half.PayerID, half)
				default:
					r.unmatched, conflictErr = append(r.unmatched, half), cmp.Or(conflictErr, r.checkUnusedID(&half))
				}
			}
		}
	}
	r.transactions.parts = nil
	return credits, conflictErr
}

// checkUnusedID returns a ConflictError if the account of a missing part has used its ID, which a reservation would have prevented.
func (r *Rebuilder) checkUnusedID(part *TailPosting) error {
	l := r.Ledger
	if found, err := l.Index.FindNamedPayment([]byte(part.PayerID), l.GetRegion(), &part.PaymentName, new(postings.Record)); !found {
		return err
	}
	return &ConflictError{
		DebitShard: l.GetShardMap().GetShard(part.DeciderID), Timestamp: part.Timestamp, CreditShard: l.GetShard(), IsCreditMissing: true,
		Description: fmt.Sprintf("transaction %q of account %q survives, but its payer %q has another outcome of that ID",
			r.formatID(part.PaymentName), part.DeciderID, part.PayerID),
	}
}

// addPart posts a missing part of a transaction.
func (r *Rebuilder) addPart(part TailPosting) (err error) {
	if part.Account, err = r.resolveAccount(&part); err == nil {
		err = r.addAdvance(&part.Posting, &part)
	}
	if err != nil {
		return err
	}
	return r.postRepair(RepairDebit, part.PaymentName, part.PayerID, part.Posting)
}
