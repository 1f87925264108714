package ledger

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/stream"
)

// acceptBatch returns the records of batch that follow cursor. A batch that does not fit changes nothing: its
// sender resends from the cursor, and the leader that received it reports a fork.
func acceptBatch(cursor stream.Cursor, batch stream.Batch) []byte {
	records, _ := cursor.Accept(batch)
	return records
}

// receiveCredits posts the new credits in a batch from another shard of this region.
func (l *Ledger) receiveCredits(shard int, batch stream.Batch) error {
	received := &l.credits[shard].received
	records := acceptBatch(*received, batch)
	*received = received.Advance(records)
	var payloads [applyBatchSize][]byte
	for len(records) > 0 {
		count := 0
		for ; count < applyBatchSize && len(records) > 0; count++ {
			payload, size := stream.SplitRecord(records)
			if err := l.recordBatch[count].Decode(payload); err != nil {
				return err
			}
			payloads[count], records = payload, records[size:]
		}
		l.prefetchAccounts(l.recordBatch[:count])
		for index, payload := range payloads[:count] {
			l.clock = max(l.clock, l.recordBatch[index].Timestamp)
			if err := l.postEncoded(&l.recordBatch[index], payload); err != nil {
				return err
			}
		}
	}
	return nil
}

// receivePostings stages the new records in a batch of another region's stream.
func (l *Ledger) receivePostings(origin int, batch stream.Batch) error {
	log := &l.origins[origin]
	records := acceptBatch(l.GetReceiveCursor(origin), batch)
	if len(records) == 0 || origin == l.options.Region {
		return nil
	}
	file, tail := &log.historyLog, &log.streamEnd
	if log.hasCompleteNet() {
		file, tail = &log.nets.historyLog, &log.staged.tail
	} else {
		log.staged = nil
	}
	err := stream.VisitRecords(records, func(payload []byte) (err error) {
		switch {
		case len(payload) < postings.HeaderSize:
			err = codec.ErrMalformed
		case postings.IsMarker(payload):
			tail.marker, err = postings.DecodeMarker(payload, len(l.origins))
		default:
			if tail.latest = max(tail.latest, postings.GetTimestamp(payload)); postings.IsEncodedSummary(payload) {
				log.summaryTimestamp = max(log.summaryTimestamp, postings.GetTimestamp(payload))
			}
		}
		return err
	})
	if err == nil {
		file.append(records)
		tail.end = tail.end.Advance(records)
	}
	return err
}

// stagedPosting locates a remote posting that a cut covers.
type stagedPosting struct {
	timestamp cut.Timestamp
	offset    uint64
	// The record starts at Ledger.stagedChunks[chunk][start].
	chunk, start int32
}

// applyCut applies the remote postings that next newly covers, and appends next to this region's stream.
func (l *Ledger) applyCut(next *cut.Cut) error {
	if next.Number != l.cut.Number+1 {
		return nil
	}
	if err := l.applyRemotePostings(next); err != nil {
		return err
	}
	l.advanceOffsetBounds()
	l.cut, l.origins[l.options.Region].marker = *next, *next
	l.clock = max(l.clock, next.Clock) + 1
	l.expireHints()
	l.timeMarks.addMark(timeMark{l.GetArrivalCount(), l.clock})
	l.payloadBuffer = postings.AppendMarker(l.payloadBuffer[:0], next, l.options.Region, len(l.origins))
	l.appendOwnRecord(l.payloadBuffer)
	return nil
}

// applyRemotePostings applies the postings and net changes of other origins that next covers and l.cut does not.
func (l *Ledger) applyRemotePostings(next *cut.Cut) error {
	l.covered = l.covered[:0]
	var ends [config.MaxRegions]int
	var nets []*stagedNet
	for origin := range l.origins {
		log, limit := &l.origins[origin], next.Vector[origin]
		l.clock = max(l.clock, limit)
		if origin != l.options.Region && limit > l.cut.Vector[origin] {
			net, err := l.adoptNet(origin, limit)
			if err == nil {
				err = l.collectCovered(origin, limit, net)
			}
			if err != nil {
				return err
			}
			if net != nil {
				nets = append(nets, net)
			}
		}
		if log.hasCompleteNet() && next.NetEpoch != l.cut.NetEpoch {
			log.staged = nil
		}
		ends[origin] = len(l.covered)
	}
	if err := l.applyCoveredWithNets(ends[:len(l.origins)], nets); err != nil {
		return err
	}
	clear(l.stagedChunks)
	l.stagedChunks = l.stagedChunks[:0]
	return nil
}

// applyBatchSize is the number of postings that are decoded before the first of them is applied.
const applyBatchSize = PrefetchBatchSize

// applyCovered applies l.covered, in which the postings of origin end at ends[origin].
//
// It keeps each stream's order, and takes the earliest of the streams' next postings. That is a causal order: a
// posting depends on another origin's only through an opening or a grant, and everything before one of those in its
// stream has a lower timestamp.
func (l *Ledger) applyCovered(ends []int) error {
	var heads [config.MaxRegions]int
	copy(heads[1:], ends)
	for remaining := len(l.covered); remaining > 0; remaining -= applyBatchSize {
		batch := l.recordBatch[:min(remaining, applyBatchSize)]
		for index := range batch {
			earliest := -1
			for origin, end := range ends {
				if heads[origin] < end && (earliest < 0 || l.covered[heads[origin]].timestamp < l.covered[heads[earliest]].timestamp) {
					earliest = origin
				}
			}
			staged := &l.covered[heads[earliest]]
			heads[earliest]++
			if err := batch[index].DecodeStreamRecord(l.stagedChunks[staged.chunk][staged.start:]); err != nil {
				return err
			}
			batch[index].Origin, batch[index].Offset = earliest, staged.offset
		}
		if err := l.visitPrefetched(batch, l.applyRecord); err != nil {
			return err
		}
	}
	return nil
}

// stagedChunkSize is small, because a cut often needs only the start of its last chunk.
const stagedChunkSize = 8 << 10

// collectCovered adds to l.covered the postings of origin that are above the applied cut and at or below limit. They
// all precede the origin's first marker at or past limit, but may be mixed with later postings. net is the net
// change that this cut adopts, or nil.
func (l *Ledger) collectCovered(origin int, limit cut.Timestamp, net *stagedNet) error {
	log := &l.origins[origin]
	for offset := log.stagedOffset; offset < log.end.Offset; {
		if net != nil && offset == net.RangeStart.Offset {
			l.collectNetPostings(net)
			offset, log.stagedOffset = net.RangeEnd.Offset, net.RangeEnd.Offset
		}
		l.span = log.getSpan(offset)
		chunk, err := stream.ReadChunk(&l.span, offset, stagedChunkSize)
		if err != nil {
			return err
		}
		l.stagedChunks = append(l.stagedChunks, chunk)
		for start := 0; ; {
			payload, size := stream.SplitRecord(chunk[start:])
			if size == 0 {
				break
			}
			timestamp := postings.GetTimestamp(payload)
			if postings.IsMarker(payload) && timestamp >= limit {
				return nil
			}
			if !postings.IsMarker(payload) && timestamp > l.cut.Vector[origin] && timestamp <= limit {
				l.covered = append(l.covered, stagedPosting{timestamp, offset, int32(len(l.stagedChunks) - 1), int32(start)})
			}
			if timestamp <= limit && offset == log.stagedOffset {
				log.stagedOffset += uint64(size)
			}
			start, offset = start+size, offset+uint64(size)
		}
	}
	return fmt.Errorf("%w: a cut covers timestamp %d of origin %d, whose marker has not arrived", ErrInvariant, limit, origin)
}
