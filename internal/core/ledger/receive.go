package ledger

import (
	"cmp"
	"errors"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// GetCreditTimestamp returns a timestamp up to which this shard has all credits from another one. That relies on its sender, which
// never divides the credits of one payment between two batches.
func (l *Ledger) GetCreditTimestamp(shard int) cut.Timestamp {
	return l.credits[shard].receivedTimestamp
}

// receiveCredits posts the new credits in a batch from another shard of this region.
func (l *Ledger) receiveCredits(shard int, batch stream.Batch) error {
	received := &l.credits[shard].received
	records := history.AcceptBatch(*received, batch)
	*received = received.Advance(records)
	var payloads [history.ApplyBatchSize][]byte
	for len(records) > 0 {
		count := 0
		for ; count < history.ApplyBatchSize && len(records) > 0; count++ {
			payload, size := stream.SplitRecord(records)
			if err := l.creditBatch[count].Decode(payload); err != nil {
				return err
			}
			payloads[count], records = payload, records[size:]
		}
		l.Accounts.PrefetchAccounts(l.creditBatch[:count])
		for index, payload := range payloads[:count] {
			l.clock = max(l.clock, l.creditBatch[index].Timestamp)
			if l.version >= version.V6 {
				l.credits[shard].receivedTimestamp = l.creditBatch[index].Timestamp
			}
			if posting := &l.creditBatch[index].Posting; posting.IsTransactionPart() && l.setPreviousTimestamp(posting) {
				l.payloadBuffer = posting.AppendTo(l.payloadBuffer[:0])
				payload = l.payloadBuffer
			}
			l.settleReservation(&l.creditBatch[index].Posting)
			if err := l.postEncoded(&l.creditBatch[index], payload); err != nil {
				return err
			}
		}
	}
	return nil
}

// ApplyCut applies the remote postings that next newly covers, and appends next to this region's stream.
// postponesUnfreezes must be false for a committed entry below version.V5, which a replica of an earlier release applies in stream order.
func (l *Ledger) ApplyCut(next *cut.Cut, postponesUnfreezes bool) error {
	if next.Number != l.History.GetCut().Number+1 {
		return nil
	}
	postponed, err := l.ApplyRemotePostings(next, postponesUnfreezes)
	if err == nil {
		err = l.ApplyPostponed(&postponed)
	}
	if err != nil {
		return err
	}
	l.clock = max(l.clock, next.Clock) + 1
	marker := *next
	// A rebuild has no reservations, and must reproduce the marker that it has read.
	marker.UnsettledTimestamp = cmp.Or(l.Reservations.FindUnsettledTimestamp(), next.UnsettledTimestamp)
	l.History.RecordCut(&marker, l.clock)
	l.pendingSplit = nil
	l.Accounts.ExpireHints(l.clock, l.History.GetCutFloor(), l.notifyPlacementChange)
	return nil
}

// ApplyRemotePostings applies the postings and net changes of other origins that next covers and the applied cut does not.
// It returns those that must wait for ApplyPostponed.
func (l *Ledger) ApplyRemotePostings(next *cut.Cut, postponesUnfreezes bool) (PostponedRecords, error) {
	l.clock = max(l.clock, slices.Max(next.Vector[:l.History.CountRegions()]))
	netChanges, err := l.History.CollectCut(next, l.version)
	if err != nil {
		return PostponedRecords{}, err
	}
	observer := l.observer
	if len(netChanges) > 0 {
		// The shares lack the net changes until those are folded, so they would mislead an observer.
		l.observer = nil
	}
	if len(netChanges) > 0 && l.version >= version.V5 {
		l.Restores.ObserveNetChange()
	}
	postponed := l.newPostponedRecords(postponesUnfreezes)
	err = l.History.ApplyCovered(func(record *postings.Record) error { return l.applyOrPostpone(record, &postponed) })
	for l.observer = observer; err == nil && len(netChanges) > 0; netChanges = netChanges[1:] {
		err = l.Audits.AddNetChangeTotals(netChanges[0])
	}
	return postponed, err
}

func (l *Ledger) applySeal(number uint64) error {
	if number != uint64(l.History.Archive.CountSegments()) {
		return nil
	}
	if number == 0 {
		if err := errors.Join(l.History.StartArchive(l.clock), l.Freezes.RetainFreezeChanges()); err != nil {
			return err
		}
	}
	l.History.SealSegment(l.clock)
	return nil
}
