package ledger

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"woodhaven.example/escrowdb/internal/archive"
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

// link refers to an arrival by its index plus 1. The zero link refers to none.
type link uint64

// arrival is a record of the arrival log, which lists a shard's postings in the order that this region applied them.
// The postings of one account form a chain, newest first.
type arrival struct {
	previous link
	origin   int
	offset   uint64
}

// An arrival is previous in 40 bits, and then offset with origin in 48.
const arrivalSize = 11

func (a *arrival) encode(buffer *[arrivalSize]byte) []byte {
	position := a.offset<<ownerBits | uint64(a.origin)
	binary.LittleEndian.PutUint64(buffer[0:], uint64(a.previous))
	binary.LittleEndian.PutUint32(buffer[5:], uint32(position))
	binary.LittleEndian.PutUint16(buffer[9:], uint16(position>>32))
	return buffer[:]
}

// appendArrival encodes into the log's memory if it can. A copy right after the encoding defeats store forwarding, and so waits
// for the cache misses of all earlier stores.
func (l *Ledger) appendArrival(next *arrival) {
	if log := &l.arrivals; log.file.GetLength() == log.length {
		if buffer := log.file.TryExtend(arrivalSize); buffer != nil {
			next.encode((*[arrivalSize]byte)(buffer))
			log.length += arrivalSize
			return
		}
	}
	l.arrivals.append(next.encode(&l.arrivalBuffer))
}

// decodeArrival decodes the arrival target from the start of data.
func (l *Ledger) decodeArrival(target link, data []byte) (arrival, error) {
	location := binary.LittleEndian.Uint64(data[3:]) >> 16
	decoded := arrival{
		previous: link(binary.LittleEndian.Uint64(data) & storage.MaxIndexValue),
		origin:   int(location & (1<<ownerBits - 1)),
		offset:   location >> ownerBits,
	}
	if decoded.origin >= len(l.origins) || decoded.previous >= target {
		return arrival{}, fmt.Errorf("arrival %d is %+v: %w", target-1, decoded, storage.ErrCorrupt)
	}
	return decoded, nil
}

// Record is a posting with its position in the history.
type Record struct {
	Posting
	arrival
	// ordinal is the posting's position in its account's chain, from 1. It is set only while the posting is applied.
	ordinal uint64
	// streamHash is the running hash of the origin's stream after the posting.
	streamHash uint32
}

// GetOrigin returns the index of the region that made the posting.
func (r *Record) GetOrigin() int { return r.origin }

// GetArrivalCount returns the number of postings that the shard has applied.
func (l *Ledger) GetArrivalCount() uint64 { return l.arrivals.length / arrivalSize }

func (l *Ledger) readArrival(target link) (arrival, error) {
	data, err := l.arrivals.Read(uint64(target-1)*arrivalSize, arrivalSize)
	if err != nil {
		return arrival{}, err
	}
	return l.decodeArrival(target, data)
}

// typicalRecordSize is enough to read most postings at the first attempt.
const typicalRecordSize = 96

func (l *Ledger) readRecord(target link, record *Record) (err error) {
	if record.arrival, err = l.readArrival(target); err != nil {
		return err
	}
	return l.readPosting(record)
}

// readPosting reads the posting at record.offset in the stream of record.origin.
func (l *Ledger) readPosting(record *Record) error {
	records, err := l.readStreamRecords(record.arrival, typicalRecordSize)
	if err != nil {
		return err
	}
	return record.decodeStreamRecord(records)
}

// readStreamRecords returns the stream record of first, and those after it that fit in sizeLimit bytes.
func (l *Ledger) readStreamRecords(first arrival, sizeLimit int) ([]byte, error) {
	log, offset := &l.origins[first.origin], first.offset&^netLogFlag
	var source stream.Source = &log.nets
	if offset == first.offset {
		l.span = log.getSpan(offset)
		source = &l.span
		// The records after a backfilled range arrived before it, and may have been deleted.
		if index, isNetted := log.findRange(offset); isNetted {
			l.span.Truncate(log.ranges[index].end)
		}
	}
	if offset >= source.GetEnd().Offset {
		return nil, fmt.Errorf("origin %d has no posting at offset %d: %w", first.origin, first.offset, storage.ErrCorrupt)
	}
	return stream.ReadRecords(source, offset, sizeLimit)
}

