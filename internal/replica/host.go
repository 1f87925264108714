package replica

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/raftgroup"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/version"
	"woodhaven.example/escrowdb/internal/walltime"
	"woodhaven.example/escrowdb/internal/wire"
)

// Host is everything that one node does, apart from I/O.
//
// A driver calls Receive, Submit and Tick with its inputs, runs the storage scheduler's completions, and then calls
// Flush. All of it happens on one goroutine. Whatever arrived in one turn shares one Raft entry per group, one sync
// of the write-ahead log, and one message per peer, so the cost per payment falls as the load rises.
type Host struct {
	Options
	region, regionCount int
	supportedVersions   version.Range
	// placement lists, by region and group, the nodes that hold the replicas. The coordinator is the last group.
	placement [][][]config.NodeID

	disk       *disk
	startup    startup
	membership membership
	repair     repairState
	outbox     outbox
	fragments  fragmentAssembler
	router     router
	payees     payeeCache
	wallTime   *walltime.Agreement
	// observedClock is the highest clock of another shard that this node's proposals must be past.
	observedClock cut.Timestamp

	// replicas lists this node's replicas, and shards indexes those of shards by number.
	replicas    []groupReplica
	shards      []*shardReplica
	coordinator *coordinatorReplica
	// fitUntil says, by node index, until when a node of this region counts as able to lead.
	fitUntil []time.Duration

	now time.Duration
	// flushTime is when something that the last Flush held back becomes due, or 0.
	flushTime time.Duration
	stopping  bool
	err       error
	counters  map[string]uint64
	// alarms maps each alarm to the time when it was last raised.
	alarms map[string]time.Duration
}

// groupReplica is a replica of a shard or of the coordinator.
type groupReplica interface {
	// start joins the Raft group.
	start() error
	getGroup() *raftgroup.Group
	// observeNewLeader is called when any group of the region has a new leader.
	observeNewLeader(group int)
	// handleTick runs timers and background work.
	handleTick()
	// flush proposes and sends what this turn has gathered.
	flush()
}

// NewHost opens a node's disk. The node serves once its witnesses have vouched for the disk.
func NewHost(options Options) (*Host, error) {
	options.Tuning = options.Tuning.applyDefaults(options.Cluster.ShardCount)
	cluster := options.Cluster
	h := &Host{
		Options: options, region: options.Node.Region(), regionCount: len(cluster.Regions),
		shards: make([]*shardReplica, cluster.ShardCount), counters: map[string]uint64{}, alarms: map[string]time.Duration{},
		membership: membership{sendTimes: map[config.NodeID]time.Duration{}, scopes: map[int]*storage.Scope{}},
		outbox:     outbox{lanes: map[destination]*outboxLane{}},
		fragments:  fragmentAssembler{},
		now:        options.Clock.Elapsed(),
	}
	h.supportedVersions = version.GetSupported()
	h.router, h.repair = newRouter(h), h.newRepairState()
	h.wallTime = walltime.NewAgreement(h.Node, h.regionCount)
	var records map[uint32][][]byte
	var err error
	if h.disk, records, err = openDisk(&h.Options); err != nil {
		return nil, err
	}
	return h, h.beginStartup(records)
}

func (h *Host) getCoordinatorGroup() int { return h.Cluster.ShardCount }

// findGroup returns this node's running replica of a group, or nil.
func (h *Host) findGroup(group uint32) *raftgroup.Group {
	switch {
	case int(group) < len(h.shards) && h.shards[group] != nil:
		return h.shards[group].group
	case int(group) == h.getCoordinatorGroup() && h.coordinator != nil:
		return h.coordinator.group
	}
	return nil
}

// findShardLeader returns the leader of shard if it is on this node, or nil.
func (h *Host) findShardLeader(shard uint32) *shardLeader {
	if int(shard) < len(h.shards) && h.shards[shard] != nil {
		return h.shards[shard].leader
	}
	return nil
}

