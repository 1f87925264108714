package netchange

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Builder sums a range of one origin's stream. Both ends of the range can move forward, in steps between which the
// ledger may change. It is volatile state, and its memory is proportional to the changed cells.
type Builder struct {
	source *Source
	origin int
	// start and end delimit the range as it will be once scans is empty.
	start, end stream.Cursor
	scans      []Scan

	sums runSums
	// copiedRun holds the blocks of a stored net change until their run ends.
	copiedRun encodedRun
	// postings holds the payloads of the RecordPosting records in stream order. Some may precede start.
	postings [][]byte
	// verbatimSize is about the encoded size of postings.
	verbatimSize int
	totals       Totals
	// isForeignOpening has, in a shard that has been split, the scanned openings that the account table lacked.
	isForeignOpening map[postings.AccountKey]bool
}

// Scan is a pending pass over stream records, or over the records of a net change.
type Scan struct {
	Source      stream.Source
	Offset, End uint64
	IsNetChange bool
	// Sign is 1 to add and -1 to subtract.
	Sign int64
	// Extends means that the scan moves the end of the range, from the offset ExtendsFrom.
	Extends     bool
	ExtendsFrom uint64
}

// NewBuilder returns a builder of the empty range at offset, which the stored records must reach. It sorts bufferLength
// additions at a time.
func (s *Source) NewBuilder(origin int, offset uint64, bufferLength int) (*Builder, error) {
	start, err := s.streams.ReadCursor(origin, offset)
	return &Builder{
		source: s, origin: origin, start: start, end: start, totals: Totals{Inflows: map[InflowKey]money.Sum{}, Names: new(postings.NameDigest)},
		sums: runSums{columnCount: uint64(2 * s.regionCount), buffer: make([]CellAddition, 0, bufferLength)},
	}, err
}

// NewBuilderFrom returns a builder of the range of a complete net change, whose start GetSpan must reach. It returns
// stream.ErrFork if that start is not a cursor of this shard's stream. The net change must have been built by Extend.
func (s *Source) NewBuilderFrom(origin int, netChange *NetChange, bufferLength int) (*Builder, error) {
	builder, err := s.NewBuilder(origin, netChange.RangeStart.Offset, bufferLength)
	if err == nil && builder.start != netChange.RangeStart {
		err = stream.ErrFork
	}
	if builder.end = netChange.RangeEnd; netChange.ColumnCount != 0 && netChange.ColumnCount != 2*s.regionCount {
		builder.scans = []Scan{{Source: netChange, End: netChange.GetEnd().Offset, IsNetChange: true, Sign: 1, Extends: true}}
		return builder, err
	}
	builder.totals = netChange.Totals.Clone()
	for _, blocks := range netChange.runs {
		builder.sums.runs = append(builder.sums.runs, netChange.getBlockRecords(blocks))
	}
	if count := len(netChange.Postings); count > 0 {
		end := netChange.Postings[count-1] + stream.GetRecordSize(netChange.Records[netChange.Postings[count-1]:]) + stream.HashSize
		builder.scans = []Scan{{Source: netChange, End: uint64(end), IsNetChange: true, Sign: 1, Extends: true}}
	}
	return builder, err
}

// Clone returns an independent builder in the same state. It shares the runs, so it is cheap.
func (b *Builder) Clone() *Builder {
	clone := *b
	clone.scans, clone.postings, clone.totals = slices.Clone(b.scans), slices.Clip(b.postings), b.totals.Clone()
	clone.isForeignOpening = maps.Clone(b.isForeignOpening)
	clone.sums.buffer = append(make([]CellAddition, 0, cap(b.sums.buffer)), b.sums.buffer...)
	clone.sums.runs, clone.sums.merge, clone.copiedRun = slices.Clone(b.sums.runs), nil, slices.Clip(b.copiedRun)
	return &clone
}