// decodeStreamRecord decodes the first of records.
func (r *Record) decodeStreamRecord(records []byte) error {
	payload, size := stream.SplitRecord(records)
	if err := r.Decode(payload); err != nil {
		return err
	}
	r.streamHash = stream.GetHash(records[:size])
	return nil
}

// anchorInterval is the distance between the postings of an account that the index can find by ordinal.
const anchorInterval = 128

func mixHash(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd6e8feb86659fd93)
	high, low = bits.Mul64(high^0xa0761d6478bd642f, low^0xe7037ed1a0b428db)
	return high ^ low
}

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

func newPaymentKey(shortIDHash uint32, origin int, name *Name) historyKey {
	return historyKey{origin: origin, time: name.getTimeOrder(), IndexKey: storage.IndexKey{
		Hash:  mixHash(name.computeHash(), uint64(shortIDHash)<<8|uint64(origin)) &^ anchorBit,
		Order: name.packed.GetOrder(),
	}}
}

// newAnchorKey returns a key that no other posting of the account has: the multiplier is odd, so the bits above
// anchorBit differ between its anchors.
func newAnchorKey(account AccountKey, ordinal uint64) historyKey {
	const multiplier = 0x4f1bbcdcbfa5
	distinct := mixHash(uint64(account), 0) + ordinal/anchorInterval*multiplier
	return historyKey{IndexKey: storage.IndexKey{Hash: (2*distinct + 1) * anchorBit}, origin: noOrigin}
}

// indexRecord adds the keys under which record is looked up. account is nil for a refusal.
func (l *Ledger) indexRecord(record *Record, account row, self link) {
	if record.Kind != KindCredit {
		var buffer [maxKeysPerRecord]historyKey
		for _, key := range l.appendIndexKeys(buffer[:0], record, account) {
			l.index.Insert(key.IndexKey, uint64(self))
		}
	}
	if record.ordinal%anchorInterval == 0 && account != nil {
		l.index.Insert(newAnchorKey(record.Account, record.ordinal).IndexKey, uint64(self))
	}
}

const maxKeysPerRecord = 2

// appendIndexKeys appends the keys of record other than an anchor's.
func (l *Ledger) appendIndexKeys(keys []historyKey, record *Record, account row) []historyKey {
	switch {
	case record.IsRefused():
		keys = append(keys, newPaymentKey(shortenIDHash(hashAccountID(record.AccountID)), record.origin, &record.PaymentName))
		return keys
	case record.isRequested():
		keys = append(keys, newPaymentKey(account.getIDHash(), record.origin, &record.PaymentName))
	}
	if record.Kind.followsHold() || record.Kind == KindRefund {
		if sequence := record.getSequence(); sequence > 0 {
			keys = append(keys, newFollowUpKey(&record.Posting, record.origin, sequence))
		}
	} else if record.Kind == KindRecorded {
		if write := record.Posting; write.unwrapRecorded() == nil && write.Kind == KindRefund {
			keys = append(keys, newFollowUpKey(&write, record.origin, write.getSequence()))
		}
	}
	if record.Kind == KindExpiry && l.replay != nil {
		keys = append(keys, newExpiryKey(&record.Posting, record.origin))
	}
	return keys
}

// findRecord reads into record the posting that is indexed under key and satisfies matches.
func (l *Ledger) findRecord(key historyKey, record *Record, matches func() bool) (link, error) {
	if err := l.findCandidates(key); err != nil {
		return 0, err
	}
	for _, candidate := range l.candidates {
		if err := l.readCandidate(candidate, record); err != nil {
			return 0, err
		}
		if err := record.unwrapRecorded(); err != nil {
			return 0, err
		}
		if matches() {
			return link(candidate), nil
		}
	}
	return 0, nil
}

