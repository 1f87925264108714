package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

// NetBuilder sums a range of one origin's stream. Both ends of the range can move forward, in steps between which the
// ledger may change. It is a leader's volatile state, and its memory is proportional to the accounts, not to the range.
type NetBuilder struct {
	ledger *Ledger
	origin int
	// start and end delimit the range as it will be once scans is empty.
	start, end stream.Cursor
	scans      []scan

	// pages is indexed by owner, then by the accounts' counter divided by accountsPerPage.
	pages [config.MaxRegions][]*netPage
	// postings holds the payloads of the netPosting records in stream order. Some may precede start.
	postings [][]byte
	totals   netTotals
}

// scan is a pending pass over stream records, or over the records of a net change.
type scan struct {
	source      stream.Source
	offset, end uint64
	isNet       bool
	// sign is 1 to add and -1 to subtract.
	sign int64
	// extends means that the scan moves the end of the range, from the offset extendsFrom.
	extends     bool
	extendsFrom uint64
}

const accountsPerPage = 1 << 12

// netPage holds the additions to consecutive accounts. Nearly all are to the origin's own share.
type netPage struct {
	ownShares [accountsPerPage]int64
	// others holds the remaining cells, and whatever would overflow ownShares.
	others map[cell]money.Sum
}

// NewNetBuilder returns a builder of the empty range at offset. GetSpan must reach offset.
func (l *Ledger) NewNetBuilder(origin int, offset uint64) (*NetBuilder, error) {
	start, err := l.ReadCursor(origin, offset)
	return &NetBuilder{ledger: l, origin: origin, start: start, end: start, totals: netTotals{inflows: map[inflowKey]money.Sum{}}}, err
}

// NewNetBuilderFrom returns a builder of the range of a complete net change, whose start GetSpan must reach. It returns
// stream.ErrFork if that start is not a cursor of this shard's stream.
func (l *Ledger) NewNetBuilderFrom(origin int, net *Net) (*NetBuilder, error) {
	builder, err := l.NewNetBuilder(origin, net.RangeStart.Offset)
	if err == nil && builder.start != net.RangeStart {
		err = stream.ErrFork
	}
	builder.end = net.RangeEnd
	builder.scans = []scan{{source: net, end: net.GetEnd().Offset, isNet: true, sign: 1, extends: true}}
	return builder, err
}

// ReadCursor returns the cursor of the stream of origin at offset, which GetSpan must reach.
func (l *Ledger) ReadCursor(origin int, offset uint64) (stream.Cursor, error) {
	span := l.GetSpan(origin, offset)
	return stream.ReadCursor(&span, offset)
}

// GetNetLimit returns the offset up to which a net change of origin may reach. For another origin that excludes the
// staged postings, because the receiver must be able to stop at the timestamp that this region's cuts depend on.
func (l *Ledger) GetNetLimit(origin int) uint64 {
	if origin == l.options.Region {
		return l.origins[origin].end.Offset
	}
	return l.origins[origin].stagedOffset
}

// GetRange returns the offsets that delimit the range.
func (b *NetBuilder) GetRange() (start, end uint64) { return b.start.Offset, b.end.Offset }

// CountVerbatimPostings returns the number of postings in the range that are no sums, such as openings.
func (b *NetBuilder) CountVerbatimPostings() int { return len(b.postings) }

// IsIdle reports whether the sums are those of the range.
func (b *NetBuilder) IsIdle() bool { return len(b.scans) == 0 }

// MoveEnd extends the range to offset, which GetSpan must reach.
func (b *NetBuilder) MoveEnd(offset uint64) (err error) {
	b.planScans(b.end.Offset, offset, 1)
	b.end, err = b.ledger.ReadCursor(b.origin, offset)
	return err
}

// MoveStart removes the records before offset, which GetSpan must reach, from the range.
func (b *NetBuilder) MoveStart(offset uint64) (err error) {
	b.planScans(b.start.Offset, offset, -1)
	b.start, err = b.ledger.ReadCursor(b.origin, offset)
	return err
}

