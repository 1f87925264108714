package payeetable

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// testRegion has three nodes per shard, whose replicas share one ledger. The first replica of shard 1, the requester, is the only
// one that fills its table.
type testRegion struct {
	*shardtest.Scenario
	ledgers   []*ledger.Ledger
	nodes     []*testNode
	requester *testNode
	inFlight  []sentEnvelope
	// heldPages are withheld from the requester.
	heldPages  []*wire.PayeePage
	holdsPages bool
	// fillsAll lets the other nodes fill their tables too.
	fillsAll bool
	// disk and scheduler are the requester's, from its first restart.
	disk      *memfs.FS
	scheduler memfs.Scheduler
}

type testNode struct {
	*Exchange
	region *testRegion
	name   string
	outbox *outbox.Outbox
	// staleLedger replaces the shard's ledger while the replica is not current.
	staleLedger          *ledger.Ledger
	share, backfillShare float64
	// isSilent drops the messages to the node.
	isSilent bool
}

type sentEnvelope struct {
	from, to *testNode
	isBulk   bool
	payload  []byte
}

func (r *testRegion) startNodes(shardCount int) {
	cluster := configtest.NewCluster(shardCount, shardCount*config.ReplicaCount, config.ReplicaCount, shardtest.RegionNames...)
	// The first source of a node depends on its index, so all leaders are in the first zone.
	cluster.ClusterVersion = version.V5
	cluster.Regions[0].Groups = cluster.GetGroups(0)
	cluster.ClusterVersion = version.Latest
	r.nodes, r.ledgers = make([]*testNode, shardCount*config.ReplicaCount), []*ledger.Ledger{r.Ledger}
	for len(r.ledgers) < shardCount {
		r.ledgers = append(r.ledgers, r.OpenLedger(0, 1))
	}
	for shard, replicas := range cluster.PlaceAllGroups()[0][:shardCount] {
		for index, id := range replicas {
			node := &testNode{region: r, name: fmt.Sprintf("s%d%c", shard, 'a'+index), share: 0.2}
			node.startExchange(cluster, id, shard)
			r.nodes[id.Index()] = node
		}
	}
	r.requester = r.findNode("s1a")
}

func (n *testNode) startExchange(cluster *config.Cluster, id config.NodeID, shard int) {
	context := turn.NewContext(cluster, id, turn.Tuning{ImageArrivals: 1}, n.region.Turn.Random, n.region.Turn.Logger)
	for group := range context.Leaders {
		context.Leaders[group] = turn.Leader{Node: context.Placement[0][group][0], Term: 1}
	}
	n.outbox = outbox.New(outbox.NewEnvironment(context), n)
	n.Exchange = NewExchange(NewEnvironment(context), n.outbox, func(requested int) *ledger.Ledger {
		if requested != shard {
			return nil
		} else if n.staleLedger != nil {
			return n.staleLedger
		}
		return n.region.ledgers[shard]
	})
}

// restartRequester replaces the requester's process. Its disk, which the first call creates, loses what is not synced.
func (r *testRegion) restartRequester() {
	if r.disk == nil {
		r.disk = memfs.New()
	}
	r.disk.Crash(r.Turn.Random)
	cluster := r.requester.turn.Cluster
	if r.Command.HasArg("restored") {
		cluster.Regions[0].Restore.Version++
	}
	if content := r.disk.GetContent(FileName); r.Command.HasArg("flipped-percent") {
		content[(len(content)-1)*int(r.GetInteger("flipped-percent"))/100] ^= 1
	}
	r.requester.startExchange(cluster, r.requester.turn.Node, 1)
	if r.Command.HasArg("memory") {
		r.requester.turn.Tuning.MemorySize = int(r.GetInteger("memory"))
	}
	r.scheduler = memfs.Scheduler{}
	r.requester.AttachDisk(Disk{r.disk, &r.scheduler})
}

func (r *testRegion) logStore() {
	counters := r.requester.turn.Counters
	r.LogEventf("loads=%d writes=%d writing=%t", counters["payee_table_loads"], counters["payee_table_writes"], r.requester.store.write != nil)
}