// Receive processes a message from another node.
func (h *Host) Receive(from config.NodeID, payload []byte) {
	if h.err != nil || h.disk.stalled || h.Cluster.GetNode(from) == nil {
		return
	}
	h.now = h.Clock.Elapsed()
	envelope, err := h.decodeEnvelope(from, payload)
	if err != nil {
		h.raiseAlarm(fmt.Sprintf("node %s sent a malformed message", h.Cluster.GetNode(from).Name))
		return
	}
	if envelope.ClusterVersion > h.disk.getClusterVersion() {
		if err := h.supportedVersions.Check("a peer's cluster version", envelope.ClusterVersion); err != nil {
			h.raiseAlarm(err.Error())
			return
		}
		h.disk.migrateTo(envelope.ClusterVersion)
	}
	if !h.exchangeConfiguration(from, envelope) {
		return
	}
	h.wallTime.ObservePeer(from, envelope.WallTime, h.now)
	h.disk.witnessTable.Observe(from, envelope.Disk)
	h.receiveWitnessMessages(from, envelope)
	if from.Region() == h.region {
		h.fitUntil[from.Index()] = 0
		if envelope.CanLead {
			h.fitUntil[from.Index()] = h.now + fitnessLifetime
		}
	}
	h.dispatchEnvelope(from, envelope)
}

// fitnessLifetime is how long a node's claim that it can lead holds. A follower renews it at every heartbeat.
const fitnessLifetime = 100 * time.Millisecond

func (h *Host) dispatchEnvelope(from config.NodeID, envelope *wire.Envelope) {
	for _, message := range envelope.RegionMessages {
		h.receiveRegionMessage(from, message)
	}
	if from.Region() != h.region {
		return
	}
	h.dispatchRaft(from, envelope)
	h.receiveBlockMessages(from, envelope)
	h.receiveFingerprints(from, envelope.Fingerprints)
	for _, notice := range envelope.LeaderNotices {
		h.router.observeLeader(from, notice)
	}
	for index, reply := range envelope.Replies {
		if index%ledger.PrefetchBatchSize == 0 {
			h.router.prefetchCalls(envelope.Replies[index:])
		}
		h.router.receiveReply(reply)
	}
	for _, batch := range envelope.CreditBatches {
		if leader := h.findShardLeader(batch.ToShard); leader != nil && int(batch.FromShard) < len(h.shards) {
			leader.credits.receiveBatch(batch)
		}
	}
	for _, ack := range envelope.CreditAcks {
		if leader := h.findShardLeader(ack.FromShard); leader != nil && int(ack.ToShard) < len(h.shards) {
			leader.credits.receiveAck(ack)
		}
	}
	for _, report := range envelope.ShardReports {
		if h.coordinator != nil && int(report.Shard) < len(h.shards) {
			h.coordinator.receiveReport(report)
		}
	}
	for _, batch := range envelope.CutBatches {
		if leader := h.findShardLeader(batch.Shard); leader != nil {
			leader.cuts.receiveCuts(batch.Cuts)
		}
	}
	for index, call := range envelope.Calls {
		if index%ledger.PrefetchBatchSize == 0 {
			h.prefetchPayees(envelope.Calls[index:])
		}
		if leader := h.findShardLeader(call.Shard); leader != nil {
			leader.serveCall(caller{node: from}, call)
		} else {
			h.sendReply(from, call.Id, &wire.Response{Code: wire.Code_NOT_LEADER})
		}
	}
}

func (h *Host) dispatchRaft(from config.NodeID, envelope *wire.Envelope) {
	for _, message := range envelope.RaftMessages {
		if group := h.findGroup(message.Group); group != nil {
			group.Receive(message)
		}
	}
	for _, request := range envelope.LogRequests {
		if group := h.findGroup(request.Group); group != nil {
			group.ServeHistory(from, request)
		}
	}
	for _, chunk := range envelope.LogChunks {
		if group := h.findGroup(chunk.Group); group != nil {
			group.ReceiveHistory(chunk)
		}
	}
}

// receiveRegionMessage passes message to the shard's leader in this region, wherever that is.
func (h *Host) receiveRegionMessage(from config.NodeID, message *wire.RegionMessage) {
	if int(message.Shard) >= len(h.shards) || int(max(message.FromRegion, message.ToRegion)) >= h.regionCount {
		return
	}
	// A message of a fenced disk can also arrive through a node that did not know of the fence.
	if message.RestoreVersion != h.Cluster.Regions[message.FromRegion].Restore.Version {
		return
	}
	if leader := h.findShardLeader(message.Shard); leader != nil {
		leader.receiveRegionMessage(message)
		return
	}
	h.sendFollowerAck(from, message)
	if envelope := h.getLeaderEnvelope(int(message.Shard)); envelope != nil && from.Region() != h.region {
		envelope.RegionMessages = append(envelope.RegionMessages, message)
	}
}

