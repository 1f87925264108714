package replica

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/background"
	"woodhaven.example/escrowdb/internal/core/coordinator"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/relay"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard"
	"woodhaven.example/escrowdb/internal/core/shard/payeetable"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// Host is everything that one node does, apart from I/O.
//
// A driver calls Receive, Submit and Tick with its inputs, runs the storage scheduler's completions, and then calls
// Flush. All of it happens on one goroutine. Whatever arrived in one turn shares one Raft entry per group, one sync
// of the write-ahead log, and one message per peer, so the cost per payment falls as the load rises.
type Host struct {
	*turn.Context
	options           Options
	supportedVersions version.Range
	isGateway         bool
	// requestCount is the number of clients' requests, apart from those for the status.
	requestCount uint64
	// noticeTimer limits a gateway's requests for leader notices.
	noticeTimer timing.Timer

	disk       *disk
	withdrawal withdrawalState
	startup    startup
	membership membership
	split      splitState
	reopening  reopening
	verifier   *diskVerifier
	repairer   *repairer
	idleShare  background.IdleShare
	activity   postingActivity
	header     turnHeader
	load       pace.LoadMeter
	outbox     *outbox.Outbox
	pulses     pulses
	network    *relay.Network
	fragments  outbox.Assembler
	router     *router.Router
	directory  *shard.Directory
	// archive is nil if the region has none.
	archive *archive.Cache

	// replicas lists this node's replicas, and shards indexes those of shards by number.
	replicas    []groupReplica
	shards      []*shard.Replica
	coordinator *coordinator.Replica
	groupNode   *groupNode
}

// groupReplica is a replica of a shard or of the coordinator.
type groupReplica interface {
	// Start joins the Raft group.
	Start(startGroup raftgroup.StartFunc) error
	GetGroup() *raftgroup.Group
	// ObserveNewLeader is called when any group of the region has a new leader.
	ObserveNewLeader(group int)
	// Tick runs timers and background work.
	Tick()
	// Flush proposes and sends what this turn has gathered.
	Flush()
}

// coordinatorReplica passes the membership that the coordinator has committed to the node at every tick.
type coordinatorReplica struct {
	*coordinator.Replica
	adoptMembership func(committed *wire.Membership)
}

func (c coordinatorReplica) Tick() { c.adoptMembership(c.GetMembership()) }

// NewHost opens a node's disk. The node serves once its witnesses have vouched for the disk.
func NewHost(options Options) (*Host, error) {
	opened, records, err := openNodeDisk(&options)
	if err != nil {
		return nil, err
	}
	h := &Host{
		Context: turn.NewContext(options.Cluster, options.Node, options.Tuning, options.Random, options.Logger),
		options: options, fragments: outbox.Assembler{}, disk: opened, isGateway: options.Cluster.IsGateway(options.Node),
		reopening:  reopening{settledPeers: map[config.NodeID]settledPeer{}},
		membership: membership{sendTimes: map[config.NodeID]time.Duration{}},
	}
	h.membership.isConfirmed = len(opened.record.Starts) > 0
	h.GetProbeSilence = options.GetProbeSilence
	h.network = relay.New(relay.NewEnvironment(h.Context), options.Network)
	h.Now, h.outbox = options.Clock.Elapsed(), outbox.New(outbox.NewEnvironment(h.Context), h.network)
	h.directory = shard.NewDirectory(payeetable.NewEnvironment(h.Context), h.shards)
	h.Recovery = background.Budget{ReadClock: options.Clock.Elapsed, IsUrgent: true}
	h.HistoryReads.ReadClock, h.Backfill.ReadClock = options.Clock.Elapsed, options.Clock.Elapsed
	h.Background.ReadClock, h.options.Scheduler = options.Clock.Elapsed, h.Background.WrapScheduler(h.Backfill.WrapScheduler(options.Scheduler))
	h.ApplyTimer = turn.ApplyTimer{ReadClock: options.Clock.Elapsed}
	h.supportedVersions, h.archive = version.GetSupported(), newArchiveCache(h.Context, options.Archive)
	h.router = router.New(router.NewEnvironment(h.Context), h.outbox)
	h.ClusterVersion = h.disk.record.FormatVersion
	h.verifier = &diskVerifier{
		Context: h.Context, fs: options.FS, disk: h.disk, outbox: h.outbox, skipsCheck: options.SkipWitnessCheck, confirmedGroups: map[int]bool{},
		hasDurableConfiguration: h.hasDurableConfiguration,
	}
	h.repairer = newRepairer(h.Context, &h.options, h.disk, h.outbox, h.shards, h)
	h.groupNode = &groupNode{
		clock: &h.Clock, topology: &h.Topology, diagnostics: &h.Diagnostics, counters: h.Counters,
		outbox: h.outbox, disk: h.disk, load: &h.load, membership: &h.membership, findGroup: h.findGroup,
		latenessTable: newLatenessTable(&h.Topology, h.Tuning.LatenessPeriod, h.Now),
	}
	if h.pulses = h.newPulses(); h.isGateway {
		return h, h.beginGateway()
	}
	return h, h.beginStartup(records)
}