// planScans covers the records from start to end. Where history is missing it takes the stored net change, less the
// backfilled records that precede start.
func (b *NetBuilder) planScans(start, end uint64, sign int64) {
	log := &b.ledger.origins[b.origin]
	for start < end {
		span := log.getSpan(start)
		next := scan{source: &span, offset: start, end: end, sign: sign, extends: sign > 0, extendsFrom: start}
		if end <= span.end.Offset {
			b.scans = append(b.scans, next)
			return
		}
		index, _ := log.findRange(span.end.Offset)
		netted := &log.ranges[index]
		if next.end = netted.start.Offset; start > next.end {
			next = scan{source: &span, offset: netted.start.Offset, end: start, sign: -sign}
		}
		b.scans = append(b.scans, next, scan{
			source: &log.nets, offset: netted.netOffset, end: netted.netOffset + netted.netSize, isNet: true,
			sign: sign, extends: sign > 0, extendsFrom: start,
		})
		start = netted.end.Offset
	}
}

const (
	scanChunkSize = 64 << 10
	// netByteCost is the cost of summing a byte of a net change, in bytes of postings.
	netByteCost = 4
)

// RunStep sums about *budget bytes of postings, and subtracts them from *budget.
func (b *NetBuilder) RunStep(budget *int) error {
	for len(b.scans) > 0 && *budget > 0 {
		current := &b.scans[0]
		if current.offset == current.end {
			b.scans = b.scans[1:]
			continue
		}
		records, err := stream.ReadRecords(current.source, current.offset, int(min(scanChunkSize, current.end-current.offset)))
		for err == nil && len(records) > 0 && *budget > 0 {
			payload, size := stream.SplitRecord(records)
			switch {
			case len(payload) == 0 || uint64(size) > current.end-current.offset:
				err = codec.ErrMalformed
			case current.isNet:
				err, *budget = b.addNetRecord(current, payload), *budget-netByteCost*size
			default:
				err, *budget = b.addStreamRecord(current, payload, records[:size]), *budget-size
			}
			records, current.offset = records[size:], current.offset+uint64(size)
		}
		if err != nil {
			return fmt.Errorf("sum the stream of origin %d before offset %d: %w", b.origin, current.offset, err)
		}
	}
	return nil
}

func (b *NetBuilder) addStreamRecord(current *scan, payload, record []byte) error {
	if isMarker(payload) {
		return nil
	}
	var posting Posting
	if err := posting.Decode(payload); err != nil {
		return err
	}
	b.totals.floor = max(b.totals.floor, posting.Timestamp)
	switch {
	case posting.IsRefused():
	case posting.isSummable():
		b.addPosting(&posting, current.sign)
	case current.extends:
		b.postings = append(b.postings, append(binary.AppendUvarint([]byte{netPosting}, current.offset), record...))
	}
	return nil
}

func (b *NetBuilder) addPosting(posting *Posting, sign int64) {
	posting.visitChanges(b.origin, func(region int, share, held int64) {
		b.addToCell(posting.Account, region, money.NewSum(sign*share))
		if held != 0 {
			b.addToCell(posting.Account, len(b.ledger.origins)+region, money.NewSum(sign*held))
		}
	})
	if posting.isPayment() {
		b.totals.paymentCount += sign
	}
	if posting.isExternal() {
		key := accountInflow + inflowKey(posting.Account)
		if b.ledger.HasAccount(posting.Account) {
			key = inflowKey(b.ledger.GetCurrency(posting.Account))
		}
		b.totals.inflows[key] = b.totals.inflows[key].AddAmount(sign * posting.GetBalanceChange())
	}
}

func (b *NetBuilder) addNetRecord(current *scan, payload []byte) error {
	applySign := func(sum money.Sum) money.Sum {
		if current.sign < 0 {
			return money.Sum{High: ^sum.High, Low: ^sum.Low}.AddAmount(1)
		}
		return sum
	}
	switch payload[0] {
	case netPosting:
		if offset, _ := splitNetPosting(payload); current.extends && offset >= current.extendsFrom {
			b.postings = append(b.postings, slices.Clone(payload))
		}
	case netBlock:
		return visitBlock(payload, func(target cell, addition money.Sum) {
			key, column := splitCell(target, b.ledger.countColumns())
			b.addToCell(key, column, applySign(addition))
		})
	case netTrailer:
		reader := codec.NewReader(payload[1:])
		totals := readNetTotals(&reader)
		b.totals.floor = max(b.totals.floor, totals.floor)
		b.totals.paymentCount += current.sign * totals.paymentCount
		for key, inflow := range totals.inflows {
			b.totals.inflows[key] = b.totals.inflows[key].Add(applySign(inflow))
		}
	}
	return nil
}

