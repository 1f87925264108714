package borrow

import (
	"sort"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxStreamSamples covers about 3 s under load. A peer that lags further waits for its cuts.
	maxStreamSamples = 256
	// maxCheckedPostings bounds the postings that the check of one account reads.
	maxCheckedPostings = 8
)

// streamSample says that this region's postings among the shard's first arrivalCount have timestamps up to latest.
type streamSample struct {
	latest       cut.Timestamp
	arrivalCount uint64
}

func (b *Borrower) sampleStream() {
	sample, count := streamSample{b.ledger.History.GetLatest(b.turn.Region), b.ledger.History.GetArrivalCount()}, len(b.streamSamples)
	if count > 0 && b.streamSamples[count-1].latest == sample.latest {
		b.streamSamples[count-1] = sample
	} else {
		b.streamSamples = append(b.streamSamples[max(0, count+1-maxStreamSamples):], sample)
	}
}

// ReceiveAccountChecks answers the peer's side of a barrier.Progress. It must be called once the ledger has every posting that this
// region confirmed before checks arrived.
func (b *Borrower) ReceiveAccountChecks(peer int, checks []*wire.AccountCheck) {
	if b.ledger.GetOverdueDeadline() != 0 || b.turn.Cluster.IsClosed(b.turn.Region) {
		return // An expiry or a replay may yet add funds that the peer's debits have a claim to.
	}
	for _, check := range checks {
		index := sort.Search(len(b.streamSamples), func(index int) bool { return b.streamSamples[index].latest > check.SeenTimestamp })
		if index == 0 {
			continue
		}
		answer := &wire.AccountCheck{Nonce: check.Nonce}
		for _, key := range check.Accounts {
			if !b.mayHavePostingAfter(postings.AccountKey(key), check.SeenTimestamp, b.streamSamples[index-1].arrivalCount) {
				answer.Accounts = append(answer.Accounts, key)
			}
		}
		if len(answer.Accounts) > 0 {
			b.barrier.QueueCheckAnswer(peer, answer)
		}
	}
}

// mayHavePostingAfter returns false if this region has no posting on an account with a timestamp above seen. None of the shard's first
// arrivalCount postings may be one.
func (b *Borrower) mayHavePostingAfter(key postings.AccountKey, seen cut.Timestamp, arrivalCount uint64) bool {
	if !b.ledger.Accounts.HasAccount(key) {
		return true
	}
	var record postings.Record
	for next, count := b.ledger.Accounts.GetRow(key).GetNewest(), 0; uint64(next) > arrivalCount; next, count = record.Previous, count+1 {
		if count == maxCheckedPostings || b.ledger.History.ReadRecord(next, &record) != nil || record.Origin == b.turn.Region && record.Timestamp > seen {
			return true
		}
	}
	return false
}

// ReceiveAccountAnswer takes the accounts that peer has not changed.
func (b *Borrower) ReceiveAccountAnswer(peer int, answer *wire.AccountCheck) {
	for _, key := range answer.Accounts {
		if queue := b.queuesByKey.getItem(postings.AccountKey(key)); queue != nil && b.barrier.RecordCheckAnswer(peer, answer.Nonce, &queue.progress) {
			b.markDue(queue)
		}
	}
}

// getTicket returns the ticket that tells whether the shard has the earlier postings of the debit's account.
func (d *waitingDebit) getTicket() barrier.Ticket { return d.queue.progress.GetTicket(d.ticket) }
