package ledger

import (
	"encoding/binary"
	"fmt"
	"sort"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

// stagedNet is a net change that starts at the end of an origin's stream, and that no cut covers yet.
//
// Once it is complete, the stream continues in its tail. The shard can then apply any timestamp up to the stream's last
// marker without it, and any timestamp from its floor to the tail's last marker with it. Only a cut removes it, by
// covering or by discarding it, since the coordinator may rely on it from its first report.
type stagedNet struct {
	Net
	// source is the region that sent it.
	source int
	// netOffset is its position in the net log. The tail follows it there.
	netOffset uint64
	tail      streamEnd
}

func (o *originLog) hasCompleteNet() bool { return o.staged != nil && o.staged.IsComplete }

// getFloor returns the lowest timestamp that covers the staged net change.
func (o *originLog) getFloor() cut.Timestamp { return max(o.staged.totals.floor, o.latest) }

// StagedNet describes a complete net change that no cut covers yet.
type StagedNet struct {
	Source int
	// Floor is the lowest timestamp that covers it.
	Floor cut.Timestamp
	// Latest and Marker are the highest timestamp of a posting, and the last marker, with the records that follow it.
	Latest cut.Timestamp
	Marker cut.Cut
}

// GetStagedNet returns the staged net change of origin, or false if there is none.
func (l *Ledger) GetStagedNet(origin int) (StagedNet, bool) {
	log := &l.origins[origin]
	if !log.hasCompleteNet() {
		return StagedNet{}, false
	}
	return StagedNet{Source: log.staged.source, Floor: log.getFloor(), Latest: log.staged.tail.latest, Marker: log.staged.tail.marker}, true
}

// GetPartialNet returns the committed records of an incomplete net change of origin, if any, and the region that sent them.
func (l *Ledger) GetPartialNet(origin int) (records []byte, source int) {
	if staged := l.origins[origin].staged; staged != nil && !staged.IsComplete {
		return staged.Records, staged.source
	}
	return nil, 0
}

// IsAbsorbingNets reports whether a net change is staged, wholly or in part, or is being folded.
func (l *Ledger) IsAbsorbingNets() bool {
	for origin := range l.origins {
		if l.origins[origin].staged != nil {
			return true
		}
	}
	return len(l.folds) > 0
}

// GetReceiveCursor returns the cursor of the next record that the shard takes from origin. It moves back to the end
// of the stream when a staged net change is discarded.
func (l *Ledger) GetReceiveCursor(origin int) stream.Cursor {
	if log := &l.origins[origin]; log.hasCompleteNet() {
		return log.staged.tail.end
	}
	return l.origins[origin].end
}

// AppendNet appends the command to stage a batch of a net change of origin, which the region source sent.
func AppendNet(entry []byte, origin, source int, batch stream.Batch) []byte {
	return appendBatch(binary.AppendUvarint(append(entry, commandNet), uint64(source)), origin, batch)
}

// receiveNet stages a batch of a net change. A first batch replaces an incomplete one. A batch that does not fit
// changes nothing.
func (l *Ledger) receiveNet(origin, source int, batch stream.Batch) error {
	log := &l.origins[origin]
	if origin == l.options.Region || log.hasCompleteNet() {
		return nil
	}
	if batch.Start.Offset == 0 {
		log.staged = &stagedNet{source: source, netOffset: log.nets.length}
	}
	staged := log.staged
	if staged == nil || batch.Start != staged.GetEnd() {
		return nil
	}
	if err := staged.Extend(batch.Records); err != nil {
		return err
	}
	if staged.RangeStart != log.end {
		log.staged = nil
		return nil
	}
	log.nets.append(batch.Records)
	staged.tail = streamEnd{end: staged.RangeEnd, latest: log.getFloor()}
	return nil
}

// netLogFlag marks the offset of an arrival as one in the net log, where a posting that was carried verbatim is.
const netLogFlag = 1 << 43

// adoptNet moves the staged net change of origin and its tail into the stream, if a cut at limit needs them. It
// returns that net change, or nil.
func (l *Ledger) adoptNet(origin int, limit cut.Timestamp) (*stagedNet, error) {
	log := &l.origins[origin]
	if !log.hasCompleteNet() || limit <= log.marker.Vector[origin] {
		return nil, nil
	}
	staged, floor := log.staged, log.getFloor()
	if limit < floor {
		return nil, fmt.Errorf("%w: a cut at timestamp %d of origin %d splits a net change that reaches %d", ErrInvariant, limit,
			origin, floor)
	}
	netSize := staged.GetEnd().Offset
	tail, err := log.nets.Read(staged.netOffset+netSize, int(staged.tail.end.Offset-staged.RangeEnd.Offset))
	if err != nil {
		return nil, err
	}
	if log.filledCount == len(log.ranges) {
		log.historyTimestamp = log.marker.Vector[origin]
	}
	log.addRange(nettedRange{start: staged.RangeStart, end: staged.RangeEnd, floor: floor, netOffset: staged.netOffset, netSize: netSize})
	log.append(tail)
	log.streamEnd, log.staged = staged.tail, nil
	l.queueFold(log, &staged.Net)
	return staged, nil
}

// collectNetPostings adds the postings that net carries verbatim to l.covered.
func (l *Ledger) collectNetPostings(net *stagedNet) {
	l.stagedChunks = append(l.stagedChunks, net.Records)
	for _, start := range net.postings {
		payload, _ := stream.SplitRecord(net.Records[start:])
		offset := netLogFlag | (net.netOffset + uint64(start))
		l.covered = append(l.covered, stagedPosting{postings.GetTimestamp(payload), offset, int32(len(l.stagedChunks) - 1), int32(start)})
	}
}

// applyCoveredWithNets is applyCovered for a cut that may also adopt net changes.
func (l *Ledger) applyCoveredWithNets(ends []int, nets []*stagedNet) error {
	observer := l.observer
	if len(nets) > 0 {
		// The shares lack the net changes until those are folded, so they would mislead an observer.
		l.observer = nil
	}
	err := l.applyCovered(ends)
	for l.observer = observer; err == nil && len(nets) > 0; nets = nets[1:] {
		err = l.addNetTotals(&nets[0].Net)
	}
	return err
}

func (l *Ledger) addNetTotals(net *Net) error {
	l.totals.paymentCount += uint64(net.totals.paymentCount)
	for key, inflow := range net.totals.inflows {
		currency := money.Currency(key)
		if key >= accountInflow {
			if !l.HasAccount(postings.AccountKey(key)) {
				return fmt.Errorf("%w: a net change has an inflow to unknown account %d", ErrInvariant, postings.AccountKey(key))
			}
			currency = l.GetCurrency(postings.AccountKey(key))
		}
		l.totals.inflows[currency] = l.totals.inflows[currency].Add(inflow)
	}
	return nil
}

// fold is an applied net change that the account table does not fully include yet.
//
// Adding millions of cells takes too long for one step, so blocks are folded in the background, and an account's own
// blocks before it is read. Additions commute, so the order differs between replicas without effect. Until all are
// folded, a stored share may be negative, and no image is written.
type fold struct {
	net      *Net
	isFolded []bool
	// nextBlock is the first block that the background has not visited.
	nextBlock int
}

func (l *Ledger) queueFold(log *originLog, net *Net) {
	log.queuedCount++
	l.folds = append(l.folds, fold{net: net, isFolded: make([]bool, len(net.blocks))})
	l.images.abortImage()
}

// foldAccount makes the stored shares and held amounts of an account current.
func (l *Ledger) foldAccount(key postings.AccountKey) {
	for index := range l.folds {
		pending, firstCell := &l.folds[index], getFirstCell(key, l.countColumns())
		for _, run := range pending.net.runs {
			if run.end <= pending.nextBlock {
				continue
			}
			blocks := pending.net.blocks[run.start:run.end]
			block := max(0, sort.Search(len(blocks), func(block int) bool { return blocks[block].firstCell >= firstCell })-1)
			for ; block < len(blocks) && blocks[block].firstCell < firstCell+cell(l.countColumns()); block++ {
				l.foldBlock(pending, run.start+block)
			}
		}
	}
}

const blocksPerStep = 128

func (l *Ledger) continueFold() error {
	pending := &l.folds[0]
	for end := min(pending.nextBlock+blocksPerStep, len(pending.isFolded)); pending.nextBlock < end; pending.nextBlock++ {
		l.foldBlock(pending, pending.nextBlock)
	}
	if pending.nextBlock == len(pending.isFolded) {
		l.folds[0], l.folds = fold{}, l.folds[1:]
	}
	return l.foldErr
}

func (l *Ledger) foldBlock(pending *fold, block int) {
	if pending.isFolded[block] {
		return
	}
	pending.isFolded[block] = true
	table, regionCount := &l.accounts, len(l.origins)
	reader := runReader{rest: pending.net.getBlockRecords(blockRange{block, block + 1})}
	keys, additions := make([]postings.AccountKey, 0, additionsPerBlock), make([]cellAddition, 0, additionsPerBlock)
	for reader.readAddition() {
		if key, column := splitCell(reader.target, l.countColumns()); table.contains(key) {
			keys, additions = append(keys, key), append(additions, cellAddition{cell(column), reader.addition})
		} else {
			l.foldErr = fmt.Errorf("%w: a net change is for unknown account %d", ErrInvariant, key)
		}
	}
	l.PrefetchRows(keys)
	for index, key := range keys {
		if account, column, addition := table.getRow(key), int(additions[index].target), additions[index].addition; column < regionCount {
			table.setShare(key, account, column, table.getShare(key, account, column).Add(addition))
		} else {
			table.setHeld(key, account, column-regionCount, table.getHeld(key, account, column-regionCount).Add(addition))
		}
	}
	if err := reader.bits.Err(); err != nil {
		l.foldErr = fmt.Errorf("%w: block %d of a net change: %w", ErrInvariant, block, err)
	}
}

// getLocalShare returns this region's share of an account.
func (l *Ledger) getLocalShare(key postings.AccountKey, account row) money.Sum {
	l.foldAccount(key)
	return l.accounts.getShare(key, account, l.options.Region)
}

// CanRewind reports whether the state in snapshot can still be derived. A net change cannot be undone.
func (l *Ledger) CanRewind(snapshot *Snapshot) bool {
	for origin := range l.origins {
		if ranges := l.origins[origin].ranges; len(ranges) > 0 && ranges[len(ranges)-1].floor > snapshot.Cut[origin] {
			return false
		}
	}
	return true
}

// CountAppliedNets returns the number of net changes that the shard has ever applied.
func (l *Ledger) CountAppliedNets() (count int) {
	for origin := range l.origins {
		count += len(l.origins[origin].ranges)
	}
	return count
}