// GrowBuffer makes the builder sort at least bufferLength additions at a time, which takes longer steps and fewer merges.
func (b *Builder) GrowBuffer(bufferLength int) {
	if cap(b.sums.buffer) < bufferLength {
		b.sums.buffer = append(make([]CellAddition, 0, bufferLength), b.sums.buffer...)
	}
}

// GetRange returns the offsets that delimit the range.
func (b *Builder) GetRange() (start, end uint64) { return b.start.Offset, b.end.Offset }

// CountVerbatimPostings returns the number of postings in the range that are no sums, such as openings.
func (b *Builder) CountVerbatimPostings() int { return len(b.postings) }

// IsOversized reports whether the verbatim postings leave the sums less than an eighth of maxReservedSize. Above that size, a receiver
// copies the whole net change on its event loop, each time that its buffer grows.
func (b *Builder) IsOversized() bool { return b.verbatimSize > maxReservedSize-maxReservedSize/8 }

func (b *Builder) addVerbatimPosting(payload []byte) {
	b.postings, b.verbatimSize = append(b.postings, payload), b.verbatimSize+len(payload)+stream.HashSize
}

// IsIdle reports whether the sums are those of the range.
func (b *Builder) IsIdle() bool { return len(b.scans) == 0 }

// MoveEnd extends the range to offset, which GetSpan must reach.
func (b *Builder) MoveEnd(offset uint64) error { return b.moveCursor(&b.end, offset, 1) }

// MoveStart removes the records before offset, which GetSpan must reach, from the range.
func (b *Builder) MoveStart(offset uint64) error { return b.moveCursor(&b.start, offset, -1) }

func (b *Builder) moveCursor(cursor *stream.Cursor, offset uint64, sign int64) error {
	if offset == cursor.Offset {
		return nil // An idle range must not read at each tick: its start may be archived.
	}
	if b.source.streams.HasInheritedGap(b.origin, cursor.Offset, offset) {
		return ErrOwnershipUnknown
	}
	moved, err := b.source.streams.ReadCursor(b.origin, offset)
	if err == nil {
		b.scans = b.source.streams.AppendScans(b.scans, b.origin, cursor.Offset, offset, sign)
		*cursor = moved
	}
	return err
}

const (
	// ScanChunkSize is the number of bytes that a pass over a stream reads at a time.
	ScanChunkSize = 64 << 10
	// subtractionByteCost is the cost of subtracting a byte of a net change, in bytes of postings. Adding one only copies it.
	subtractionByteCost = 8
)

// RunStep sums about *budget bytes of postings, and subtracts them from *budget.
func (b *Builder) RunStep(budget *int) error {
	for len(b.scans) > 0 && *budget > 0 {
		if len(b.sums.runs) >= maxRunCount {
			b.sums.continueMerge(budget)
			continue
		}
		current := &b.scans[0]
		if current.Offset == current.End {
			b.scans = b.scans[1:]
			continue
		}
		records, err := stream.ReadRecords(current.Source, current.Offset, int(min(ScanChunkSize, current.End-current.Offset)))
		for err == nil && len(records) > 0 && *budget > 0 && len(b.sums.runs) < maxRunCount {
			payload, size := stream.SplitRecord(records)
			switch {
			case len(payload) == 0 || uint64(size) > current.End-current.Offset:
				err = codec.ErrMalformed
			case current.IsNetChange && current.Sign > 0:
				err, *budget = b.addNetChangeRecord(current, payload, records[:size]), *budget-size
			case current.IsNetChange:
				err, *budget = b.addNetChangeRecord(current, payload, records[:size]), *budget-subtractionByteCost*size
			default:
				err, *budget = b.addStreamRecord(current, payload, records[:size]), *budget-size
			}
			if errors.Is(err, ErrOwnershipUnknown) {
				return err // The next step repeats the record.
			}
			records, current.Offset = records[size:], current.Offset+uint64(size)
		}
		if err != nil {
			return fmt.Errorf("sum the stream of origin %d before offset %d: %w", b.origin, current.Offset, err)
		}
	}
	return nil
}