func (l *Ledger) countColumns() int { return 2 * len(l.origins) }

func (b *NetBuilder) addToCell(key AccountKey, column int, addition money.Sum) {
	pages, index := &b.pages[key.GetOwner()], key.getCounter()/accountsPerPage
	for index >= len(*pages) {
		*pages = append(*pages, nil)
	}
	page := (*pages)[index]
	if page == nil {
		page = &netPage{others: map[cell]money.Sum{}}
		(*pages)[index] = page
	}
	if column == b.origin {
		share := &page.ownShares[key.getCounter()%accountsPerPage]
		if sum := addition.AddAmount(*share); sum.FitsInt64() {
			*share = int64(sum.Low)
			return
		}
	}
	target := getFirstCell(key, b.ledger.countColumns()) + cell(column)
	page.others[target] = page.others[target].Add(addition)
}

// NetEncoder encodes the sums of an idle NetBuilder, whose range must not move until the Net is complete.
type NetEncoder struct {
	Net
	builder *NetBuilder
	// postingIndex, owner and pageIndex name what to encode next.
	postingIndex, owner, pageIndex int

	block      []byte
	blockCount int
	lastCell   cell
}

const (
	// additionsPerBlock bounds the work of folding one account.
	additionsPerBlock = 64
	// pageCost is the cost of visiting the accounts of a page, in bytes of postings.
	pageCost = accountsPerPage
)

// NewEncoder starts the encoding of a range that is not empty.
func (b *NetBuilder) NewEncoder() *NetEncoder {
	encoder := &NetEncoder{builder: b, Net: Net{RangeStart: b.start, RangeEnd: b.end}}
	encoder.Append(appendCursor(appendCursor([]byte{netHeader}, b.start), b.end))
	return encoder
}

// RunStep appends records at a cost of about *budget bytes of postings, and subtracts that from *budget.
func (e *NetEncoder) RunStep(budget *int) {
	for builder := e.builder; !e.IsComplete && *budget > 0; {
		size := len(e.Records)
		switch {
		case e.postingIndex < len(builder.postings):
			if offset, _ := splitNetPosting(builder.postings[e.postingIndex]); offset >= e.RangeStart.Offset {
				e.Append(builder.postings[e.postingIndex])
			}
			e.postingIndex++
		case e.owner == len(builder.pages):
			e.finishBlock()
			e.Append(builder.totals.appendTo([]byte{netTrailer}))
			e.IsComplete = true
		case e.pageIndex == len(builder.pages[e.owner]):
			e.owner, e.pageIndex = e.owner+1, 0
		default:
			if page := builder.pages[e.owner][e.pageIndex]; page != nil {
				e.encodePage(page)
				*budget -= pageCost
			}
			e.pageIndex++
		}
		*budget -= netByteCost * (len(e.Records) - size)
	}
}

func (e *NetEncoder) encodePage(page *netPage) {
	columnCount := e.builder.ledger.countColumns()
	firstCell := getFirstCell(newAccountKey(e.owner, e.pageIndex*accountsPerPage), columnCount) + cell(e.builder.origin)
	others := slices.Sorted(maps.Keys(page.others))
	for index, share := range &page.ownShares {
		if share == 0 {
			continue
		}
		target := firstCell + cell(index*columnCount)
		for ; len(others) > 0 && others[0] < target; others = others[1:] {
			e.encodeAddition(others[0], page.others[others[0]])
		}
		e.encodeAddition(target, money.NewSum(share))
	}
	for _, target := range others {
		e.encodeAddition(target, page.others[target])
	}
}

func (e *NetEncoder) encodeAddition(target cell, addition money.Sum) {
	if addition == (money.Sum{}) {
		return
	}
	if e.blockCount == 0 {
		e.block, e.lastCell = binary.AppendUvarint(append(e.block[:0], netBlock), target), target
	}
	e.block, e.lastCell = appendAddition(e.block, target-e.lastCell, addition), target
	if e.blockCount++; e.blockCount == additionsPerBlock {
		e.finishBlock()
	}
}

func (e *NetEncoder) finishBlock() {
	if e.blockCount > 0 {
		e.Append(e.block)
		e.blockCount = 0
	}
}
