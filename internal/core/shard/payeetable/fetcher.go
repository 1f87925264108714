package payeetable

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// pollInterval is the time between two requests of a node whose table is complete, whatever the number of shards.
	pollInterval = 100 * time.Millisecond
	// idlePollInterval replaces it once the node has seen no opening for idleDelay. A payee that is missing meanwhile costs a lookup.
	idlePollInterval, idleDelay = 500 * time.Millisecond, 5 * time.Second
	// Accounts are hashed to shards, so a page with importAccountCount accounts implies as many in every other shard. The
	// next poll then follows after importPollInterval.
	importAccountCount, importPollInterval = 32, 10 * time.Millisecond
	// maxRequestCount is the number of shards that have a request in flight.
	maxRequestCount = 4
	// An answer with backlogAccountCount accounts is followed by the next request at once.
	backlogAccountCount = pageAccountCount
	// minEntrySize is the bytes per entry of a partition that is about to grow.
	minEntrySize = 100 * bucketSize / (slotsPerBucket * maxLoadPercent)
)

// fetcher requests pages from the followers of other shards, and inserts them.
type fetcher struct {
	turn       Environment
	outbox     *outbox.Outbox
	findLedger FindLedgerFunc
	table      *Table
	// clock is the highest of the inserted pages and answers.
	clock uint64
	// sizeLimit is the size of the table's slice, in bytes, from which no page is requested or inserted. narrowingLimit is the one for
	// which the slice was chosen.
	sizeLimit, narrowingLimit int
	// cursors is indexed by shard.
	cursors []cursor
	// dueShards wait for a request, and requestedShards for the end of an answer. No shard is listed twice.
	dueShards, requestedShards []int
	// pages have arrived and are not inserted.
	pages       []*wire.PayeePage
	polledShard int
	pollTime    time.Duration
	// openingTime is when the node last had a new account, in the table or in a replica.
	openingTime time.Duration
}

// cursor is the progress of the copy of one shard.
type cursor struct {
	// startKeys has the first missing key of each owner.
	startKeys []uint32
	// sourceIndex selects one of the shard's followers.
	sourceIndex int
	// deadline and insertedCount belong to the request in flight.
	deadline      time.Duration
	insertedCount int
	// hasCaughtUp means that an answer has once reached the end of the shard's accounts.
	hasCaughtUp bool
	// isInSlice means that the table's slice has some of the shard's hashes.
	isInSlice bool
}

// replaceTable starts again with an empty table for the slice of depth.
func (f *fetcher) replaceTable(depth int) {
	shardCount := f.turn.ShardCount
	f.table, f.cursors, f.dueShards, f.requestedShards, f.pages = NewTable(f.turn.Random), make([]cursor, shardCount), nil, nil, nil
	// Nodes start at different shards and followers, which spreads their requests.
	f.polledShard = f.turn.Node.Index() % shardCount
	for shard := range f.cursors {
		f.cursors[shard].sourceIndex = f.turn.Node.Index()
		f.cursors[shard].startKeys = make([]uint32, f.turn.RegionCount)
	}
	f.setDepth(depth)
	f.rewindCursors()
}

// rewindCursors starts to fetch every shard from its first accounts.
func (f *fetcher) rewindCursors() {
	f.dueShards, f.requestedShards = nil, nil
	for shard, progress := range f.cursors {
		for owner := range progress.startKeys {
			progress.startKeys[owner] = uint32(owner)
		}
		f.dueShards = append(f.dueShards, (f.polledShard+shard)%len(f.cursors))
	}
}

func (f *fetcher) setDepth(depth int) {
	f.table.setSlice(newNodeSlice(f.turn.Node, depth))
	for shard := range f.cursors {
		f.cursors[shard].isInSlice = false
	}
	for shard := range f.table.slice.iterateShards(f.turn.GetShardMap()) {
		f.cursors[shard].isInSlice = true
	}
}

// fitSlice halves the slice until it is below sizeLimit, also with its share of the expectedCount accounts that the node lacks. It starts
// again from all accounts only once sizeLimit has grown, so that uneven halves cannot make it alternate.
func (f *fetcher) fitSlice(expectedCount int) {
	previous := f.table.slice.depth
	if previous > 0 && 2*f.sizeLimit > 3*f.narrowingLimit {
		f.setDepth(0)
		f.rewindCursors()
	}
	for depth := f.table.slice.depth; depth < segmentBits && (f.isFull() || expectedCount*minEntrySize>>depth > f.sizeLimit); depth++ {
		f.narrowingLimit = f.sizeLimit
		f.setDepth(depth + 1)
	}
	if depth := f.table.slice.depth; depth != previous {
		f.turn.Logger.Info("the payee table has another share of the region's accounts", "slice_count", 1<<depth, "size_limit", f.sizeLimit)
	}
}

// needsShard reports whether the node copies accounts of shard.
func (f *fetcher) needsShard(shard int) bool {
	return f.cursors[shard].isInSlice && f.findLedger(shard) == nil
}

// adoptTable replaces the empty table by the one that m describes.
func (f *fetcher) adoptTable(table *Table, m *manifest) {
	table.slice, table.cacheBucketCount = newNodeSlice(f.turn.Node, m.sliceDepth), f.table.cacheBucketCount
	f.table, f.narrowingLimit = table, m.narrowingLimit
	f.setDepth(m.sliceDepth)
	// The table may have been stored at another shard count. A cursor then takes the lowest keys of the stored ancestor or descendants.
	// It may also have fewer regions, of which the last key names the last.
	stored := slices.Collect(slices.Chunk(m.startKeys, postings.AccountKey(m.startKeys[len(m.startKeys)-1]).GetOwner()+1))
	for shard, progress := range f.cursors {
		for relative := shard % len(stored); relative < len(stored); relative += len(f.cursors) {
			for owner, key := range stored[relative][:min(len(stored[relative]), len(progress.startKeys))] {
				if relative < len(f.cursors) || key < progress.startKeys[owner] {
					progress.startKeys[owner] = key
				}
			}
		}
	}
	f.observeClock(m.clock)
}

