package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/stream"
)

// historyLog is a log whose bytes are the same on every replica of a shard. Snapshot transfer may extend the file
// past length; appending those bytes again only advances length.
type historyLog struct {
	file   *storage.Log
	length uint64
	// The first deletedLength bytes are read from segments, which knows the log by index.
	deletedLength uint64
	segments      *segmentTable
	index         int
}

// Read is storage.Log.Read, but may fail with an archive.Miss.
func (h *historyLog) Read(offset uint64, length int) ([]byte, error) {
	if offset >= h.deletedLength || h.segments.cache == nil {
		return h.file.Read(offset, length)
	}
	part, err := h.segments.readLog(h.index, offset, length)
	if err != nil || len(part) == length {
		return part, err
	}
	rest, err := h.Read(offset+uint64(len(part)), length-len(part))
	if err != nil {
		return nil, err
	}
	return slices.Concat(part, rest), nil
}

func (h *historyLog) append(data []byte) {
	if stored := h.file.GetLength() - h.length; stored < uint64(len(data)) {
		h.file.Append(data[stored:])
	}
	h.length += uint64(len(data))
}

// appendArrival encodes into the log's memory if it can. A copy right after the encoding defeats store forwarding, and so waits
// for the cache misses of all earlier stores.
func (s *Store) appendArrival(next *postings.Arrival) {
	if log := &s.arrivals; log.file.GetLength() == log.length {
		if buffer := log.file.TryExtend(postings.ArrivalSize); buffer != nil {
			next.Encode((*[postings.ArrivalSize]byte)(buffer))
			log.length += postings.ArrivalSize
			return
		}
	}
	s.arrivals.append(next.Encode(&s.arrivalBuffer))
}

// decodeArrival decodes the arrival target from the start of data.
func (s *Store) decodeArrival(target postings.Link, data []byte) (postings.Arrival, error) {
	location := binary.LittleEndian.Uint64(data[3:]) >> 16
	decoded := postings.Arrival{
		Previous: postings.Link(binary.LittleEndian.Uint64(data) & storage.MaxIndexValue),
		Origin:   int(location & (1<<postings.OwnerBits - 1)),
		Offset:   location >> postings.OwnerBits,
	}
	if decoded.Origin >= len(s.origins) || decoded.Previous >= target {
		return postings.Arrival{}, fmt.Errorf("arrival %d is %+v: %w", target-1, decoded, storage.ErrCorrupt)
	}
	return decoded, nil
}

// GetArrivalCount returns the number of postings that the shard has applied.
func (s *Store) GetArrivalCount() uint64 { return s.arrivals.length / postings.ArrivalSize }

func (s *Store) readArrival(target postings.Link) (postings.Arrival, error) {
	data, err := s.arrivals.Read(uint64(target-1)*postings.ArrivalSize, postings.ArrivalSize)
	if err != nil {
		return postings.Arrival{}, err
	}
	return s.decodeArrival(target, data)
}

// typicalRecordSize is enough to read most postings at the first attempt.
const typicalRecordSize = 96

func (s *Store) readRecord(target postings.Link, record *postings.Record) (err error) {
	if record.Arrival, err = s.readArrival(target); err != nil {
		return err
	}
	return s.readPosting(record)
}

// readPosting reads the posting at record.offset in the stream of record.origin.
func (s *Store) readPosting(record *postings.Record) error {
	records, err := s.readStreamRecords(record.Arrival, typicalRecordSize)
	if err != nil {
		return err
	}
	return record.DecodeStreamRecord(records)
}

// readStreamRecords returns the stream record of first, and those after it that fit in sizeLimit bytes.
func (s *Store) readStreamRecords(first postings.Arrival, sizeLimit int) ([]byte, error) {
	log, offset := &s.origins[first.Origin], first.Offset&^netLogFlag
	var source stream.Source = &log.nets
	if offset == first.Offset {
		s.span = log.getSpan(offset)
		source = &s.span
		// The records after a backfilled range arrived before it, and may have been deleted.
		if index, isNetted := log.findRange(offset); isNetted {
			s.span.Truncate(log.ranges[index].end)
		}
	}
	if offset >= source.GetEnd().Offset {
		return nil, fmt.Errorf("origin %d has no posting at offset %d: %w", first.Origin, first.Offset, storage.ErrCorrupt)
	}
	return stream.ReadRecords(source, offset, sizeLimit)
}

