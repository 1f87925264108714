package rebuild

import (
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// StreamTrimmer rewrites a stream to hold exactly the postings of a cut, for a cluster in which no region survives.
//
// It keeps the records before the first one that the cut does not cover, at their offsets. A shard's own timestamps
// rise, so the only covered postings after that are credits, to which nothing refers by offset.
type StreamTrimmer struct {
	Origin, RegionCount, InitialRegionCount int
	Cut                                     cut.Cut
	// End is that of the output, and initially that of the records before the first call, which Cut must cover.
	End stream.Cursor

	isPastKept bool
}

// Trim appends to output what it keeps of the next records.
func (t *StreamTrimmer) Trim(output, records []byte) ([]byte, error) {
	err := stream.VisitRecords(records, func(payload []byte) error {
		isKept := postings.GetTimestamp(payload) <= t.Cut.Vector[t.Origin]
		if postings.IsMarker(payload) {
			marker, err := postings.DecodeMarker(payload, t.RegionCount)
			if err != nil {
				return err
			}
			isKept = !t.isPastKept && t.Cut.Vector.Covers(&marker.Vector)
		}
		if t.isPastKept = t.isPastKept || !isKept; isKept {
			output = t.appendRecord(output, payload)
		}
		return nil
	})
	return output, err
}

// Finish returns the last record, which is the marker of the cut.
func (t *StreamTrimmer) Finish() []byte {
	return t.appendRecord(nil, postings.AppendMarker(nil, &t.Cut, t.Origin, t.InitialRegionCount))
}

func (t *StreamTrimmer) appendRecord(output, payload []byte) []byte {
	start := len(output)
	output = t.End.AppendRecord(output, payload)
	t.End = t.End.Advance(output[start:])
	return output
}
