package lookup

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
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
	postings.Arrival
	// record is the stream record.
	record []byte
}

func (i *evidenceItem) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, i.hash), i.link), uint64(i.Previous))
	return codec.AppendBytes(binary.AppendUvarint(append(buffer, byte(i.Origin)), i.GetStoredOffset()), i.record)
}

func readEvidenceItem(reader *codec.Reader) evidenceItem {
	return evidenceItem{
		segmentEntry{reader.ReadUint64(), reader.ReadUvarint(math.MaxUint64)},
		postings.Arrival{Previous: postings.Link(reader.ReadUvarint(1<<postings.LinkBits - 1)), Origin: int(reader.ReadUint8()),
			Offset: postings.DecodeStoredOffset(reader.ReadUvarint(math.MaxUint64))},
		reader.ReadBytes(),
	}
}

func (e *evidence) appendLinks(links []uint64, key Key) []uint64 {
	for _, item := range e.items {
		if item.hash == key.Hash && item.link != 0 {
			links = append(links, item.link)
		}
	}
	return links
}

func decodeItem(r *postings.Record, item *evidenceItem) error {
	r.Arrival = item.Arrival
	return r.DecodeStreamRecord(item.record)
}

// readCandidate reads one of x.candidates.
func (x *Index) readCandidate(candidate uint64, record *postings.Record) error {
	items := x.archivedItems
	if x.evidence.isApplying {
		items = x.evidence.items
	}
	if index := slices.IndexFunc(items, func(item evidenceItem) bool { return item.link == candidate }); index >= 0 {
		return decodeItem(record, &items[index])
	}
	return x.history.ReadRecord(postings.Link(candidate), record)
}

// readOwnPosting reads the posting at offset in this region's stream, and collects it if it is below the horizon.
func (x *Index) readOwnPosting(offset uint64, record *postings.Record) (err error) {
	items, item := x.RetainedHolds.current, evidenceItem{Arrival: postings.Arrival{Origin: x.region, Offset: offset}}
	if x.evidence.isApplying {
		items = x.evidence.items
	}
	if index := slices.IndexFunc(items, func(other evidenceItem) bool { return other.Origin == item.Origin && other.Offset == offset }); index >= 0 {
		item.record = items[index].record
	} else if offset >= x.history.GetOwnLength() {
		return fmt.Errorf("%w: there is no posting at offset %d", postings.ErrInvariant, offset)
	} else if item.record, err = x.history.ReadStreamRecord(item.Arrival); err != nil {
		return err
	}
	if x.evidence.isCollecting && offset < x.history.GetOwnStreamEnd(x.evidence.horizon) {
		x.evidence.items = append(x.evidence.items, item)
	}
	return decodeItem(record, &item)
}

// loadItems reads the postings at links, which are indexed under hash. It continues after a miss.
func (x *Index) loadItems(hash uint64, links []uint64) (items []evidenceItem, missErr error) {
	for _, target := range links {
		item := evidenceItem{segmentEntry: segmentEntry{hash, target}}
		var err error
		if item.Arrival, err = x.history.ReadLink(postings.Link(target)); err == nil {
			item.record, err = x.history.ReadStreamRecord(item.Arrival)
		}
		if missErr = archive.SelectError(missErr, err); err == nil {
			items = append(items, item)
		}
	}
	return items, missErr
}

// collectCandidates adds the local candidates of key that are below the horizon, and the archived ones, unless an earlier lookup has.
func (x *Index) collectCandidates(key Key) error {
	if len(x.candidates) == 0 || len(x.evidence.appendLinks(nil, key)) > 0 {
		return nil
	}
	links := x.candidates[:len(x.candidates)-len(x.archivedItems)]
	for len(links) > 0 && links[0] > x.history.CountArchivedArrivals(x.evidence.horizon) {
		links = links[1:]
	}
	items, err := x.loadItems(key.Hash, links)
	x.evidence.items = append(append(x.evidence.items, items...), x.archivedItems...)
	return err
}

// StartApply restricts the lookups until FinishApply to what every replica finds: the history above the horizon, and the evidence.
func (x *Index) StartApply() { x.evidence.isApplying = true }

// FinishApply discards the evidence of the entry.
func (x *Index) FinishApply() { x.evidence = evidence{} }

// AppendEvidence appends a command of the type command with the postings below horizon that lookUp finds, if there are any.
func (x *Index) AppendEvidence(entry []byte, command byte, horizon int, lookUp func() error) ([]byte, error) {
	if horizon == 0 {
		return entry, nil
	}
	x.evidence = evidence{isCollecting: true, horizon: horizon}
	err := lookUp()
	items := x.evidence.items
	if x.evidence = (evidence{}); err != nil || len(items) == 0 {
		return entry, err
	}
	entry = binary.AppendUvarint(binary.AppendUvarint(append(entry, command), uint64(horizon)), uint64(len(items)))
	for _, item := range items {
		entry = item.appendTo(entry)
	}
	return entry, nil
}

// ApplyEvidence replaces the evidence of the commands that follow in the entry.
func (x *Index) ApplyEvidence(reader *codec.Reader) error {
	if horizon := reader.ReadUvarint(math.MaxUint64); horizon == 0 || horizon != uint64(x.history.Archive.Horizon) {
		return fmt.Errorf("%w: evidence is for horizon %d, but the horizon is %d", postings.ErrInvariant, horizon, x.history.Archive.Horizon)
	}
	x.evidence.items = nil
	for count := reader.ReadUvarint(math.MaxUint32); count > 0 && reader.Err() == nil; count-- {
		item := readEvidenceItem(reader)
		if item.Origin >= x.history.CountOrigins() {
			reader.Fail()
		}
		x.evidence.items = append(x.evidence.items, item)
	}
	return reader.Err()
}

// PrefetchEvidence prepares the lookups that AppendEvidence makes for up to accounts.PrefetchBatchSize results of NewPaymentKey.
func (x *Index) PrefetchEvidence(keys []Key) {
	var buffer [storage.MaxPrefetchKeys]storage.IndexKey // That is maxWideKeyCount for each.
	for index, key := range keys {
		buffer[index] = key.IndexKey
	}
	if x.Keys.Prefetch(buffer[:len(keys)]); x.history.Archive.DeletedCount > 0 {
		wideKeys := buffer[:0]
		for index := range keys {
			wideKeys = x.appendWideKeys(wideKeys, &keys[index])
		}
		x.Filter.Index.Prefetch(wideKeys)
		x.RebuiltFilter.Index.Prefetch(wideKeys)
	}
}