// MergeRuns makes the net change smaller at a cost of at most *budget bytes of postings, and subtracts that cost.
func (b *Builder) MergeRuns(budget *int) {
	for isDue := true; isDue && *budget > 0; {
		isDue = b.sums.continueMerge(budget)
	}
}

func (b *Builder) addStreamRecord(current *Scan, payload, record []byte) error {
	if postings.IsMarker(payload) || postings.IsPadding(payload) {
		return nil
	}
	var posting postings.Posting
	if err := posting.Decode(payload); err != nil {
		return err
	}
	isForeign, err := b.isForeign(&posting)
	if err != nil {
		return err
	}
	b.totals.Floor = max(b.totals.Floor, posting.Timestamp)
	if b.totals.Names != nil && !isForeign {
		b.totals.Names.AddPosting(&posting, current.Sign)
	}
	switch {
	case posting.IsRefused(), isForeign && posting.IsSummable():
	case posting.IsSummable():
		b.addPosting(&posting, current.Sign)
	case current.Extends:
		b.addVerbatimPosting(append(binary.AppendUvarint([]byte{RecordPosting}, current.Offset), record...))
	}
	return nil
}

func (b *Builder) addPosting(posting *postings.Posting, sign int64) {
	posting.VisitChanges(b.origin, func(region int, share, held int64) {
		b.addToCell(posting.Account, region, money.NewSum(sign*share))
		if held != 0 {
			b.addToCell(posting.Account, b.source.regionCount+region, money.NewSum(sign*held))
		}
	})
	if posting.IsPayment() {
		b.totals.PaymentCount += sign
	} else if posting.IsSummary() {
		b.totals.PaymentCount += postings.AddSummaryTotals(b.totals.Inflows, posting, sign)
	}
	if posting.IsExternal() {
		key := AccountInflow + InflowKey(posting.Account)
		if b.source.accounts.HasAccount(posting.Account) {
			key = InflowKey(b.source.accounts.GetCurrency(posting.Account))
		}
		b.totals.Inflows[key] = b.totals.Inflows[key].AddAmount(sign * posting.GetBalanceChange())
	}
}

func (b *Builder) addNetChangeRecord(current *Scan, payload, record []byte) error {
	applySign := func(sum money.Sum) money.Sum {
		if current.Sign < 0 {
			return postings.NegateSum(sum)
		}
		return sum
	}
	switch payload[0] {
	case RecordPosting:
		if offset, _ := SplitPostingRecord(payload); current.Extends && offset >= current.ExtendsFrom {
			b.addVerbatimPosting(slices.Clone(payload))
		}
	case recordRunEnd:
		if len(b.copiedRun) > 0 {
			b.sums.runs, b.copiedRun = append(b.sums.runs, b.copiedRun), nil
		}
	case recordBlock:
		if _, size := binary.Uvarint(payload[1:]); current.Sign > 0 && uint64(payload[1+size]) == b.sums.columnCount {
			b.copiedRun = append(b.copiedRun, record...)
			return nil
		}
		reader := RunReader{unread: record}
		return reader.visitAdditions(int(b.sums.columnCount), func(target Cell, addition money.Sum) { b.sums.addToCell(target, applySign(addition)) })
	case recordTrailer:
		reader := codec.NewReader(payload[1:])
		totals := readTotals(&reader)
		b.totals.Floor = max(b.totals.Floor, totals.Floor)
		b.totals.PaymentCount += current.Sign * totals.PaymentCount
		for key, inflow := range totals.Inflows {
			b.totals.Inflows[key] = b.totals.Inflows[key].Add(applySign(inflow))
		}
		if totals.Names == nil {
			b.totals.Names = nil
		} else if b.totals.Names != nil {
			b.totals.Names.AddDigest(totals.Names, current.Sign)
		}
	}
	return nil
}

func (b *Builder) addToCell(key postings.AccountKey, column int, addition money.Sum) {
	b.sums.addToCell(GetFirstCell(key, 2*b.source.regionCount)+Cell(column), addition)
}