// anchorInterval is the distance between the postings of an account that the index can find by ordinal.
const anchorInterval = 128

// anchorBit is the lowest hash bit that the index stores. It is set in the keys of anchors only.
const anchorBit = 1 << (64 - storage.IndexHashBits)

// historyKey is a key of the index and of the archive.
type historyKey struct {
	storage.IndexKey
	// time is Order, but also for UUIDv7 and ULID, which the runs of the released versions list without one.
	time uint64
	// origin is that of the key's postings, or noOrigin if other regions do not have the key.
	origin int
}

const noOrigin = -1

func newPaymentKey(shortIDHash uint32, origin int, name *postings.Name) historyKey {
	return historyKey{origin: origin, time: name.GetTimeOrder(), IndexKey: storage.IndexKey{
		Hash:  postings.MixHash(name.ComputeHash(), uint64(shortIDHash)<<8|uint64(origin)) &^ anchorBit,
		Order: name.Packed.GetOrder(),
	}}
}

// newAnchorKey returns a key that no other posting of the account has: the multiplier is odd, so the bits above
// anchorBit differ between its anchors.
func newAnchorKey(account postings.AccountKey, ordinal uint64) historyKey {
	const multiplier = 0x4f1bbcdcbfa5
	distinct := postings.MixHash(uint64(account), 0) + ordinal/anchorInterval*multiplier
	return historyKey{IndexKey: storage.IndexKey{Hash: (2*distinct + 1) * anchorBit}, origin: noOrigin}
}

// indexRecord adds the keys under which record is looked up. account is nil for a refusal.
func (x *LookupIndex) indexRecord(record *postings.Record, account row, self postings.Link) {
	if record.Kind != postings.KindCredit {
		var buffer [maxKeysPerRecord]historyKey
		for _, key := range x.appendIndexKeys(buffer[:0], record, account) {
			x.keys.Insert(key.IndexKey, uint64(self))
		}
	}
	if record.Ordinal%anchorInterval == 0 && account != nil {
		x.keys.Insert(newAnchorKey(record.Account, record.Ordinal).IndexKey, uint64(self))
	}
}

const maxKeysPerRecord = 2

// appendIndexKeys appends the keys of record other than an anchor's.
func (x *LookupIndex) appendIndexKeys(keys []historyKey, record *postings.Record, account row) []historyKey {
	switch {
	case record.IsRefused():
		keys = append(keys, newPaymentKey(hashID(record.AccountID), record.Origin, &record.PaymentName))
		return keys
	case record.IsRequested():
		keys = append(keys, newPaymentKey(account.getIDHash(), record.Origin, &record.PaymentName))
	}
	if record.Kind.FollowsHold() || record.Kind == postings.KindRefund {
		if sequence := record.GetSequence(); sequence > 0 {
			keys = append(keys, newFollowUpKey(&record.Posting, record.Origin, sequence))
		}
	} else if record.Kind == postings.KindRecorded {
		if write := record.Posting; write.UnwrapRecorded() == nil && write.Kind == postings.KindRefund {
			keys = append(keys, newFollowUpKey(&write, record.Origin, write.GetSequence()))
		}
	}
	if record.Kind == postings.KindExpiry && x.restores.replay != nil {
		keys = append(keys, newExpiryKey(&record.Posting, record.Origin))
	}
	return keys
}

// findRecord reads into record the posting that is indexed under key and satisfies matches.
func (x *LookupIndex) findRecord(key historyKey, record *postings.Record, matches func() bool) (postings.Link, error) {
	if err := x.findCandidates(key); err != nil {
		return 0, err
	}
	for _, candidate := range x.candidates {
		if err := x.readCandidate(candidate, record); err != nil {
			return 0, err
		}
		if err := record.UnwrapRecorded(); err != nil {
			return 0, err
		}
		if matches() {
			return postings.Link(candidate), nil
		}
	}
	return 0, nil
}