func (r *testRegion) findNode(name string) *testNode {
	return r.nodes[slices.IndexFunc(r.nodes, func(node *testNode) bool { return node.name == name })]
}

// Send implements outbox.Network.
func (n *testNode) Send(to config.NodeID, bulk bool, payload []byte) {
	n.region.inFlight = append(n.region.inFlight, sentEnvelope{n, n.region.nodes[to.Index()], bulk, payload})
}

func (r *testRegion) tickNodes() {
	require.NoError(r.T, r.scheduler.RunAll())
	for _, node := range r.nodes {
		node.turn.Now = r.Turn.Now
		node.Tick()
		node.turn.Background.RunSlice(r.Turn.Now, node.share)
		node.turn.Backfill.RunSlice(r.Turn.Now, node.backfillShare)
	}
	// A lookup's messages take no time, and the others a tick.
	for hasLookup := true; hasLookup; {
		for _, node := range r.nodes {
			node.FlushLookups()
			node.outbox.Flush(func(config.NodeID, bool, *wire.Envelope) {})
		}
		hasLookup = r.deliverEnvelopes()
	}
}

func (r *testRegion) deliverEnvelopes() (hasLookup bool) {
	for _, sent := range r.inFlight {
		envelope := new(wire.Envelope)
		require.NoError(r.T, envelope.UnmarshalVT(sent.payload))
		if sent.from != r.requester && !r.fillsAll {
			envelope.PayeeRequests = nil
		}
		if r.logEnvelope(sent, envelope); r.holdsPages {
			r.heldPages, envelope.PayeePages = append(r.heldPages, envelope.PayeePages...), nil
		}
		if hasLookup = r.logLookups(sent, envelope) || hasLookup; !sent.to.isSilent {
			sent.to.ReceiveMessages(sent.from.turn.Node, envelope)
		}
	}
	r.inFlight = nil
	return hasLookup
}

func (r *testRegion) logEnvelope(sent sentEnvelope, envelope *wire.Envelope) {
	if r.Command.HasArg("quiet") {
		return
	}
	for _, request := range envelope.PayeeRequests {
		var counters []uint32
		for _, key := range request.StartKeys {
			counters = append(counters, key>>4)
		}
		r.LogEventf("to %s: request counters=%v", sent.to.name, counters)
	}
	for _, page := range envelope.PayeePages {
		r.LogEventf("from %s: page owner=%s counter=%d bytes=%d last=%t bulk=%t", sent.from.name,
			shardtest.RegionNames[postings.AccountKey(page.StartKey).GetOwner()], page.StartKey>>4, len(page.Accounts), page.IsLast, sent.isBulk)
	}
}

func (r *testRegion) openAccounts() {
	state := r.ledgers[r.GetInteger("shard")]
	digitCount := 1
	if r.Command.HasArg("digits") {
		digitCount = int(r.GetInteger("digits"))
	}
	for range r.GetInteger("count") {
		r.OpenAccount(state, fmt.Sprintf("us.s%d-%0*d", r.GetInteger("shard"), digitCount, state.Accounts.CountAccounts()), []int64{0, 0, 0})
	}
}

// findAccount requires that a match has the key and currency in the ledger of shard 0.
func (r *testRegion) findAccount() {
	accountID := r.GetString("account")
	key, currency, found := r.requester.GetTable().FindAccount(accountID)
	if !found {
		r.LogEventf("%s is missing", accountID)
		return
	}
	require.Equal(r.T, r.GetAccountKey(r.Ledger, accountID), key)
	require.Equal(r.T, r.Ledger.Accounts.GetCurrency(key), currency)
	r.LogEventf("%s is found", accountID)
}

func (r *testRegion) logStatus() {
	observed := "0"
	if clock := r.requester.turn.ObservedClock; clock > 0 {
		observed = fmt.Sprintf("the clock of shard 0 plus %v", time.Duration(clock-r.Ledger.GetClock()))
	}
	if sliceCount := r.requester.turn.Counters["payee_table_slices"]; sliceCount > 1 {
		observed += fmt.Sprintf("; the table is one of %d slices", sliceCount)
	}
	r.LogEventf("%d entries; the observed clock is %s", r.requester.turn.Counters["payee_table_entries"], observed)
}