// findGroup returns this node's running replica of the group with the index group, or nil.
func (h *Host) findGroup(group int) *raftgroup.Group {
	switch {
	case h.IsShardGroup(group) && h.shards[group] != nil:
		return h.shards[group].GetGroup()
	case group == h.GetCoordinatorGroup() && h.coordinator != nil:
		return h.coordinator.GetGroup()
	}
	return nil
}

// findGroupByNumber is findGroup for the number in the write-ahead log.
func (h *Host) findGroupByNumber(number uint32) *raftgroup.Group {
	return h.findGroup(h.GetGroupIndex(number))
}

// findShardLeader returns the leader of shard if it is on this node, or nil.
func (h *Host) findShardLeader(shard uint32) *shard.Leader {
	if int(shard) < h.ShardCount && h.shards[shard] != nil {
		return h.shards[shard].GetLeader()
	}
	return nil
}

// Receive processes a message from another node.
func (h *Host) Receive(from config.NodeID, payload []byte) {
	if h.Err != nil || h.Cluster.GetNode(from) == nil {
		return
	}
	h.Now = h.options.Clock.Elapsed()
	h.groupNode.observeArrival(from)
	from, payload, found := h.network.Receive(from, payload)
	if !found {
		return
	}
	for _, proxied := range h.receiveEnvelope(from, payload).GetProxiedEnvelopes() {
		if h.outbox.ReceiveProxied(from, proxied) {
			h.groupNode.observeArrival(config.NodeID(proxied.Source))
			h.network.ObserveArrival(config.NodeID(proxied.Source))
			h.receiveEnvelope(config.NodeID(proxied.Source), proxied.Payload)
		}
	}
}

// receiveEnvelope processes the messages of from in payload. It returns nil if it rejects the envelope.
func (h *Host) receiveEnvelope(from config.NodeID, payload []byte) *wire.Envelope {
	if h.Err != nil || h.Cluster.GetNode(from) == nil {
		return nil
	}
	h.Now = h.options.Clock.Elapsed()
	envelope, err := h.fragments.DecodeEnvelope(from, payload, h.Now, h.Counters)
	if err != nil {
		h.RaiseAlarm(fmt.Sprintf("node %s sent a malformed message", h.Cluster.GetNode(from).Name))
		return nil
	}
	if h.disk.stalled {
		h.acknowledgeStatuses(from, envelope)
		return envelope
	}
	if envelope.ClusterVersion > h.ClusterVersion {
		if err := h.supportedVersions.Check("a peer's cluster version", envelope.ClusterVersion); err != nil {
			h.RaiseAlarm(err.Error())
			return nil
		}
		h.raiseClusterVersion(envelope.ClusterVersion)
	}
	if !h.exchangeConfiguration(from, envelope) || !h.receiveRegionCounts(from, envelope) {
		return nil
	}
	if h.isGateway {
		h.WallTime.AdoptLeaderTime(envelope, h.Now)
	} else {
		if h.WallTime.ObserveEnvelope(from, envelope, h.Now) {
			h.outbox.GetEnvelope(from, false)
		}
		h.disk.witnessTable.Observe(from, envelope.Disk)
		h.verifier.receiveWitnessMessages(from, envelope)
	}
	if from.Region() == h.Region {
		h.groupNode.observeEligibility(from, envelope.CanLead)
		if envelope.Lateness != nil {
			h.groupNode.received[from] = envelope.Lateness
		}
		h.exchangeWithdrawals(from, envelope)
	}
	h.outbox.ObserveEnvelope(from, envelope)
	h.dispatchEnvelope(from, h.exchangeShardCount(from, envelope))
	h.confirmConfiguration(from, envelope)
	return envelope
}

