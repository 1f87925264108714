package history

import (
	"math"
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// blocksPerCut is the number of stagedBlocks in the volume that one cut should apply.
const blocksPerCut = 4

// stagedBlock describes consecutive staged records of one origin, so that a long backlog can be applied in parts without a scan
// of all of it for each.
type stagedBlock struct {
	start, end                 uint64
	minTimestamp, maxTimestamp cut.Timestamp
	hasMarker                  bool
}

// GetStagedSize returns the volume of the records of another origin from the first one that no applied cut covers.
func (s *Store) GetStagedSize(origin int) uint64 {
	return s.origins[origin].end.Offset - s.origins[origin].stagedOffset
}

// getIndexedEnd returns the offset of the first staged record of origin that no stagedBlock describes.
func (s *Store) getIndexedEnd(origin int) uint64 {
	if blocks := s.stagedBlocks[origin]; len(blocks) > 0 {
		return max(blocks[len(blocks)-1].end, s.origins[origin].stagedOffset)
	}
	return s.origins[origin].stagedOffset
}

// hasUnindexedBlock reports whether origin has staged over cutSize bytes, and a whole block of them is not described yet.
func (s *Store) hasUnindexedBlock(origin int, cutSize uint64) bool {
	log := &s.origins[origin]
	return origin != s.region && log.end.Offset > log.stagedOffset+cutSize && log.end.Offset >= s.getIndexedEnd(origin)+cutSize/blocksPerCut
}

// IndexStagedRecords describes one more block of each origin that has staged over cutSize bytes.
func (s *Store) IndexStagedRecords(cutSize uint64) error {
	for origin := range s.origins {
		log, blocks := &s.origins[origin], s.stagedBlocks[origin]
		for len(blocks) > 0 && blocks[0].end <= log.stagedOffset {
			blocks = blocks[1:]
		}
		if s.stagedBlocks[origin] = blocks; !s.hasUnindexedBlock(origin, cutSize) {
			continue
		}
		block := stagedBlock{start: s.getIndexedEnd(origin), minTimestamp: math.MaxUint64}
		records, err := stream.ReadRecords(new(log.getSpan(block.start)), block.start, int(cutSize/blocksPerCut))
		if err != nil {
			return err
		}
		for block.end = block.start + uint64(len(records)); len(records) > 0; {
			payload, size := stream.SplitRecord(records)
			timestamp := postings.GetTimestamp(payload)
			block.minTimestamp, block.maxTimestamp = min(block.minTimestamp, timestamp), max(block.maxTimestamp, timestamp)
			block.hasMarker, records = block.hasMarker || postings.IsMarker(payload), records[size:]
		}
		s.stagedBlocks[origin] = append(blocks, block)
	}
	return nil
}

// GetApplyLimit returns a timestamp of origin up to which a cut applies about cutSize bytes, or 0 if no more than that are staged.
// It does not exceed the applied cut until IndexStagedRecords has run.
func (s *Store) GetApplyLimit(origin int, cutSize uint64) cut.Timestamp {
	log, applied := &s.origins[origin], s.cut.Vector[origin]
	if origin == s.region || log.end.Offset <= log.stagedOffset+cutSize {
		return 0
	}
	limit := applied
	for _, block := range s.stagedBlocks[origin] {
		if block.start >= log.stagedOffset+cutSize && limit > applied {
			break
		}
		limit = max(limit, block.maxTimestamp)
	}
	if limit == applied && !s.hasUnindexedBlock(origin, cutSize) {
		return 0
	}
	return max(limit, 1)
}

// skipStagedBlocks returns the end of the blocks from offset on that have no marker, and no timestamp at or below limit.
func (s *Store) skipStagedBlocks(origin int, offset uint64, limit cut.Timestamp) uint64 {
	blocks := s.stagedBlocks[origin]
	blocks = blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].end > offset }):]
	for block := range slices.Values(blocks) {
		if block.start > offset || block.hasMarker || block.minTimestamp <= limit {
			break
		}
		offset = block.end
	}
	return offset
}
