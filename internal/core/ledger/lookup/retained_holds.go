package lookup

import (
	"bytes"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/slab"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// RetainedHolds keeps the postings of this region's open holds in memory and in the image, so that settling one needs no
// archive. It starts with the first seal, and a retentionScan adds the earlier holds. A hold that it lacks
// is read like any other payment, so replicas may differ in it.
type RetainedHolds struct {
	// byHash maps the hash of a hold's key to a slot of contents with evidence items: the hold, and then its follow-ups, or those that pruneHold has left.
	// A restatement stands for its hold. It suffices for the expiry, but a lookup by name also needs the earlier parts.
	byHash       map[uint64]slab.ID
	hashByOffset map[uint64]uint64
	contents     slab.Slab
	// current replaces the deleted segments during the lookup of one hold.
	current  []evidenceItem
	scan     retentionScan
	coverage retentionCoverage
}

// maxRetainedHoldSize is the size at which a hold is pruned, after about 500 partial captures.
const maxRetainedHoldSize = 64 << 10

// decodeRetainedHold omits the earliest-copy marker.
func decodeRetainedHold(encoded []byte) (items []evidenceItem) {
	for reader := codec.NewReader(encoded); reader.HasMore(); {
		if item := readEvidenceItem(&reader); !item.isEarliestCopyMarker() {
			items = append(items, item)
		}
	}
	return items
}

// AddHold retains the hold that FindByOffset has returned as encoded, unless it is retained already.
func (r *RetainedHolds) AddHold(encoded []byte) {
	if r.byHash == nil {
		r.byHash, r.hashByOffset = map[uint64]slab.ID{}, map[uint64]uint64{}
	}
	if items := decodeRetainedHold(encoded); len(items) > 0 && r.byHash[items[0].hash] == 0 {
		r.setContent(items[0].hash, encoded)
		for _, item := range items {
			r.hashByOffset[item.Offset] = items[0].hash
		}
	}
}

// GetContentSize returns the approximate number of bytes that the retained postings take in an image.
func (r *RetainedHolds) GetContentSize() uint64 { return r.contents.GetUsedSize() }

// EstimateMemorySize returns the number of bytes of memory that r needs.
func (r *RetainedHolds) EstimateMemorySize() uint64 {
	const mapEntrySize = 32
	return r.GetContentSize() + uint64(len(r.byHash)+len(r.hashByOffset))*mapEntrySize
}

// getContent returns bytes that are valid until the next change of r.
func (r *RetainedHolds) getContent(hash uint64) []byte { return r.contents.Get(r.byHash[hash]) }

func (r *RetainedHolds) setContent(hash uint64, encoded []byte) {
	previous := r.byHash[hash]
	r.byHash[hash] = r.contents.Add(encoded)
	r.contents.Free(previous)
}

// FindByOffset returns nil unless a retained hold has a posting at offset in this region's stream. The result is valid until the next change of r.
func (r *RetainedHolds) FindByOffset(offset uint64) []byte {
	if hash, found := r.hashByOffset[offset]; found {
		return r.getContent(hash)
	}
	return nil
}

// RetainHoldPosting is called with each confirmed posting of this region that changes a hold. Like UpdateOpenHolds, it is idempotent.
func (x *Index) RetainHoldPosting(record *postings.Record, account accounts.Row, self postings.Link) {
	encodeItem := func(key Key) []byte {
		item := evidenceItem{segmentEntry{key.Hash, uint64(self)}, record.Arrival, new(stream.Cursor).AppendRecord(nil, record.AppendTo(nil))}
		return item.appendTo(nil)
	}
	retained := &x.RetainedHolds
	if record.Kind == postings.KindHold && record.Role == 0 || record.IsRestatement() && record.GetProgress().Remaining > 0 {
		encoded := encodeItem(NewLocalPaymentKey(account.GetIDHash(), record.Origin, &record.PaymentName))
		// Unless it is replayed, a hold is confirmed only if the history has no copy. The scan's collector has no restores, and searches instead.
		if x.restores != nil && !x.restores.IsEnabled() && needsEarliestCopyMarker(record) {
			encoded = appendEarliestCopyMarker(encoded)
		}
		retained.AddHold(encoded)
	}
	if !record.Kind.FollowsHold() {
		return
	}
	hash, progress := NewLocalPaymentKey(account.GetIDHash(), record.Origin, new(postings.NewName(record.GetRelatedName()))).Hash, record.GetProgress()
	slot := retained.byHash[hash]
	switch encoded := retained.contents.Get(slot); {
	case encoded == nil || progress.Sequence == 0:
	case progress.Remaining == 0:
		for reader := codec.NewReader(encoded); reader.HasMore(); {
			delete(retained.hashByOffset, readEvidenceItem(&reader).Offset)
		}
		retained.contents.Free(slot)
		delete(retained.byHash, hash)
	case !slices.ContainsFunc(decodeRetainedHold(encoded), func(item evidenceItem) bool { return postings.Link(item.link) == self }):
		retained.setContent(hash, slices.Concat(encoded, encodeItem(newFollowUpKey(&record.Posting, record.Origin, progress.Sequence))))
		if retained.hashByOffset[record.Offset] = hash; len(retained.getContent(hash)) > maxRetainedHoldSize {
			retained.pruneHold(hash)
		}
	}
}

// listProbedSequences returns, in ascending order, bases and the sequence numbers up to last that FindLastFollowUp reads from one of them,
// now or after further follow-ups: those whose distance from the base is a power of two, or a prefix of the bits of that of last.
func listProbedSequences(last uint64, bases ...uint64) (sequences []uint64) {
	for _, base := range bases {
		sequences = append(sequences, base)
		for bit := uint64(1); bit != 0 && base <= last && bit <= last-base; bit <<= 1 {
			sequences = append(sequences, base+bit, base+(last-base)&^(bit-1))
		}
	}
	slices.Sort(sequences)
	return slices.Compact(sequences)
}

// pruneHold keeps the follow-ups of listProbedSequences. The base of a write is the hold, and that of an expiry the posting with the deadline.
func (r *RetainedHolds) pruneHold(hash uint64) {
	items := decodeRetainedHold(r.getContent(hash))
	sequences := make([]uint64, len(items))
	var last postings.Record
	for index, item := range items {
		var record postings.Record
		if record.DecodeStreamRecord(item.record) != nil {
			return
		}
		if sequences[index] = record.GetSequence(); index == 0 || sequences[index] > last.GetSequence() {
			last = record
		}
	}
	expiryIndex := max(0, slices.IndexFunc(items, func(item evidenceItem) bool { return item.Offset == last.GetProgress().Hold.Offset }))
	probed := listProbedSequences(last.GetSequence(), sequences[0], sequences[expiryIndex])
	var pruned []byte
	for index, item := range items {
		if slices.Contains(probed, sequences[index]) {
			pruned = item.appendTo(pruned)
		} else {
			delete(r.hashByOffset, item.Offset)
		}
	}
	if hasEarliestCopyMarker(r.getContent(hash)) {
		pruned = appendEarliestCopyMarker(pruned)
	}
	r.setContent(hash, pruned)
}

// lacksFollowUp reports whether the selected hold has a later follow-up than sequence, but none under key. That one is then in the archive.
func (r *RetainedHolds) lacksFollowUp(key Key, sequence uint64) bool {
	return len(r.current) > 1 && !slices.ContainsFunc(r.current, func(item evidenceItem) bool { return item.hash == key.Hash }) &&
		slices.ContainsFunc(r.current[1:], func(item evidenceItem) bool {
			var record postings.Record
			return record.DecodeStreamRecord(item.record) != nil || record.GetSequence() > sequence
		})
}

// selectRetainedHold makes the lookups until deselectRetainedHold use the retained postings of a hold, if there are any.
func (x *Index) selectRetainedHold(accountID []byte, origin int, holdName []byte) {
	if x.evidence.isApplying || x.history.Archive.DeletedCount == 0 {
		return
	}
	name := postings.NewName(holdName)
	items := decodeRetainedHold(bytes.Clone(x.RetainedHolds.getContent(NewLocalPaymentKey(accounts.HashID(accountID), origin, &name).Hash)))
	var hold postings.Record
	if len(items) > 0 && origin == x.region && hold.DecodeStreamRecord(items[0].record) == nil && hold.Role == 0 &&
		hold.PaymentName.IsEqual(&name) && bytes.Equal(x.accounts.GetAccountID(hold.Account), accountID) {
		x.RetainedHolds.current = items
	}
}

func (x *Index) deselectRetainedHold() { x.RetainedHolds.current = nil }
