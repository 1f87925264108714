package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/stream"
)

// evidence holds the postings below the horizon that a command looks up.
//
// The leader collects them by making the command's lookups before it proposes the command. Commands in flight only add history
// above the horizon, so they cannot make that evidence incomplete (journal/archive.md).
type evidence struct {
	items []evidenceItem
	// isApplying is set during Apply, and isCollecting during a leader's lookups for horizon.
	isApplying, isCollecting bool
	horizon                  int
}

type evidenceItem struct {
	// Both fields of segmentEntry are 0 for a hold that is read by its offset.
	segmentEntry
	arrival
	// record is the stream record.
	record []byte
}

func (e *evidence) appendLinks(links []uint64, key storage.IndexKey) []uint64 {
	for _, item := range e.items {
		if item.hash == key.Hash && item.link != 0 {
			links = append(links, item.link)
		}
	}
	return links
}

// readItem reads into record the first item that matches, if the state machine has one.
func (e *evidence) readItem(record *Record, matches func(item evidenceItem) bool) (bool, error) {
	index := slices.IndexFunc(e.items, matches)
	if index < 0 {
		return false, nil
	}
	record.arrival = e.items[index].arrival
	return true, record.decodeStreamRecord(e.items[index].record)
}

// collectCandidates adds the candidates of key that are below the horizon, unless an earlier lookup has.
func (l *Ledger) collectCandidates(key storage.IndexKey) error {
	if len(l.evidence.appendLinks(nil, key)) > 0 {
		return nil
	}
	for _, candidate := range l.candidates {
		if candidate > l.countArchivedArrivals(l.evidence.horizon) {
			continue
		}
		found, err := l.readArrival(link(candidate))
		if err == nil {
			err = l.collectItem(segmentEntry{key.Hash, candidate}, found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) collectItem(entry segmentEntry, found arrival) error {
	records, err := l.readStreamRecords(found, typicalRecordSize)
	_, size := stream.SplitRecord(records)
	l.evidence.items = append(l.evidence.items, evidenceItem{entry, found, records[:size]})
	return err
}

// appendEvidence appends the command with the postings below horizon that lookUp finds, if there are any.
func (l *Ledger) appendEvidence(entry []byte, horizon int, lookUp func() error) ([]byte, error) {
	if horizon == 0 {
		return entry, nil
	}
	l.evidence = evidence{isCollecting: true, horizon: horizon}
	err := lookUp()
	items := l.evidence.items
	if l.evidence = (evidence{}); err != nil || len(items) == 0 {
		return entry, err
	}
	entry = binary.AppendUvarint(binary.AppendUvarint(append(entry, commandEvidence), uint64(horizon)), uint64(len(items)))
	for _, item := range items {
		entry = binary.AppendUvarint(binary.LittleEndian.AppendUint64(entry, item.hash), item.link)
		entry = codec.AppendBytes(binary.AppendUvarint(append(entry, byte(item.origin)), item.offset), item.record)
	}
	return entry, nil
}

// applyEvidence replaces the evidence of the commands that follow in the entry.
func (l *Ledger) applyEvidence(reader *codec.Reader) error {
	if horizon := reader.ReadUvarint(math.MaxUint64); horizon == 0 || horizon != uint64(l.archive.horizon) {
		return fmt.Errorf("%w: evidence is for horizon %d, but the horizon is %d", ErrInvariant, horizon, l.archive.horizon)
	}
	l.evidence.items = nil
	for count := reader.ReadUvarint(math.MaxUint32); count > 0 && reader.Err() == nil; count-- {
		l.evidence.items = append(l.evidence.items, evidenceItem{
			segmentEntry{reader.ReadUint64(), reader.ReadUvarint(l.countArchivedArrivals(l.archive.horizon))},
			arrival{origin: int(reader.ReadUvarint(uint64(len(l.origins) - 1))), offset: reader.ReadUvarint(math.MaxUint64)},
			reader.ReadBytes(),
		})
	}
	return reader.Err()
}

// CollectEvidence adds to write what AppendWrite must include of the history below horizon, the last one that was proposed. The
// error may be an archive.Miss.
func (l *Ledger) CollectEvidence(write *Write, horizon int) (err error) {
	write.evidence, err = l.appendEvidence(nil, horizon, func() error { return l.lookUpWrite(write) })
	return err
}

// lookUpWrite makes every lookup that applyWrite or replayWrite may make for write.
func (l *Ledger) lookUpWrite(write *Write) error {
	idHash, region := shortenIDHash(hashAccountID(write.AccountID)), l.options.Region
	err := l.findCandidates(newPaymentKey(idHash, region, &write.PaymentName))
	var relatedErr error
	switch {
	case write.Kind == KindOpening && write.OpensFrozen:
		relatedErr = l.findCandidates(newPaymentKey(idHash, region, &openingFreezeName))
	case write.Kind == KindHold:
		relatedErr = l.lookUpHold(write, []byte(write.PaymentName.String()))
	case write.Kind.followsHold():
		relatedErr = l.lookUpHold(write, write.GetRelatedName())
	case write.Kind == KindRefund:
		relatedErr = l.lookUpRefunds(*write)
	case write.Kind.changesFreezes():
		var freezes []Freeze
		if named, isNamed := write.GetNamedFreeze(); isNamed {
			freezes = append(freezes, named)
		}
		if write.Answer != nil {
			freezes = append(freezes, write.Answer.LiftedFreezes...)
		}
		for _, freeze := range freezes {
			relatedErr = cmp.Or(relatedErr, l.findCandidates(newPaymentKey(idHash, freeze.Origin, new(NewName([]byte(freeze.Name))))))
		}
	}
	return cmp.Or(err, relatedErr)
}

func (l *Ledger) lookUpHold(write *Write, holdName []byte) error {
	var hold Hold
	found, err := l.FindHold(write.AccountID, l.options.Region, holdName, &hold)
	if write.Answer == nil {
		return err
	}
	if found && err == nil {
		_, err = l.isVoidedByRestore(&hold)
	}
	key, _ := l.accounts.find(write.AccountID)
	sibling := Posting{Kind: KindVoid, Account: key, Detail: AppendVoidDetail(nil, string(holdName), 0)}
	return cmp.Or(err, l.findCandidates(newExpiryKey(&sibling, l.options.Region)))
}

func (l *Ledger) lookUpRefunds(refund Write) (err error) {
	var exists bool
	if refund.Account, exists = l.accounts.find(refund.AccountID); !exists {
		return nil
	}
	if _, err = l.findLastFollowUp(&refund.Posting, l.options.Region, 0, new(Record)); err == nil && l.replay != nil {
		_, err = l.sumRefunds(&refund)
	}
	return err
}
