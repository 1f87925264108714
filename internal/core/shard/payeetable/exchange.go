package payeetable

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/background"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// The table takes at most 1/memoryDivisor of the node's memory, and with the node's own accounts and holds at most stateMemoryPercent.
	memoryDivisor, stateMemoryPercent = 2, 70
	// The cache has 1/cacheDivisor of that, and the slice the rest.
	cacheDivisor = 16
	// The last page exceeds the size limit by far less than 1/marginDivisor of the memory. Only the growth of the node's own accounts does more.
	marginDivisor = 16

	// For firstFillPeriod, a node inserts one page per tick outside the background budget. Under load, its share of the budget
	// alone would take seven minutes for 30 million accounts, during which a leader looks up most payees.
	firstFillPeriod = 150 * time.Second

	// During an import, a node may copy importRateFactor times as many accounts as the other shards open, outside the background
	// budget. Each tick spends 1/importSmoothingFactor of that allowance.
	importRateFactor      = 3
	importSmoothingFactor = 16
	maxImportStepCount    = 16
)

// FindLedgerFunc returns the node's replica of a shard, or nil.
type FindLedgerFunc func(shard int) *ledger.Ledger

// Exchange fills a node's Table, and serves the pages that fill those of the other nodes of its region.
//
// A region never changes or removes the key or currency of an account that one of its replicas has applied, so any current
// replica is a valid source, and an entry needs no invalidation. Only a restore of the region itself can, and that ends every
// Host of the region, and fences its messages and stored tables. A restore of another region only appends to the streams that this one has.
type Exchange struct {
	turn      Environment
	source    source
	fetcher   fetcher
	store     store
	requester requester
	delegate  delegate
	// accountCounts has, by shard, the number of accounts of the node's current replica at the last tick, or -1.
	accountCounts []int
	// importAllowance is the number of accounts that may be copied outside the background budget.
	importAllowance int
	// firstFillEnd is 0 until the node first requests pages.
	firstFillEnd time.Duration
}

// NewExchange returns an Exchange with an empty Table.
func NewExchange(environment Environment, messages *outbox.Outbox, findLedger FindLedgerFunc) *Exchange {
	e := &Exchange{
		turn: environment, source: source{outbox: messages, findLedger: findLedger},
		fetcher: fetcher{turn: environment, outbox: messages, findLedger: findLedger},
	}
	for range environment.ShardCount {
		e.accountCounts = append(e.accountCounts, -1)
	}
	e.fetcher.replaceTable(0)
	e.requester = requester{turn: environment, outbox: messages, waiters: map[string][]*payeeWaiter{}}
	e.delegate = newDelegate(environment, messages, &e.fetcher)
	e.store = store{turn: environment, fetcher: &e.fetcher}
	return e
}

// AttachDisk starts to load the Table that disk has, and stores it there as it grows. It must precede the first Tick.
func (e *Exchange) AttachDisk(disk Disk) {
	e.store.Disk, e.store.identity = disk, formatIdentity(e.turn.Topology)
	e.store.startLoad()
}

// GetTable returns the Table, which is valid during the current turn, until Tick.
func (e *Exchange) GetTable() *Table { return e.fetcher.table }

// IsFilling reports whether the Table has room for a shard that it has not yet copied once.
func (e *Exchange) IsFilling() bool {
	for shard, progress := range e.fetcher.cursors {
		if !progress.hasCaughtUp && e.fetcher.needsShard(shard) {
			return e.store.isLoading || !e.fetcher.isFull()
		}
	}
	return false
}

// ReceiveMessages takes the messages of this package in an envelope from a node of this region.
func (e *Exchange) ReceiveMessages(from config.NodeID, envelope *wire.Envelope) {
	for _, request := range envelope.PayeeRequests {
		if int(request.Shard) < e.turn.ShardCount {
			e.source.receiveRequest(from, request)
		}
	}
	for _, page := range envelope.PayeePages {
		e.fetcher.receivePage(page)
	}
	for _, query := range envelope.PayeeQueries {
		e.receiveQuery(from, query)
	}
	for _, answer := range envelope.PayeeAnswers {
		if e.receiveAnswer(from, answer); !answer.IsDelegated && envelope.SaturationPercent > 0 {
			e.delegate.holders.avoidNode(from)
		}
	}
}

