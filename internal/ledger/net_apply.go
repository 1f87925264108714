package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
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
func (s *Store) GetStagedNet(origin int) (StagedNet, bool) {
	log := &s.origins[origin]
	if !log.hasCompleteNet() {
		return StagedNet{}, false
	}
	return StagedNet{Source: log.staged.source, Floor: log.getFloor(), Latest: log.staged.tail.latest, Marker: log.staged.tail.marker}, true
}

// GetPartialNet returns the committed records of an incomplete net change of origin, if any, and the region that sent them.
func (s *Store) GetPartialNet(origin int) (records []byte, source int) {
	if staged := s.origins[origin].staged; staged != nil && !staged.IsComplete {
		return staged.Records, staged.source
	}
	return nil, 0
}

// IsAbsorbingNets reports whether a net change is staged, wholly or in part, or is being folded.
func (s *Store) IsAbsorbingNets() bool {
	for origin := range s.origins {
		if s.origins[origin].staged != nil {
			return true
		}
	}
	return s.accounts.IsFolding()
}

// GetReceiveCursor returns the cursor of the next record that the shard takes from origin. It moves back to the end
// of the stream when a staged net change is discarded.
func (s *Store) GetReceiveCursor(origin int) stream.Cursor {
	if log := &s.origins[origin]; log.hasCompleteNet() {
		return log.staged.tail.end
	}
	return s.origins[origin].end
}

// AppendNet appends the command to stage a batch of a net change of origin, which the region source sent.
func AppendNet(entry []byte, origin, source int, batch stream.Batch) []byte {
	return appendBatch(binary.AppendUvarint(append(entry, commandNet), uint64(source)), origin, batch)
}

