// Package netchange encodes and builds net changes, which stand for a range of a stream until its history arrives.
package netchange

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

// The types of a net change's records, in their order. The values are stored.
const (
	netHeader  = 1 // the start and end cursors in the origin's stream, the ID and the estimated size
	NetPosting = 2 // the offset and the stream record of a posting that is not a sum
	netBlock   = 3 // additions to cells; see netRun
	netRunEnd  = 4 // no fields; the blocks since the previous one are in the order of their cells
	netTrailer = 5 // a NetTotals
)

// Cell numbers one share or held amount of a shard: by owner, then by the account's counter, then by column. Column
// r is the share of region r, and column regionCount+r its held amount.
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

// SplitNetPosting returns the fields of a NetPosting record.
func SplitNetPosting(payload []byte) (offset uint64, record []byte) {
	offset, size := binary.Uvarint(payload[1:])
	return offset, payload[1+max(size, 0):]
}

// InflowKey is a currency, or AccountInflow plus the key of an account that was unknown where the inflow was summed.
type InflowKey = uint64

// AccountInflow is the lowest InflowKey that names an account.
const AccountInflow InflowKey = 1 << 32

// NetTotals is what a net change adds to the audit's totals, and its highest timestamp.
type NetTotals struct {
	Floor        cut.Timestamp
	PaymentCount int64
	Inflows      map[InflowKey]money.Sum
}

func (t *NetTotals) appendTo(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.LittleEndian.AppendUint64(buffer, t.Floor), t.PaymentCount)
	for _, key := range slices.Sorted(maps.Keys(t.Inflows)) {
		buffer = postings.AppendSum(binary.AppendUvarint(buffer, key), t.Inflows[key])
	}
	return buffer
}

func readNetTotals(reader *codec.Reader) NetTotals {
	totals := NetTotals{Floor: reader.ReadUint64(), PaymentCount: reader.ReadVarint(), Inflows: map[InflowKey]money.Sum{}}
	for reader.HasMore() {
		key := reader.ReadUvarint(AccountInflow + math.MaxUint32)
		totals.Inflows[key] = postings.ReadSum(reader)
	}
	return totals
}

// Net is a net change: the effect of a range of one origin's stream on one shard, as a few runs of additions to cells.
//
// It is itself a stream of records, so it travels in batches and resumes from a cursor. The zero value is empty.
type Net struct {
	stream.Backlog
	// RangeStart and RangeEnd delimit the range of the origin's stream. They are set by the first record.
	RangeStart, RangeEnd stream.Cursor
	// ID is chosen by the sender, and EstimatedSize is a little above the size of all records. The first record sets both.
	ID, EstimatedSize uint64
	// IsComplete means that the last record has been added.
	IsComplete bool

	Totals NetTotals
	// Postings holds the positions in Records of the stream records that are carried verbatim.
	Postings []int
	blocks   []blockPosition
	// runs divides blocks into runs.
	runs []blockRange
}

type blockRange struct{ start, end int }

// countRunBlocks returns the number of blocks whose run has ended.
func (n *Net) countRunBlocks() int {
	if len(n.runs) == 0 {
		return 0
	}
	return n.runs[len(n.runs)-1].end
}

// getBlockRecords returns the records of one or more blocks of a run.
func (n *Net) getBlockRecords(blocks blockRange) netRun {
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

// Extend appends whole records. After an error the Net must not be used.
func (n *Net) Extend(records []byte) error {
	start := len(n.Records)
	n.Records = append(n.Records, records...)
	for start < len(n.Records) {
		payload, size := stream.SplitRecord(n.Records[start:])
		if len(payload) == 0 || n.IsComplete || (start == 0) != (payload[0] == netHeader) || !n.indexRecord(payload, start, size) {
			return fmt.Errorf("net change record at offset %d: %w", start, codec.ErrMalformed)
		}
		start += size
	}
	return nil
}

// indexRecord reports whether the record is well-formed, apart from the pairs of a block.
func (n *Net) indexRecord(payload []byte, start, size int) bool {
	reader := codec.NewReader(payload[1:])
	switch payload[0] {
	case netHeader:
		if n.RangeStart, n.RangeEnd = postings.ReadCursor(&reader), postings.ReadCursor(&reader); n.RangeEnd.Offset <= n.RangeStart.Offset {
			return false
		}
		n.ID, n.EstimatedSize = reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64)
		n.Records = append(make([]byte, 0, min(n.EstimatedSize, maxReservedSize)), n.Records...)
	case NetPosting:
		if len(n.blocks) > 0 {
			return false
		}
		_, record := SplitNetPosting(payload)
		if posting, postingSize := stream.SplitRecord(record); postingSize != len(record) || new(postings.Posting).Decode(posting) != nil {
			return false
		}
		n.Postings = append(n.Postings, start+size-stream.HashSize-len(record))
	case netBlock:
		n.blocks = append(n.blocks, blockPosition{reader.ReadUvarint(math.MaxUint64), start})
	case netRunEnd:
		if n.countRunBlocks() == len(n.blocks) {
			return false
		}
		n.runs = append(n.runs, blockRange{n.countRunBlocks(), len(n.blocks)})
	case netTrailer:
		if n.countRunBlocks() != len(n.blocks) {
			return false
		}
		n.Totals, n.IsComplete = readNetTotals(&reader), true
	default:
		return false
	}
	return reader.Err() == nil
}

// CountBlocks returns the number of blocks in all runs.
func (n *Net) CountBlocks() int { return len(n.blocks) }

// ReadBlocks returns a reader of the blocks from start to before end, which must be in one run.
func (n *Net) ReadBlocks(start, end int) RunReader {
	return RunReader{rest: n.getBlockRecords(blockRange{start, end})}
}

// VisitAccountBlocks calls visit with the index of each block that may have a cell of key, but skips the runs before the block first.
func (n *Net) VisitAccountBlocks(key postings.AccountKey, columnCount, first int, visit func(block int)) {
	firstCell := GetFirstCell(key, columnCount)
	for _, run := range n.runs {
		if run.end <= first {
			continue
		}
		blocks := n.blocks[run.start:run.end]
		block := max(0, sort.Search(len(blocks), func(block int) bool { return blocks[block].firstCell >= firstCell })-1)
		for ; block < len(blocks) && blocks[block].firstCell < firstCell+Cell(columnCount); block++ {
			visit(run.start + block)
		}
	}
}

// SumCells returns the sum of all runs by cell.
func (n *Net) SumCells() (map[Cell]money.Sum, error) {
	sums := map[Cell]money.Sum{}
	for _, blocks := range n.runs {
		reader := RunReader{rest: n.getBlockRecords(blocks)}
		for reader.ReadAddition() {
			sums[reader.Target] = sums[reader.Target].Add(reader.Addition)
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	return sums, nil
}