// acknowledgeStatuses is all that a node with a stalled disk does with envelope. Other regions would take silence for a partition.
func (h *Host) acknowledgeStatuses(from config.NodeID, envelope *wire.Envelope) {
	for _, message := range envelope.RegionMessages {
		h.sendFollowerAck(from, message)
	}
}

// Tick runs the timers.
func (h *Host) Tick() {
	if h.Err != nil {
		return
	}
	h.Now = h.options.Clock.Elapsed()
	h.measureLateness()
	h.router.Tick()
	h.fragments.DropExpired(h.Now)
	if h.disk.stalled {
		h.RaiseAlarm("the disk is stalled")
		return
	}
	h.raiseClusterVersion(h.Cluster.GetClusterVersion())
	if h.network.Tick(); h.isGateway {
		h.tickGateway()
		return
	}
	h.tickStartup()
	if h.tickReopening(); !h.startup.running || h.Err != nil {
		return
	}
	if h.reconcileReplicas(); h.Err != nil {
		return
	}
	if h.HostedShardCount = len(h.replicas); h.coordinator != nil {
		h.HostedShardCount--
	}
	for _, replica := range h.replicas {
		replica.GetGroup().Tick(h.Now)
		replica.Tick()
	}
	if h.archive != nil {
		h.archive.Tick(h.Now)
	}
	h.updatePace()
	h.repairer.offerScrubStep()
	h.runBackgroundSlice()
	h.repairer.handleTick()
	h.tickUncertainTail()
	h.tickRecreation()
	h.tickSplit()
	for _, key := range h.disk.wal.GetStaleKeys() {
		if group := h.findGroupByNumber(key); group != nil {
			group.StartCheckpoint()
		} else {
			record, _ := h.encodeBaseRecord(key) // Only a running group can fail.
			h.disk.append(key, true, record)
		}
	}
}

// Flush ends a turn: it proposes, applies, starts a sync and sends. After an error the Host must be closed.
func (h *Host) Flush() error {
	h.updateWallTime()
	h.FlushTime = 0
	for worked := h.startup.running; h.repairer.recoverFromDamage(); worked = false {
		h.continueSplit()
		if local := h.outbox.TakeLocal(); local != nil {
			h.dispatchEnvelope(h.Node, local)
			h.outbox.ReleaseLocal(local)
		}
		h.directory.FlushLookups()
		for _, replica := range h.replicas {
			if h.startup.running && h.Err == nil {
				replica.Flush()
				worked = replica.GetGroup().Process() || worked
			}
		}
		if !worked && !h.outbox.HasLocal() && h.Err == nil {
			if h.flushPulses(); h.outbox.HasLocal() {
				continue
			}
			if !h.isGateway {
				h.disk.flush(h.Now)
				h.updateHeader()
			}
			h.outbox.Flush(h.fillHeader)
			h.endGroupTurns()
			break
		}
	}
	return h.Err
}

