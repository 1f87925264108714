package rebuild

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

var errGapTooShort = errors.New("the lost records are shorter than their summaries")

// keptRecord is a record of a gap that its net change carries verbatim. It keeps its running hash, which the audit's digest
// covers. It also keeps containing offset, which net changes compare with record boundaries.
type keptRecord struct {
	offset uint64
	record []byte
}

// replacementLayout puts postings and padding into the spaces between the kept records of a gap.
type replacementLayout struct {
	stream.Backlog
	pending []postings.Posting
	// isDense allows records that declare their running hash. They have no checksum, but they need no spare bytes, and a
	// kept record can start early, which moves the rest of a space to the next one.
	isDense bool
	// unopened holds the accounts whose openings are among the remaining kept records.
	unopened OpeningTable
}

func (f *replacementLayout) buildRecords(kept []keptRecord, end stream.Cursor) ([]byte, error) {
	f.unopened = OpeningTable{}
	for _, next := range kept {
		if err := f.unopened.AddRecords(next.record); err != nil {
			return nil, err
		}
	}
	isValid := true
	for _, next := range kept {
		payload, _ := stream.SplitRecord(next.record)
		start := stream.Cursor{Offset: next.offset, Hash: stream.GetPreviousHash(payload, stream.GetHash(next.record))}
		maxLead := 0
		if f.isDense {
			maxLead = len(next.record) - 1
		}
		if f.fillSpace(start, maxLead); f.GetEnd() == start {
			f.Append(payload)
		} else {
			isValid = isValid && f.isDense && f.getFreeSize(start) <= maxLead
			f.appendWithHash(slices.Clone(payload), stream.GetHash(next.record))
		}
		if posting := new(postings.Posting); posting.Decode(payload) == nil && posting.Kind == postings.KindOpening {
			delete(f.unopened, posting.Account)
		}
	}
	f.fillSpace(end, 0)
	if !isValid || f.GetEnd() != end || slices.ContainsFunc(f.pending, hasEffect) {
		return nil, fmt.Errorf("from offset %d to %d, %w", f.Start.Offset, end.Offset, errGapTooShort)
	}
	return f.Records, nil
}

// hasEffect is false for the summary that only marks a gap. That one comes last, and may be left out: a gap that is too short
// for it holds no payment.
func hasEffect(posting postings.Posting) bool { return posting.Amount != 0 || len(posting.Detail) > 0 }

func (f *replacementLayout) getFreeSize(end stream.Cursor) int {
	return int(int64(end.Offset - f.GetEnd().Offset))
}

// appendWithHash appends a record that declares hash. It modifies payload.
func (f *replacementLayout) appendWithHash(payload []byte, hash uint32) {
	payload[0] |= postings.DeclaredHashBit
	f.Append(payload)
	binary.LittleEndian.PutUint32(f.Records[len(f.Records)-stream.HashSize:], hash)
}

// fillSpace appends as many pending postings as fit before end, and then padding up to end. If postings remain, it leaves
// up to maxLead bytes for them.
func (f *replacementLayout) fillSpace(end stream.Cursor, maxLead int) {
	var last *postings.Posting
	for f.selectNext(f.getFreeSize(end)) {
		last, f.pending = &f.pending[0], f.pending[1:]
		f.Append(last.AppendTo(nil))
	}
	spareSize := f.getFreeSize(end)
	if slices.ContainsFunc(f.pending, hasEffect) && maxLead > 0 {
		if spareSize -= maxLead; spareSize <= 0 {
			return
		}
		if last == nil {
			spareSize = max(spareSize, postings.MinDeclaredPaddingSize)
		}
	}
	if last != nil && spareSize < postings.MinPaddingSize {
		// The last posting takes the rest as its name, which a summary or a grant does not use.
		f.Records = f.Records[:len(f.Records)-getRecordSize(last)]
		last.PaymentName = postings.Name{Text: make([]byte, spareSize)}
		namePosition := postings.HeaderSize + 1
		if last.Kind > postings.KindEscape {
			namePosition++
		}
		f.appendReaching(last.AppendTo(nil), namePosition, spareSize, end.Hash)
		return
	}
	for spareSize >= postings.MinDeclaredPaddingSize {
		size := spareSize
		if size > postings.MaxShortRecordSize {
			size = min(postings.MaxShortRecordSize, size-postings.MinPaddingSize)
		}
		f.appendReaching(make([]byte, size-postings.ShortRecordOverhead), postings.HeaderSize, size-postings.MinDeclaredPaddingSize, end.Hash)
		spareSize -= size
	}
}

func getRecordSize(posting *postings.Posting) int {
	return len(stream.Cursor{}.AppendRecord(nil, posting.AppendTo(nil)))
}

// denseChoiceCount is the number of pending postings among which a dense layout takes the largest.
const denseChoiceCount = 16

// selectNext moves the next posting for freeSize bytes to the front of pending, and reports whether there is one. The postings
// of one account keep their order.
func (f *replacementLayout) selectNext(freeSize int) bool {
	choices, best := f.pending[:min(len(f.pending), 1)], -1
	if f.isDense {
		choices = f.pending[:min(len(f.pending), denseChoiceCount)]
	}
	for index := range choices {
		mayBeNext := index == 0 || (choices[index-1].Account != choices[index].Account && hasEffect(choices[index]))
		if mayBeNext && f.canAppend(&choices[index], freeSize) && (best < 0 || getRecordSize(&choices[index]) > getRecordSize(&choices[best])) {
			best = index
		}
	}
	for index := best; index > 0; index-- {
		choices[index-1], choices[index] = choices[index], choices[index-1]
	}
	return best >= 0
}

// canAppend reports whether posting fits into freeSize bytes, so that the rest can be filled.
func (f *replacementLayout) canAppend(posting *postings.Posting, freeSize int) bool {
	_, isUnopened := f.unopened[posting.Account]
	spareSize := freeSize - getRecordSize(posting)
	// A longer name must not lengthen the length field.
	canUseSpareBytes := (spareSize >= stream.HashSize || (f.isDense && spareSize >= 0)) &&
		(freeSize <= postings.MaxShortRecordSize || getRecordSize(posting) > postings.MaxShortRecordSize)
	return !isUnopened && (spareSize >= postings.MinPaddingSize || canUseSpareBytes)
}

// appendReaching appends a record that ends with hash. payload has spareSize bytes without meaning at position.
func (f *replacementLayout) appendReaching(payload []byte, position, spareSize int, hash uint32) {
	if spareSize >= stream.HashSize {
		stream.SolveHash(payload, position, f.GetEnd().Hash, hash)
		f.Append(payload)
	} else if f.isDense {
		f.appendWithHash(payload, hash)
	}
}