func (f *fetcher) listStartKeys() (startKeys []uint32) {
	for _, progress := range f.cursors {
		startKeys = append(startKeys, progress.startKeys...)
	}
	return startKeys
}

// observeClock takes a time after the openings of new entries. No cut may hold a credit without its payee's opening.
func (f *fetcher) observeClock(clock uint64) {
	f.clock, f.turn.ObservedClock = max(f.clock, clock), max(f.turn.ObservedClock, clock)
}

func (f *fetcher) isFull() bool { return f.table.sliceSize >= f.sizeLimit }

func (f *fetcher) sendRequests() {
	// A queued page may be the one that a request waits for.
	if len(f.pages) == 0 {
		f.requestedShards = slices.DeleteFunc(f.requestedShards, f.expireRequest)
	}
	if f.turn.Now >= f.pollTime {
		if f.pollTime = f.turn.Now + pollInterval; f.turn.Now-f.openingTime >= idleDelay {
			f.pollTime = f.turn.Now + idlePollInterval
		}
		f.pollNextShard()
	}
	for ; len(f.dueShards) > 0 && len(f.requestedShards) < maxRequestCount; f.dueShards = f.dueShards[1:] {
		if shard := f.dueShards[0]; f.needsShard(shard) {
			f.sendRequest(shard)
		}
	}
}

func (f *fetcher) observeOpening() {
	f.openingTime, f.pollTime = f.turn.Now, min(f.pollTime, f.turn.Now+pollInterval)
}

// expireRequest reports whether the request for shard has timed out. The next one then goes to another follower.
func (f *fetcher) expireRequest(shard int) bool {
	if f.turn.Now < f.cursors[shard].deadline {
		return false
	}
	f.cursors[shard].sourceIndex++
	return true
}

func (f *fetcher) pollNextShard() {
	for range f.cursors {
		f.polledShard = (f.polledShard + 1) % len(f.cursors)
		if shard := f.polledShard; f.needsShard(shard) {
			if !slices.Contains(f.requestedShards, shard) && !slices.Contains(f.dueShards, shard) {
				f.dueShards = append(f.dueShards, shard)
			}
			return
		}
	}
}

func (f *fetcher) sendRequest(shard int) {
	leader := f.turn.Leaders[shard]
	followers := slices.DeleteFunc(slices.Clone(f.turn.Placement[f.turn.Region][shard]), func(node config.NodeID) bool {
		return node == f.turn.Node || leader.Term != 0 && node == leader.Node
	})
	if len(followers) == 0 {
		return
	}
	progress := &f.cursors[shard]
	progress.deadline, progress.insertedCount, f.requestedShards = f.turn.Now+timing.ReplyTimeout, 0, append(f.requestedShards, shard)
	envelope := f.outbox.GetEnvelope(followers[progress.sourceIndex%len(followers)], false)
	envelope.PayeeRequests = append(envelope.PayeeRequests, &wire.PayeeRequest{Shard: uint32(shard), StartKeys: slices.Clone(progress.startKeys)})
}

func (f *fetcher) receivePage(page *wire.PayeePage) {
	if !slices.Contains(f.requestedShards, int(page.Shard)) || len(f.pages) == maxRequestCount*maxAnswerPageCount {
		return
	}
	f.cursors[page.Shard].deadline = f.turn.Now + timing.ReplyTimeout
	if len(page.Accounts) == 0 && len(f.pages) == 0 {
		f.insertPage(page)
	} else {
		f.pages = append(f.pages, page)
	}
}

// runStep is a background.Step.
func (f *fetcher) runStep() (hasMore bool) {
	for size := 0; size < pageSize/4 && len(f.pages) > 0; f.pages = slices.Delete(f.pages, 0, 1) {
		size += len(f.pages[0].Accounts)
		f.insertPage(f.pages[0])
	}
	return len(f.pages) > 0
}

// insertPage ignores the accounts of a page that does not start at the cursor, so loss, duplication and reordering are harmless.
func (f *fetcher) insertPage(page *wire.PayeePage) {
	shard, start := int(page.Shard), postings.AccountKey(page.StartKey)
	progress := &f.cursors[shard]
	owner := start.GetOwner()
	isNext := len(page.Accounts) > 0 && owner < len(progress.startKeys) && page.StartKey == progress.startKeys[owner] && !f.isFull()
	if isNext {
		f.observeClock(page.Clock)
		f.observeOpening()
		count, end := f.table.insertAccounts(page.Accounts, start)
		progress.startKeys[owner], progress.insertedCount = uint32(end), progress.insertedCount+count
		if count >= importAccountCount {
			f.pollTime = min(f.pollTime, f.turn.Now+importPollInterval)
		}
	}
	if index := slices.Index(f.requestedShards, shard); index >= 0 && page.IsLast {
		if f.requestedShards = slices.Delete(f.requestedShards, index, index+1); progress.insertedCount >= backlogAccountCount {
			f.dueShards = append(f.dueShards, shard)
		} else if isNext || len(page.Accounts) == 0 {
			progress.hasCaughtUp = true
		}
	}
}