// Tick runs the timers.
func (h *Host) Tick() {
	if h.err != nil {
		return
	}
	h.now = h.Clock.Elapsed()
	h.router.handleTick()
	h.fragments.dropExpired(h.now)
	if h.disk.stalled {
		h.raiseAlarm("the disk is stalled")
		return
	}
	h.updateWallTime()
	h.disk.migrateTo(h.Cluster.GetClusterVersion())
	h.tickStartup()
	if !h.startup.running {
		return
	}
	if h.reconcileReplicas(); h.err != nil {
		return
	}
	for _, replica := range h.replicas {
		replica.getGroup().Tick(h.now)
		replica.handleTick()
	}
	h.tickRepair()
	for _, key := range h.disk.wal.GetStaleKeys() {
		switch group := h.findGroup(key); {
		case group != nil:
			group.StartCheckpoint()
		case h.isSuspended(key):
			h.disk.append(key, true, h.repair.suspended[key].stored.Encode())
		case key == nodeRecordKey:
			h.disk.storeNodeRecord()
		case key == witnessTableKey:
			h.disk.storeWitnessTable(h.now)
		default:
			h.disk.append(key, true, nil) // The tombstone of a deleted replica.
		}
	}
}

// Flush ends a turn: it proposes, applies, starts a sync and sends. After an error the Host must be closed.
func (h *Host) Flush() error {
	h.now, h.flushTime = h.Clock.Elapsed(), 0
	for worked := h.startup.running; h.recoverFromDamage(); worked = false {
		if local := h.outbox.takeLocal(); local != nil {
			h.dispatchEnvelope(h.Node, local)
		}
		for _, replica := range h.replicas {
			if h.startup.running && h.err == nil {
				replica.flush()
				worked = replica.getGroup().Process() || worked
			}
		}
		if !worked && h.outbox.local == nil && h.err == nil {
			h.disk.flush(h.now)
			h.sendEnvelopes()
			break
		}
	}
	return h.err
}

// Close answers every pending request. The Host must not be used afterwards.
func (h *Host) Close() {
	h.recordFailure(fmt.Errorf("node %s is closed", h.Cluster.GetNode(h.Node).Name))
	h.router.failAll("the node is stopping")
}

// BeginShutdown makes the node hand over every group that it leads.
func (h *Host) BeginShutdown() { h.stopping = true }

// IsLeading reports whether the node leads any group.
func (h *Host) IsLeading() bool {
	return h.startup.running && slices.ContainsFunc(h.replicas, func(replica groupReplica) bool { return replica.getGroup().IsRaftLeader() })
}

// recordFailure stops the host at the end of the turn, before anything more is sent or stored. A nil err is ignored.
// For a damaged file of a shard, only that replica stops: see recoverFromDamage.
func (h *Host) recordFailure(err error) {
	if err == nil {
		return
	}
	if damage := findShardDamage(err); damage != nil {
		h.repair.reported = append(h.repair.reported, damage)
	}
	if h.err == nil || findShardDamage(h.err) != nil {
		h.err = err
	}
}

func (h *Host) canLead() bool {
	return h.startup.running && !h.stopping && h.now >= h.disk.unfitUntil &&
		!slices.ContainsFunc(h.replicas, func(replica groupReplica) bool {
			shard, isShard := replica.(*shardReplica)
			return isShard && !shard.IsCurrent()
		})
}

// groupNode adapts a Host to raftgroup.Node.
type groupNode struct{ *Host }

func (n groupNode) GetEnvelope(to config.NodeID, bulk bool) *wire.Envelope {
	return n.getEnvelope(to, bulk)
}
func (n groupNode) AppendRecord(group uint32, base bool, record []byte) {
	n.disk.append(group, base, record)
}
func (n groupNode) AfterSync(done func())           { n.disk.wal.AfterSync(done) }
func (n groupNode) IsStopping() bool                { return n.stopping }
func (n groupNode) CanLead(node config.NodeID) bool { return n.now < n.fitUntil[node.Index()] }
func (n groupNode) IncrementCounter(name string)    { n.counters[name]++ }
func (n groupNode) Fail(err error)                  { n.recordFailure(err) }

func (n groupNode) GetIncarnation(node config.NodeID) uint64 {
	if node == n.Node {
		return n.disk.record.Starts[0].Incarnation
	}
	return n.disk.witnessTable.GetRecord(node).GetIncarnation()
}
