// Package netchange encodes and builds net changes, which stand for a range of a stream until its history arrives.
package netchange

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// The types of a net change's records, in their order. The values are stored.
const (
	recordHeader  = 1 // the start and end cursors in the origin's stream, the ID and the estimated size
	RecordPosting = 2 // the offset and the stream record of a posting that is not a sum
	recordBlock   = 3 // additions to cells; see encodedRun
	recordRunEnd  = 4 // no fields; the blocks since the previous one are in the order of their cells
	recordTrailer = 5 // a Totals
)

// Cell numbers one share or held amount of a shard: by owner, then by the account's counter, then by column. Column
// r is the share of region r, and column regionCount+r its held amount. Each block states its number of columns, which is that of its
// sender's configuration.
type Cell = uint64

// GetFirstCell returns the cell in column 0 of an account.
func GetFirstCell(key postings.AccountKey, columnCount int) Cell {
	return Cell(key.GetOwner()*postings.MaxAccountsPerOwner+key.GetCounter()) * Cell(columnCount)
}

// SplitCell returns the account and the column of target.
func SplitCell(target Cell, columnCount int) (postings.AccountKey, int) {
	position := int(target / Cell(columnCount))
	return postings.NewAccountKey(position/postings.MaxAccountsPerOwner, position%postings.MaxAccountsPerOwner), int(target % Cell(columnCount))
}

// SplitPostingRecord returns the fields of a RecordPosting record.
func SplitPostingRecord(payload []byte) (offset uint64, record []byte) {
	offset, size := binary.Uvarint(payload[1:])
	return offset, payload[1+max(size, 0):]
}

// InflowKey is a currency, or AccountInflow plus the key of an account that was unknown where the inflow was summed.
type InflowKey = uint64

// AccountInflow is the lowest InflowKey that names an account.
const AccountInflow InflowKey = 1 << 32

// Totals is what a net change adds to the audit's totals, and its highest timestamp.
type Totals struct {
	Floor        cut.Timestamp
	PaymentCount int64
	Inflows      map[InflowKey]money.Sum
	// Names describes the summed writes, for a restore that has lost their records. It is nil if they include a summary without one, or if a
	// part of them was encoded below version.V5.
	Names *postings.NameDigest
}

// nameDigestKey precedes Totals.Names in the position of an InflowKey.
const nameDigestKey = AccountInflow + math.MaxUint32 + 1

// Clone returns a copy of t that shares nothing with it.
func (t *Totals) Clone() Totals {
	return Totals{Floor: t.Floor, PaymentCount: t.PaymentCount, Inflows: maps.Clone(t.Inflows), Names: t.Names.Clone()}
}

func (t *Totals) appendTo(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.LittleEndian.AppendUint64(buffer, t.Floor), t.PaymentCount)
	for _, key := range slices.Sorted(maps.Keys(t.Inflows)) {
		buffer = postings.AppendSum(binary.AppendUvarint(buffer, key), t.Inflows[key])
	}
	if t.Names != nil {
		buffer = t.Names.AppendTo(binary.AppendUvarint(buffer, nameDigestKey))
	}
	return buffer
}

func readTotals(reader *codec.Reader) Totals {
	totals := Totals{Floor: reader.ReadUint64(), PaymentCount: reader.ReadVarint(), Inflows: map[InflowKey]money.Sum{}}
	for reader.HasMore() {
		if key := reader.ReadUvarint(nameDigestKey); key == nameDigestKey {
			totals.Names = postings.ReadNameDigest(reader)
		} else {
			totals.Inflows[key] = postings.ReadSum(reader)
		}
	}
	return totals
}

// NetChange is a net change: the effect of a range of one origin's stream on one shard, as a few runs of additions to cells.
//
// It is itself a stream of records, so it travels in batches and resumes from a cursor. The zero value is empty.
type NetChange struct {
	stream.Backlog
	// RangeStart and RangeEnd delimit the range of the origin's stream. They are set by the first record.
	RangeStart, RangeEnd stream.Cursor
	// ID is chosen by the sender, and EstimatedSize is a little above the size of all records. The first record sets both.
	ID, EstimatedSize uint64
	// IsComplete means that the last record has been added.
	IsComplete bool
	// ColumnCount is that of all blocks, or 0 while there is none.
	ColumnCount int

	Totals Totals
	// Postings holds the positions in Records of the stream records that are carried verbatim.
	Postings []int
	blocks   []blockPosition
	// runs divides blocks into runs.
	runs []blockRange
}

type blockRange struct{ start, end int }

// countRunBlocks returns the number of blocks whose run has ended.
func (n *NetChange) countRunBlocks() int {
	if len(n.runs) == 0 {
		return 0
	}
	return n.runs[len(n.runs)-1].end
}