// FindPayment reads into record the outcome of the payment that origin decided under the given name on an account.
// An empty name finds the account's opening.
func (l *Ledger) FindPayment(accountID []byte, origin int, paymentName []byte, record *Record) (bool, error) {
	name := NewName(paymentName)
	return l.findNamedPayment(accountID, origin, &name, record)
}

func (l *Ledger) findNamedPayment(accountID []byte, origin int, name *Name, record *Record) (bool, error) {
	key := newPaymentKey(shortenIDHash(hashAccountID(accountID)), origin, name)
	matches := func() bool {
		recordAccountID := record.AccountID
		if !record.IsRefused() {
			recordAccountID = l.accounts.getID(l.accounts.getRow(record.Account))
		}
		return record.isRequested() && record.origin == origin &&
			record.PaymentName.isEqual(name) && string(recordAccountID) == string(accountID)
	}
	found, err := l.findRecord(key, record, matches)
	// A hold that a replay has reopened has a later part, whatever the role of its first. So may a tombstone.
	if found != 0 && (record.Role != 0 || (record.Kind == KindHold && len(l.candidates) > 1)) {
		err = l.mergeParts(key, record, matches)
	}
	return found != 0 && err == nil, err
}

// ListPostings returns the postings of an account with ordinals from first, at most limit of them and oldest first.
func (l *Ledger) ListPostings(key AccountKey, first uint64, limit int) ([]Record, error) {
	last := min(first+uint64(limit)-1, l.GetPostingCount(key))
	if first > last {
		return nil, nil
	}
	records := make([]Record, last-first+1)
	if err := l.visitPostings(key, first, last, func(ordinal uint64, record *Record) { records[ordinal-first] = *record }); err != nil {
		return nil, err
	}
	return records, nil
}

// visitPostings calls visit with the postings of an account from the ordinal last down to first, which is at least 1.
func (l *Ledger) visitPostings(key AccountKey, first, last uint64, visit func(ordinal uint64, record *Record)) error {
	if last < first {
		return nil
	}
	ordinal := last
	next, missErr := l.findLink(key, ordinal)
	for ; next == 0 && missErr == nil; next, missErr = l.findLink(key, ordinal) {
		if ordinal%anchorInterval == 0 {
			return fmt.Errorf("index lacks posting %d of account %d: %w", ordinal, key, storage.ErrCorrupt)
		}
		ordinal = min(ordinal/subtotalInterval*subtotalInterval+subtotalInterval, l.GetPostingCount(key))
	}
	// After a miss the walk continues at the next subtotal, so that the other postings are fetched at the same time.
	for record := new(Record); ordinal >= first && archive.IgnoreMiss(missErr) == nil; ordinal-- {
		var err error
		if next == 0 {
			next, err = l.findLink(key, ordinal)
		}
		if next != 0 {
			record.arrival, err = l.readArrival(next)
			if next = record.previous; err == nil && ordinal <= last {
				err = l.readPosting(record)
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
func (l *Ledger) findLink(key AccountKey, ordinal uint64) (link, error) {
	if ordinal == l.GetPostingCount(key) {
		return l.accounts.getRow(key).getNewest(), nil
	}
	if ordinal%subtotalInterval != 0 {
		return 0, nil
	}
	if found, err := l.findArchivedSubtotal(key, ordinal); found.link != 0 || err != nil || ordinal%anchorInterval != 0 {
		return found.link, err
	}
	var record Record
	return l.findRecord(newAnchorKey(key, ordinal), &record, func() bool { return record.Account == key })
}

func (l *Ledger) countFileReads() (count int) {
	for index := range l.countLogs() {
		count += l.getLog(index).file.CountFileReads()
	}
	return count
}