// endGroupTurns asks the driver for another turn at once if a group has left work until after its messages.
func (h *Host) endGroupTurns() {
	for _, replica := range h.replicas {
		if h.startup.running && replica.GetGroup().EndTurn() {
			h.FlushTime = h.Now + time.Nanosecond
		}
	}
}

// Close answers every pending request. The Host must not be used afterwards.
func (h *Host) Close() {
	h.RecordFailure(fmt.Errorf("node %s is closed", h.Cluster.GetNode(h.Node).Name))
	h.router.FailAll("the node is stopping")
}

// BeginShutdown makes the node hand over every group that it leads.
func (h *Host) BeginShutdown() { h.groupNode.isStopping = true }

// IsLeading reports whether the node leads any group.
func (h *Host) IsLeading() bool {
	return h.startup.running && slices.ContainsFunc(h.replicas, func(replica groupReplica) bool { return replica.GetGroup().IsRaftLeader() })
}

func (h *Host) canLead() bool {
	return h.startup.running && h.membership.isConfirmed && !h.groupNode.isStopping && h.Now >= h.disk.leaderIneligibleUntil &&
		!slices.ContainsFunc(h.replicas, func(replica groupReplica) bool {
			hosted, isShard := replica.(*shard.Replica)
			return isShard && (!hosted.IsReadyToLead() || hosted.IsBacklogged())
		})
}

// GetFlushDelay returns how soon the last Flush needs another, even without input. It returns false if it needs none.
func (h *Host) GetFlushDelay() (time.Duration, bool) { return h.FlushTime - h.Now, h.FlushTime != 0 }

// Submit starts a client's validated request. It calls done with index and the response by the request's timeout.
func (h *Host) Submit(request *wire.Request, index int, done func(index int, response *wire.Response)) {
	h.Now = h.options.Clock.Elapsed()
	switch {
	case request.Operation == wire.Operation_STATUS:
		status := h.getStatus()
		status.HotAccounts = h.listHotAccounts(int(request.PageSize))
		done(index, &wire.Response{Status: status})
	case h.Err != nil || h.disk.stalled:
		done(index, wire.NewFailure(wire.Code_UNAVAILABLE, "the node's disk is failing or stalled"))
	case h.Lifecycles.IsRetired(h.Region):
		done(index, wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("region %s is retired; send the request to its successor %s, or to any other region",
			h.Cluster.Regions[h.Region].Name, h.Cluster.Regions[h.Lifecycles.GetDecider(h.Region)].Name)))
	default:
		if h.requestCount++; h.isGateway && request.Account != "" {
			h.withdrawal.rates.CountRequest(request.Account, h.ShardCount)
		}
		h.router.Submit(request, index, done)
	}
}

// turnHeader holds the fields that all envelopes of a turn share.
type turnHeader struct {
	canLead bool
	// diskPosition is replaced, not modified, since an envelope may outlast its turn.
	diskPosition *wire.DiskPosition
}

func (h *Host) updateHeader() {
	h.header.canLead = h.canLead()
	// The other fields of the position are fixed once the node runs.
	if position := h.header.diskPosition; position == nil || position.Sequence != h.disk.wal.GetSequence() {
		h.header.diskPosition = h.verifier.getDiskPosition()
	}
}

// fillHeader sets the fields of an outgoing envelope that describe this node.
func (h *Host) fillHeader(to config.NodeID, bulk bool, envelope *wire.Envelope) {
	h.stampVersions(envelope)
	h.stampRegionCounts(envelope)
	if h.isGateway {
		return
	} else if h.IsGateway(to) {
		h.WallTime.FillGatewayEnvelope(envelope, h.Now)
		return
	}
	if !bulk {
		h.WallTime.FillEnvelope(to, envelope, h.Now)
		h.attachWeights(envelope)
		envelope.Lateness = h.groupNode.TakeReport(to)
	}
	envelope.CanLead = h.header.canLead
	if !h.verifier.check.IsAwaitingAnswer(to) {
		envelope.Disk = h.header.diskPosition
	}
}
