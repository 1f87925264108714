package netchange

import (
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Encoder copies the sums of a Builder into a NetChange, in steps. The builder may change meanwhile.
type Encoder struct {
	NetChange
	// postings, runs and trailer are what is left to copy.
	postings [][]byte
	runs     []encodedRun
	trailer  []byte
}

// maxRecordOverhead bounds the size of a record, less its payload.
const maxRecordOverhead = binary.MaxVarintLen32 + stream.HashSize

// NewEncoder starts the encoding of an idle builder whose range is not empty.
func (b *Builder) NewEncoder(id uint64) *Encoder {
	b.sums.flushBuffer()
	totals := b.totals
	// The counts differ if the range has a summary without a digest.
	if names := totals.Names; b.source.OmitsNames || names != nil && names.PaymentCount+names.AdvanceCount != totals.PaymentCount {
		totals.Names = nil
	}
	e := &Encoder{
		NetChange: NetChange{RangeStart: b.start, RangeEnd: b.end, ID: id}, postings: b.postings, runs: slices.Clone(b.sums.runs),
		trailer: totals.appendTo([]byte{recordTrailer}),
	}
	header := binary.AppendUvarint(postings.AppendCursor(postings.AppendCursor([]byte{recordHeader}, b.start), b.end), id)
	e.EstimatedSize = binary.MaxVarintLen64
	for _, part := range slices.Concat([][]byte{header, e.trailer}, e.postings, e.runs) {
		e.EstimatedSize += uint64(len(part) + maxRecordOverhead)
	}
	e.Records = make([]byte, 0, e.EstimatedSize)
	e.Append(binary.AppendUvarint(header, e.EstimatedSize))
	return e
}

// RunStep appends about *budget bytes of records, and subtracts their size from *budget.
func (e *Encoder) RunStep(budget *int) {
	for !e.IsComplete && *budget > 0 {
		oldSize := len(e.Records)
		switch {
		case len(e.postings) > 0:
			if offset, _ := SplitPostingRecord(e.postings[0]); offset >= e.RangeStart.Offset {
				e.Append(e.postings[0])
			}
			e.postings = e.postings[1:]
		case len(e.runs) == 0:
			e.Append(e.trailer)
			e.IsComplete = true
		case len(e.runs[0]) == 0:
			e.Append([]byte{recordRunEnd})
			e.runs = e.runs[1:]
		default:
			payload, size := stream.SplitRecord(e.runs[0])
			e.Append(payload)
			e.runs[0] = e.runs[0][size:]
		}
		*budget -= len(e.Records) - oldSize
	}
}