// Tick sends requests, and offers the pending work to the budgets.
func (e *Exchange) Tick() {
	replicaCount, accountCount, openedCount := e.observeReplicas()
	if replicaCount == 0 {
		return // The node cannot lead.
	}
	if openedCount > 0 {
		e.fetcher.observeOpening()
	}
	e.keepUpWithImport(openedCount * (e.turn.ShardCount - replicaCount) / replicaCount)
	memorySize := e.turn.Tuning.MemorySize
	sizeLimit := min(memorySize/memoryDivisor, max(0, memorySize/100*stateMemoryPercent-e.estimateStateSize()))
	e.fetcher.sizeLimit, e.GetTable().cacheBucketCount = sizeLimit-sizeLimit/cacheDivisor, sizeLimit/cacheDivisor/bucketSize>>partitionBits
	// After a split, a replica counts foreign accounts too, so only the initial shard count gives a lower bound.
	e.fetcher.fitSlice(accountCount / replicaCount * max(0, e.turn.InitialShardCount-replicaCount))
	if e.GetTable().sliceSize > e.fetcher.sizeLimit+memorySize/marginDivisor {
		e.fetcher.replaceTable(segmentBits)
	}
	if e.firstFillEnd == 0 {
		e.firstFillEnd = e.turn.Now + firstFillPeriod
	}
	if e.turn.Now < e.firstFillEnd {
		e.fetcher.runStep()
	}
	if !e.fetcher.isFull() && !e.store.isLoading {
		e.fetcher.sendRequests()
	}
	// A copy from the time of an import would be outdated at once.
	if e.store.hasWriteStep() && !e.IsFilling() && e.importAllowance < pageAccountCount {
		e.turn.Background.OfferStep(e.store.runWriteStep)
	}
	// Only the backfill budget grows with the idle CPU time of a node under load.
	for _, budget := range [...]*background.Budget{e.turn.Background, e.turn.Backfill} {
		if len(e.fetcher.pages) > 0 {
			budget.OfferStep(e.fetcher.runStep)
		}
		if len(e.source.answers) > 0 {
			budget.OfferStep(e.source.runStep)
		}
	}
	e.turn.Counters["payee_table_entries"] = uint64(e.GetTable().CountEntries())
	e.turn.Counters["payee_table_bytes"] = uint64(e.GetTable().GetSize())
	e.turn.Counters["payee_table_slices"] = 1 << e.GetTable().slice.depth
}

// observeReplicas counts the node's replicas, their accounts, and those that were opened since the last tick.
func (e *Exchange) observeReplicas() (replicaCount, accountCount, openedCount int) {
	for shard, previousCount := range e.accountCounts {
		e.accountCounts[shard] = -1
		state := e.source.findLedger(shard)
		if state == nil {
			continue
		}
		if replicaCount, accountCount = replicaCount+1, accountCount+state.Accounts.CountAccounts(); state.Files.IsCurrent() {
			if e.accountCounts[shard] = state.Accounts.CountAccounts(); previousCount >= 0 {
				openedCount += max(0, state.Accounts.CountAccounts()-previousCount)
			}
		}
	}
	return replicaCount, accountCount, openedCount
}

// estimateStateSize returns the bytes of memory that the accounts and open holds of the node's replicas need.
func (e *Exchange) estimateStateSize() (size int) {
	for shard := range e.accountCounts {
		if state := e.source.findLedger(shard); state != nil {
			size += int(state.EstimateMemorySize())
		}
	}
	return size
}

// keepUpWithImport runs steps in proportion to openedCount, the estimated openings of the other shards since the last tick.
// An import saturates a node, whose background budget then falls far behind it. Fewer than a page per tick runs no step.
func (e *Exchange) keepUpWithImport(openedCount int) {
	e.importAllowance = min(e.importAllowance+importRateFactor*openedCount, maxImportStepCount*pageAccountCount*importSmoothingFactor)
	share := e.importAllowance / importSmoothingFactor
	e.importAllowance -= share
	for range share / pageAccountCount {
		e.fetcher.runStep()
		e.source.runStep()
	}
}

// AddShards is called after a split. A child has the keys of its parent, so its copy continues from the parent's cursor.
func (e *Exchange) AddShards() {
	f, previousCount := &e.fetcher, len(e.accountCounts)
	for shard := previousCount; shard < e.turn.ShardCount; shard++ {
		// A half that the node did not copy costs a lookup for few payees, which is no reason to hand over a group.
		f.cursors[shard%previousCount].hasCaughtUp = f.cursors[shard%previousCount].hasCaughtUp || e.accountCounts[shard%previousCount] >= 0
		parent := f.cursors[shard%previousCount]
		parent.startKeys = slices.Clone(parent.startKeys)
		f.cursors, e.accountCounts = append(f.cursors, parent), append(e.accountCounts, -1)
	}
	f.requestedShards, f.pages, e.source.answers = nil, nil, nil
	f.setDepth(f.table.slice.depth)
}