// FindPayment reads into record the outcome of the payment that origin decided under the given name on an account.
// An empty name finds the account's opening.
func (x *LookupIndex) FindPayment(accountID []byte, origin int, paymentName []byte, record *postings.Record) (bool, error) {
	name := postings.NewName(paymentName)
	return x.findNamedPayment(accountID, origin, &name, record)
}

func (x *LookupIndex) findNamedPayment(accountID []byte, origin int, name *postings.Name, record *postings.Record) (bool, error) {
	key := newPaymentKey(hashID(accountID), origin, name)
	matches := func() bool {
		recordAccountID := record.AccountID
		if !record.IsRefused() {
			recordAccountID = x.accounts.GetAccountID(record.Account)
		}
		return record.IsRequested() && record.Origin == origin &&
			record.PaymentName.IsEqual(name) && string(recordAccountID) == string(accountID)
	}
	found, err := x.findRecord(key, record, matches)
	// A hold that a replay has reopened has a later part, whatever the role of its first. So may a tombstone.
	if found != 0 && (record.Role != 0 || (record.Kind == postings.KindHold && len(x.candidates) > 1)) {
		err = x.mergeParts(key, record, matches)
	}
	return found != 0 && err == nil, err
}

// ListPostings returns the postings of an account with ordinals from first, at most limit of them and oldest first.
func (x *LookupIndex) ListPostings(key postings.AccountKey, first uint64, limit int) ([]postings.Record, error) {
	last := min(first+uint64(limit)-1, x.accounts.GetPostingCount(key))
	if first > last {
		return nil, nil
	}
	records := make([]postings.Record, last-first+1)
	if err := x.visitPostings(key, first, last, func(ordinal uint64, record *postings.Record) { records[ordinal-first] = *record }); err != nil {
		return nil, err
	}
	return records, nil
}

// visitPostings calls visit with the postings of an account from the ordinal last down to first, which is at least 1.
func (x *LookupIndex) visitPostings(key postings.AccountKey, first, last uint64, visit func(ordinal uint64, record *postings.Record)) error {
	if last < first {
		return nil
	}
	ordinal := last
	next, missErr := x.findLink(key, ordinal)
	for ; next == 0 && missErr == nil; next, missErr = x.findLink(key, ordinal) {
		if ordinal%anchorInterval == 0 {
			return fmt.Errorf("index lacks posting %d of account %d: %w", ordinal, key, storage.ErrCorrupt)
		}
		ordinal = min(ordinal/subtotalInterval*subtotalInterval+subtotalInterval, x.accounts.GetPostingCount(key))
	}
	// After a miss the walk continues at the next subtotal, so that the other postings are fetched at the same time.
	for record := new(postings.Record); ordinal >= first && archive.IgnoreMiss(missErr) == nil; ordinal-- {
		var err error
		if next == 0 {
			next, err = x.findLink(key, ordinal)
		}
		if next != 0 {
			record.Arrival, err = x.history.readArrival(next)
			if next = record.Previous; err == nil && ordinal <= last {
				err = x.history.readPosting(record)
			}
		}
		if err != nil {
			missErr = archive.SelectError(missErr, err)
		} else if missErr == nil && ordinal <= last {
			visit(ordinal, record)
		}
	}
	return missErr
}

// findLink returns the link of an account's posting, or 0 unless that is the newest, an anchor or has an archived subtotal.
func (x *LookupIndex) findLink(key postings.AccountKey, ordinal uint64) (postings.Link, error) {
	if ordinal == x.accounts.GetPostingCount(key) {
		return x.accounts.getRow(key).getNewest(), nil
	}
	if ordinal%subtotalInterval != 0 {
		return 0, nil
	}
	if found, err := x.findArchivedSubtotal(key, ordinal); found.link != 0 || err != nil || ordinal%anchorInterval != 0 {
		return found.link, err
	}
	var record postings.Record
	return x.findRecord(newAnchorKey(key, ordinal), &record, func() bool { return record.Account == key })
}

func (s *Store) countFileReads() (count int) {
	for index := range s.countLogs() {
		count += s.getLog(index).file.CountFileReads()
	}
	return count
}