// receiveNet stages a batch of a net change. A first batch replaces an incomplete one. A batch that does not fit
// changes nothing.
func (s *Store) receiveNet(origin, source int, batch stream.Batch) error {
	log := &s.origins[origin]
	if origin == s.region || log.hasCompleteNet() {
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
func (s *Store) adoptNet(origin int, limit cut.Timestamp) (*stagedNet, error) {
	log := &s.origins[origin]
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
	s.queueFold(log, &staged.Net)
	return staged, nil
}

// collectNetPostings adds the postings that net carries verbatim to l.covered.
func (s *Store) collectNetPostings(net *stagedNet) {
	s.stagedChunks = append(s.stagedChunks, net.Records)
	for _, start := range net.postings {
		payload, _ := stream.SplitRecord(net.Records[start:])
		offset := netLogFlag | (net.netOffset + uint64(start))
		s.covered = append(s.covered, stagedPosting{postings.GetTimestamp(payload), offset, int32(len(s.stagedChunks) - 1), int32(start)})
	}
}

func (a *Auditor) addNetTotals(net *Net) error {
	a.totals.paymentCount += uint64(net.totals.paymentCount)
	for key, inflow := range net.totals.inflows {
		currency := money.Currency(key)
		if key >= accountInflow {
			if !a.accounts.HasAccount(postings.AccountKey(key)) {
				return fmt.Errorf("%w: a net change has an inflow to unknown account %d", ErrInvariant, postings.AccountKey(key))
			}
			currency = a.accounts.GetCurrency(postings.AccountKey(key))
		}
		a.totals.inflows[currency] = a.totals.inflows[currency].Add(inflow)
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

func (s *Store) queueFold(log *originLog, net *Net) {
	log.queuedCount++
	s.accounts.addFold(net)
	s.onFold()
}

// addFold queues net for folding. If net is still being loaded, resizeFold must follow.
func (t *accountTable) addFold(net *Net) {
	t.folds = append(t.folds, fold{net: net, isFolded: make([]bool, len(net.blocks))})
}

// resizeFold is called once the queued net has all its blocks.
func (t *accountTable) resizeFold(net *Net) {
	t.folds[slices.IndexFunc(t.folds, func(queued fold) bool { return queued.net == net })].isFolded = make([]bool, len(net.blocks))
}

// listFoldCounts returns, by origin, the number of net changes that the account table includes, or will by folding.
func (s *Store) listFoldCounts() []uint64 {
	counts := make([]uint64, len(s.origins))
	for origin := range s.origins {
		counts[origin] = uint64(s.origins[origin].queuedCount)
	}
	return counts
}

// resetFolds is called when an image with the listFoldCounts counts replaces the account table.
func (s *Store) resetFolds(counts []uint64) {
	s.archivedNets = nil
	for origin, count := range counts {
		s.origins[origin].queuedCount = int(count)
	}
}

// foldAccount makes the stored shares and held amounts of an account current.
func (t *accountTable) foldAccount(key postings.AccountKey) {
	for index := range t.folds {
		pending, firstCell := &t.folds[index], getFirstCell(key, t.countColumns())
		for _, run := range pending.net.runs {
			if run.end <= pending.nextBlock {
				continue
			}
			blocks := pending.net.blocks[run.start:run.end]
			block := max(0, sort.Search(len(blocks), func(block int) bool { return blocks[block].firstCell >= firstCell })-1)
			for ; block < len(blocks) && blocks[block].firstCell < firstCell+cell(t.countColumns()); block++ {
				t.foldBlock(pending, run.start+block)
			}
		}
	}
}

const blocksPerStep = 128

func (t *accountTable) continueFold() error {
	pending := &t.folds[0]
	for end := min(pending.nextBlock+blocksPerStep, len(pending.isFolded)); pending.nextBlock < end; pending.nextBlock++ {
		t.foldBlock(pending, pending.nextBlock)
	}
	if pending.nextBlock == len(pending.isFolded) {
		t.folds[0], t.folds = fold{}, t.folds[1:]
	}
	return t.foldErr
}

func (t *accountTable) foldBlock(pending *fold, block int) {
	if pending.isFolded[block] {
		return
	}
	pending.isFolded[block] = true
	table, regionCount := t, t.regionCount
	reader := runReader{rest: pending.net.getBlockRecords(blockRange{block, block + 1})}
	keys, additions := make([]postings.AccountKey, 0, additionsPerBlock), make([]cellAddition, 0, additionsPerBlock)
	for reader.readAddition() {
		if key, column := splitCell(reader.target, t.countColumns()); table.HasAccount(key) {
			keys, additions = append(keys, key), append(additions, cellAddition{cell(column), reader.addition})
		} else {
			t.foldErr = fmt.Errorf("%w: a net change is for unknown account %d", ErrInvariant, key)
		}
	}
	t.PrefetchRows(keys)
	for index, key := range keys {
		if account, column, addition := table.getRow(key), int(additions[index].target), additions[index].addition; column < regionCount {
			table.setShare(key, account, column, table.getShare(key, account, column).Add(addition))
		} else {
			table.setHeld(key, account, column-regionCount, table.getHeld(key, account, column-regionCount).Add(addition))
		}
	}
	if err := reader.bits.Err(); err != nil {
		t.foldErr = fmt.Errorf("%w: block %d of a net change: %w", ErrInvariant, block, err)
	}
}

// getLocalShare returns this region's share of an account.
func (t *accountTable) getLocalShare(key postings.AccountKey, account row) money.Sum {
	t.foldAccount(key)
	return t.getShare(key, account, t.region)
}

// CanRewind reports whether the state at the cut vector can still be derived. A net change cannot be undone.
func (s *Store) CanRewind(vector *cut.Vector) bool {
	for origin := range s.origins {
		if ranges := s.origins[origin].ranges; len(ranges) > 0 && ranges[len(ranges)-1].floor > vector[origin] {
			return false
		}
	}
	return true
}

// CountAppliedNets returns the number of net changes that the shard has ever applied.
func (s *Store) CountAppliedNets() (count int) {
	for origin := range s.origins {
		count += len(s.origins[origin].ranges)
	}
	return count
}