// openStaleLedger returns a ledger that has not replayed its one opening.
func (r *testRegion) openStaleLedger() *ledger.Ledger {
	scheduler := new(memfs.Scheduler)
	options := ledger.Options{RegionCount: r.Turn.RegionCount, ShardCount: r.Turn.ShardCount, FS: memfs.New(), Scheduler: scheduler}
	state, err := ledger.Open(options, nil, nil)
	require.NoError(r.T, err)
	r.OpenAccount(state, "us.alice", []int64{0, 0, 0})
	var files []byte
	state.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(r.T, scheduler.RunAll())
	stale, err := ledger.OpenWithoutReplay(options, state.EncodeState(), files, checkpoint.DamagedFiles{})
	require.NoError(r.T, err)
	require.False(r.T, stale.Files.IsCurrent())
	return stale
}

func (r *testRegion) configureNode() {
	node := r.findNode(r.GetString("name"))
	if node.staleLedger = nil; r.Command.HasArg("replaying") {
		node.staleLedger = r.openStaleLedger()
	}
	if node.isSilent = r.Command.HasArg("silent"); r.Command.HasArg("share") {
		node.share = float64(r.GetInteger("share")) / 100
		node.turn.Background.RunSlice(r.Turn.Now, 0) // This drops the accrued time.
	}
	if r.Command.HasArg("backfill-share") {
		node.backfillShare = float64(r.GetInteger("backfill-share")) / 100
	}
	if r.Command.HasArg("memory") {
		node.turn.Tuning.MemorySize = int(r.GetInteger("memory"))
	}
}

func (r *testRegion) deliverPages() {
	for _, index := range r.GetIntegers("indexes") {
		r.requester.ReceiveMessages(0, &wire.Envelope{PayeePages: r.heldPages[index : index+1]})
	}
	r.holdsPages = false
}

// The node s0a leads shard 0, s0b and s0c follow it, and so on. `run quiet` omits the messages. Commands:
//
//	start shards=N                 replaces the nodes; a file starts with 2 shards
//	open-many shard=N count=N [digits=N]  opens us.sSHARD-0, us.sSHARD-1, ...
//	node name=NAME [replaying] [silent] [share=PERCENT] [backfill-share=PERCENT] [memory=BYTES]
//	hold-pages                     withholds pages from the requester
//	deliver-pages indexes=(N,...)  delivers those of the withheld pages, and ends hold-pages
//	find account=ID                looks up an account of shard 0 in the requester's table
//	restart [restored] [flipped-percent=N] [memory=BYTES]  restarts the requester, with a disk
//	fill-all memory=BYTES          sets the memory of every node, and lets all fill their tables
//	open-hashed count=N            opens further accounts us.0, us.1, ..., each on the shard of its hash
//	resolve accounts=(ID,...)      resolves payees at the requester, with s1b as its delegate
//	slices                         lists the slice and the entry count of each node
//	store
//	status
//	is-filling
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 2, func(s *shardtest.Scenario) shardtest.Component {
		r := &testRegion{Scenario: s}
		r.startNodes(2)
		return shardtest.Component{Tick: r.tickNodes, Commands: map[string]func(){
			"start":         func() { r.startNodes(int(s.GetInteger("shards"))) },
			"open-many":     r.openAccounts,
			"node":          r.configureNode,
			"hold-pages":    func() { r.holdsPages = true },
			"deliver-pages": r.deliverPages,
			"find":          r.findAccount,
			"is-filling":    func() { r.LogEventf("%t", r.requester.IsFilling()) },
			"restart":       r.restartRequester,
			"fill-all":      r.fillAllTables,
			"open-hashed":   r.openHashedAccounts,
			"resolve":       r.resolvePayees,
			"slices":        r.logSlices,
			"store":         r.logStore,
			"status":        r.logStatus,
		}}
	})
}