// getBlockRecords returns the records of one or more blocks of a run.
func (n *NetChange) getBlockRecords(blocks blockRange) encodedRun {
	lastStart := n.blocks[blocks.end-1].start
	return n.Records[n.blocks[blocks.start].start : lastStart+stream.GetRecordSize(n.Records[lastStart:])]
}

// maxReservedSize bounds the memory that a header reserves for the records that follow it.
const maxReservedSize = 64 << 20

type blockPosition struct {
	firstCell Cell
	// start is the position of the block's record in Records.
	start int
}

// Extend appends whole records. After an error the NetChange must not be used.
func (n *NetChange) Extend(records []byte) error {
	start := len(n.Records)
	n.Records = append(n.Records, records...)
	for start < len(n.Records) {
		payload, size := stream.SplitRecord(n.Records[start:])
		if len(payload) == 0 || n.IsComplete || (start == 0) != (payload[0] == recordHeader) || !n.indexRecord(payload, start, size) {
			return fmt.Errorf("net change record at offset %d: %w", start, codec.ErrMalformed)
		}
		start += size
	}
	return nil
}

// indexRecord reports whether the record is well-formed, apart from the pairs of a block.
func (n *NetChange) indexRecord(payload []byte, start, size int) bool {
	reader := codec.NewReader(payload[1:])
	switch payload[0] {
	case recordHeader:
		if n.RangeStart, n.RangeEnd = postings.ReadCursor(&reader), postings.ReadCursor(&reader); n.RangeEnd.Offset <= n.RangeStart.Offset {
			return false
		}
		n.ID, n.EstimatedSize = reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64)
		n.Records = append(make([]byte, 0, min(n.EstimatedSize, maxReservedSize)), n.Records...)
	case RecordPosting:
		if len(n.blocks) > 0 {
			return false
		}
		_, record := SplitPostingRecord(payload)
		if posting, postingSize := stream.SplitRecord(record); postingSize != len(record) || new(postings.Posting).Decode(posting) != nil {
			return false
		}
		n.Postings = append(n.Postings, start+size-stream.HashSize-len(record))
	case recordBlock:
		n.blocks = append(n.blocks, blockPosition{reader.ReadUvarint(math.MaxUint64), start})
		columnCount := int(reader.ReadUvarint(2 * config.MaxRegions))
		if n.ColumnCount = cmp.Or(n.ColumnCount, columnCount); columnCount == 0 || columnCount%2 != 0 || columnCount != n.ColumnCount {
			return false
		}
	case recordRunEnd:
		if n.countRunBlocks() == len(n.blocks) {
			return false
		}
		n.runs = append(n.runs, blockRange{n.countRunBlocks(), len(n.blocks)})
	case recordTrailer:
		if n.countRunBlocks() != len(n.blocks) {
			return false
		}
		n.Totals, n.IsComplete = readTotals(&reader), true
	default:
		return false
	}
	return reader.Err() == nil
}

// Run is the unread blocks of one run of a NetChange.
type Run struct {
	netChange *NetChange
	blocks    blockRange
}

// ListRuns returns the runs that have ended.
func (n *NetChange) ListRuns() []Run {
	runs := make([]Run, len(n.runs))
	for index, blocks := range n.runs {
		runs[index] = Run{n, blocks}
	}
	return runs
}

// CountBlocks returns the number of unread blocks. The other methods need at least one.
func (r *Run) CountBlocks() int { return r.blocks.end - r.blocks.start }

// TakeBlock removes the first block, and returns its reader.
func (r *Run) TakeBlock() RunReader {
	r.blocks.start++
	return RunReader{unread: r.netChange.getBlockRecords(blockRange{r.blocks.start - 1, r.blocks.start})}
}

// FindCells returns a reader of the blocks that may have a cell from start to before end.
func (r *Run) FindCells(start, end Cell) RunReader {
	blocks := r.netChange.blocks[r.blocks.start:r.blocks.end]
	last := sort.Search(len(blocks), func(index int) bool { return blocks[index].firstCell >= start })
	first := max(0, last-1)
	for last < len(blocks) && blocks[last].firstCell < end {
		last++
	}
	if first == last {
		return RunReader{}
	}
	return RunReader{unread: r.netChange.getBlockRecords(blockRange{r.blocks.start + first, r.blocks.start + last})}
}

// SumCells returns the sum of all runs by cell, for rows of columnCount columns.
func (n *NetChange) SumCells(columnCount int) (map[Cell]money.Sum, error) {
	sums := map[Cell]money.Sum{}
	for _, blocks := range n.runs {
		reader := RunReader{unread: n.getBlockRecords(blocks)}
		if err := reader.visitAdditions(columnCount, func(target Cell, addition money.Sum) { sums[target] = sums[target].Add(addition) }); err != nil {
			return nil, err
		}
	}
	return sums, nil
}
