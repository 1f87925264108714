package ledger

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/stream"
)

// A padding record has the kind and timestamp 0, and then bytes without meaning. All have a length field of one byte.
const (
	shortRecordOverhead = 1 + stream.HashSize
	minPaddingSize      = shortRecordOverhead + headerSize + stream.HashSize
	maxShortRecordSize  = shortRecordOverhead + 127
)

func isPadding(payload []byte) bool {
	return len(payload) >= headerSize && payload[0] == 0 && GetTimestamp(payload) == 0
}

// keptRecord is a record of a gap that its net change carries verbatim. It keeps its offset, by which net changes refer to
// it, and its running hash, which the audit's digest covers.
type keptRecord struct {
	offset uint64
	record []byte
}

// fillerLayout puts postings and padding into the spaces between the kept records of a gap.
type fillerLayout struct {
	stream.Backlog
	pending []Posting
	// unopened holds the accounts whose openings are among the remaining kept records.
	unopened OpeningTable
}

func (f *fillerLayout) buildRecords(kept []keptRecord, end stream.Cursor) ([]byte, error) {
	f.unopened = OpeningTable{}
	for _, next := range kept {
		if err := f.unopened.AddRecords(next.record); err != nil {
			return nil, err
		}
	}
	for _, next := range kept {
		payload, _ := stream.SplitRecord(next.record)
		if err := f.fillSpace(stream.Cursor{Offset: next.offset, Hash: stream.GetPreviousHash(payload, stream.GetHash(next.record))}); err != nil {
			return nil, err
		}
		f.Append(payload)
		if posting := new(Posting); posting.Decode(payload) == nil && posting.Kind == KindOpening {
			delete(f.unopened, posting.Account)
		}
	}
	if err := f.fillSpace(end); err != nil {
		return nil, err
	}
	for _, posting := range f.pending {
		// A gap that is too short for a summary without effect holds no confirmed write.
		if posting.Amount != 0 || len(posting.Detail) > 0 {
			return nil, fmt.Errorf("the lost records from offset %d to %d are shorter than their summaries", f.Start.Offset, end.Offset)
		}
	}
	return f.Records, nil
}

// fillSpace appends as many pending postings as fit before end, and reaches end exactly.
func (f *fillerLayout) fillSpace(end stream.Cursor) error {
	getFreeSize := func() int { return int(int64(end.Offset - f.GetEnd().Offset)) }
	for len(f.pending) > 0 && f.appendPosting(f.pending[0], getFreeSize(), end.Hash) {
		f.pending = f.pending[1:]
	}
	for getFreeSize() >= minPaddingSize {
		size := getFreeSize()
		if size > maxShortRecordSize {
			size = min(maxShortRecordSize, size-minPaddingSize)
		}
		payload := make([]byte, size-shortRecordOverhead)
		stream.SolveHash(payload, len(payload)-stream.HashSize, f.GetEnd().Hash, end.Hash)
		f.Append(payload)
	}
	if f.GetEnd() != end {
		return fmt.Errorf("no records lead from cursor %+v to %+v of a net change: %w", f.GetEnd(), end, codec.ErrMalformed)
	}
	return nil
}

// appendPosting reports whether posting fits into freeSize bytes. If it leaves too few for a padding record, it takes those
// as its name, which a summary or a grant does not use, and ends with endHash.
func (f *fillerLayout) appendPosting(posting Posting, freeSize int, endHash uint32) bool {
	if _, isUnopened := f.unopened[posting.Account]; isUnopened {
		return false
	}
	payload := posting.AppendTo(nil)
	if spareSize := freeSize - len(stream.Cursor{}.AppendRecord(nil, payload)); spareSize < minPaddingSize {
		if spareSize < stream.HashSize || freeSize > maxShortRecordSize {
			return false
		}
		namePosition := headerSize + 1
		if posting.Kind > kindEscape {
			namePosition++
		}
		posting.PaymentName = Name{text: make([]byte, spareSize)}
		payload = posting.AppendTo(nil)
		stream.SolveHash(payload, namePosition, f.GetEnd().Hash, endHash)
	}
	f.Append(payload)
	return true
}
