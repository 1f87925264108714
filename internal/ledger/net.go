package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

// The types of a net change's records, in their order. The values are stored.
const (
	netHeader  = 1 // the start and end cursors in the origin's stream, the ID and the estimated size
	netPosting = 2 // the offset and the stream record of a posting that is not a sum
	netBlock   = 3 // additions to cells; see netRun
	netRunEnd  = 4 // no fields; the blocks since the previous one are in the order of their cells
	netTrailer = 5 // a netTotals
)

// A cell numbers one share or held amount of a shard: by owner, then by the account's counter, then by column. Column
// r is the share of region r, and column regionCount+r its held amount.
type cell = uint64

func getFirstCell(key postings.AccountKey, columnCount int) cell {
	return cell(key.GetOwner()*postings.MaxAccountsPerOwner+key.GetCounter()) * cell(columnCount)
}

func splitCell(target cell, columnCount int) (postings.AccountKey, int) {
	position := int(target / cell(columnCount))
	return postings.NewAccountKey(position/postings.MaxAccountsPerOwner, position%postings.MaxAccountsPerOwner), int(target % cell(columnCount))
}

// splitNetPosting returns the fields of a netPosting record.
func splitNetPosting(payload []byte) (offset uint64, record []byte) {
	offset, size := binary.Uvarint(payload[1:])
	return offset, payload[1+max(size, 0):]
}

// inflowKey is a currency, or accountInflow plus the key of an account that was unknown where the inflow was summed.
type inflowKey = uint64

const accountInflow inflowKey = 1 << 32

// netTotals is what a net change adds to the audit's totals, and its highest timestamp.
type netTotals struct {
	floor        cut.Timestamp
	paymentCount int64
	inflows      map[inflowKey]money.Sum
}

func (t *netTotals) appendTo(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.LittleEndian.AppendUint64(buffer, t.floor), t.paymentCount)
	for _, key := range slices.Sorted(maps.Keys(t.inflows)) {
		buffer = postings.AppendSum(binary.AppendUvarint(buffer, key), t.inflows[key])
	}
	return buffer
}

func readNetTotals(reader *codec.Reader) netTotals {
	totals := netTotals{floor: reader.ReadUint64(), paymentCount: reader.ReadVarint(), inflows: map[inflowKey]money.Sum{}}
	for reader.HasMore() {
		key := reader.ReadUvarint(accountInflow + math.MaxUint32)
		totals.inflows[key] = postings.ReadSum(reader)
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

	totals netTotals
	// postings holds the positions in Records of the stream records that are carried verbatim.
	postings []int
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
	firstCell cell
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
	case netPosting:
		if len(n.blocks) > 0 {
			return false
		}
		_, record := splitNetPosting(payload)
		if posting, postingSize := stream.SplitRecord(record); postingSize != len(record) || new(postings.Posting).Decode(posting) != nil {
			return false
		}
		n.postings = append(n.postings, start+size-stream.HashSize-len(record))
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
		n.totals, n.IsComplete = readNetTotals(&reader), true
	default:
		return false
	}
	return reader.Err() == nil
}
