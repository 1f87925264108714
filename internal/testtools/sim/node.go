package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/fairqueue"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

const (
	// reopenDelay is the driver's wait after an error that leaves the disk usable.
	reopenDelay = time.Second
	// handoverTimeout bounds a graceful stop's wait for other nodes to take over leadership.
	handoverTimeout = time.Second
	// maxGatewayCostPerBatch is about what the gateways' frames of one iteration cost the production driver on a slow core.
	maxGatewayCostPerBatch = 20 * time.Millisecond
)

// epoch is the wall time at which every run starts.
var epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

type region struct {
	nodes []*node
	// servers lists the nodes that are neither witnesses nor gateways.
	servers, gateways []*node
	// routedClients has one element per SDK client, from the first request through gateways.
	routedClients    []*routedClient
	converter        *server.Converter
	converterCluster *config.Cluster
	// placement is that of the initial configuration, or the current one in a run that splits its shards.
	placement [][]config.NodeID
	// damagedNode lost data, and has not been seen to recover since.
	damagedNode *node
	triggers    []*trigger
	// store is nil unless the run archives.
	store *objectStore
}

// node is a machine. It outlives its processes and its disks.
type node struct {
	s    *simulation
	id   config.NodeID
	name string
	// index is into simulation.nodes.
	index   int
	disk    *memfs.FS
	process *process
	// processor is nil unless Options.ChargesCPU applies.
	processor *processor

	// cluster is the content of the configuration file.
	cluster *config.Cluster
	// reopenedCluster, if set, replaces it at the next start, which stands for a reopening within the process.
	reopenedCluster *config.Cluster
	// isAbsent means that the node has not been added yet, or has been removed.
	isAbsent bool
	// stopCount is the number of active faults that keep the node stopped.
	stopCount   int
	clockOffset time.Duration
	pausedUntil time.Duration
	// slowDiskDelay is added to every disk operation until slowDiskUntil.
	slowDiskDelay, slowDiskUntil time.Duration
	// delayedTasks holds, by lane, a function that completes the latest such operation early.
	delayedTasks [storage.LaneCount]func()
	laneStalls   [storage.LaneCount]laneStall
	// isCorrupt means that the disk has a damaged byte, which the node may not have read yet.
	isCorrupt bool
	// isRolledBack lets the node discard its disk although it is not its region's damagedNode.
	isRolledBack bool
}

// process is one life of a Host. It is the Host's driver, clock, network and scheduler.
type process struct {
	*node
	host      *replica.Host
	startedAt time.Duration
	inputs    []func()
	// flushTime is when the earliest delayed flush is scheduled.
	flushTime time.Duration
	// nextCost is the CPU time of the next batch. The node counts as paused during it.
	nextCost time.Duration
	// gatewayMessages wait for a batch, unless scenario.byteCost is 0.
	gatewayMessages fairqueue.Queue[config.NodeID, message]
	// spareInputs is the buffer that inputs alternates with.
	spareInputs []func()
	lanes       [storage.LaneCount][]diskTask
	calls       []*call
	// taskCounts counts, by lane, the disk operations that have started.
	taskCounts   [storage.LaneCount]uint64
	wonTermCount uint64
	pacer        pace.Pacer
	meter        tickMeter
	// blockedProbeTimes holds, by region, when getProbeSilence last found no node that would echo.
	blockedProbeTimes [config.MaxRegions]time.Duration
	// streams is indexed by client.
	streams []*executeStream
	// acceptedCluster is the last configuration that the operator has sent to this process, or nil.
	acceptedCluster *config.Cluster
}

type diskTask struct {
	work func() error
	done func()
}

func (s *simulation) startCluster() {
	cluster := s.scenario.cluster
	s.cluster = cluster
	addition := newAdditionOperator(s)
	for index := range cluster.Regions {
		s.regions = append(s.regions, &region{converter: server.NewConverter(cluster, index), placement: cluster.PlaceGroups(index)})
	}
	for id, settings := range cluster.IterateNodes() {
		created := &node{s: s, id: id, name: settings.Name, index: len(s.nodes), disk: memfs.New(), cluster: s.cluster}
		if created.isAbsent = addition.isUnopened(id.Region()); !created.isAbsent {
			if err := replica.Format(created.disk, s.cluster, id); err != nil {
				failRun("format %s: %w", created.name, err)
			}
		}
		s.nodes = append(s.nodes, created)
		home := s.regions[id.Region()]
		home.nodes = append(home.nodes, created)
		if settings.Gateway {
			home.gateways = append(home.gateways, created)
		} else if !settings.Witness {
			home.servers = append(home.servers, created)
		}
		s.scheduleAfter(s.random.drawUniform(20*time.Millisecond), created.startProcess)
	}
	s.operator = startOperator(s)
	s.operator.addition = addition
	s.network, s.client = newNetwork(s), &client{s: s}
}

// startProcess does nothing if the node runs already, or if a fault keeps it stopped.
func (n *node) startProcess() {
	if n.process != nil || n.stopCount > 0 || n.isAbsent {
		return
	}
	s := n.s
	s.logger.Info("start", "node", n.name)
	p := &process{node: n, startedAt: s.now}
	n.process = p
	cluster := cmp.Or(n.reopenedCluster, n.cluster)
	n.reopenedCluster = nil
	host, err := replica.NewHost(replica.Options{
		Cluster: cluster, OnCluster: n.storeCluster, Node: n.id, FS: n.disk, Scheduler: p, Network: p, Clock: p,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: s.logger.With("node", n.name),
		Tuning: s.scenario.tuning, Archive: p.getArchive(), Pacer: &p.pacer, SkipWitnessCheck: s.options.SkipWitnessCheck,
		RecreationDelay: s.recreationDelay, GetResources: getAmpleResources, SampleUtilization: n.sampleUtilization, ReadCPUTime: p.meter.getCPUTime,
		GetProbeSilence: p.getProbeSilence,
	})
	if err != nil {
		p.handleError(err)
		return
	}
	p.host = host
	p.scheduleTick(0)
}

// killProcess ends the process at once. Its unsynced writes stay in the page cache.
func (n *node) killProcess() {
	p := n.process
	if p == nil {
		return
	}
	n.collectCounters()
	n.process = nil
	for _, pending := range p.calls {
		pending.abort()
	}
}

// cutPower may interrupt disk work that is in progress, such as between a write and its sync.
func (n *node) cutPower() {
	random := n.s.random
	if p := n.process; p != nil {
		for _, tasks := range p.lanes {
			if len(tasks) > 0 {
				n.disk.FailAfter(random.IntN(4))
				_ = tasks[0].work()
			}
		}
	}
	n.killProcess()
	n.disk.Crash(random.Rand)
}

// stopGracefully hands over leadership, and then ends the process and calls stopped.
func (n *node) stopGracefully(stopped func()) {
	p, deadline := n.process, n.s.now+handoverTimeout
	var poll func()
	poll = func() {
		if p != nil && p.isAlive() {
			if p.host.IsLeading() && n.s.now < deadline {
				n.s.scheduleAfter(n.s.scenario.tickInterval, poll)
				return
			}
			p.closeHost()
		}
		stopped()
	}
	if p != nil {
		p.enqueueInput(p.host.BeginShutdown)
	}
	poll()
}

func (n *node) replaceDisk(disk *memfs.FS) {
	n.disk, n.isCorrupt, n.isRolledBack = disk, false, false
	n.s.regions[n.id.Region()].damagedNode = n
}

// quarantineDisk keeps only the files that the production driver keeps.
func (n *node) quarantineDisk() {
	emptied := memfs.New()
	names, err := n.disk.List()
	for _, name := range names {
		if replica.IsExposureFile(name) {
			content, _ := storage.ReadFile(n.disk, name) // The host also takes a damaged file for an empty one.
			err = errors.Join(err, storage.WriteFile(emptied, name, content))
		}
	}
	if err != nil {
		failRun("quarantine the disk of %s: %w", n.name, err)
	}
	n.replaceDisk(emptied)
}

func (n *node) collectCounters() {
	if n.process != nil && n.process.host != nil {
		for name, value := range n.process.host.GetCounters() {
			n.s.counters[name] += value
		}
	}
}

func (p *process) isAlive() bool { return p.process == p }

func (p *process) closeHost() {
	if p.host != nil {
		p.host.Close()
		if err := p.host.RestoreDeletedFiles(); err != nil {
			p.s.logger.Warn("cannot copy deleted files", "node", p.name, "error", err)
		}
	}
	p.killProcess()
}

// handleError does what the production driver does, and fails the run if no injected fault explains err.
func (p *process) handleError(err error) {
	s := p.s
	s.logger.Warn("host failed", "node", p.name, "error", err)
	p.closeHost()
	switch {
	case errors.Is(err, replica.ErrRegionAdded) && p.host != nil:
		p.reopenedCluster = p.host.Cluster
		s.scheduleAfter(s.random.drawUniform(50*time.Millisecond), p.startProcess)
	case errors.Is(err, replica.ErrRemoved) && s.operator.addition.isDiscarded(p.node):
	case errors.Is(err, replica.ErrDiskUnusable) || errors.Is(err, storage.ErrCorrupt):
		if s.regions[p.id.Region()].damagedNode != p.node && !p.isRolledBack {
			failRun("%s discarded an undamaged disk: %w", p.name, err)
		}
		s.counters["sim_discarded_disks"]++
		p.quarantineDisk()
		s.scheduleAfter(time.Millisecond, p.startProcess)
	case errors.Is(err, replica.ErrRemoved) && p.isAbsent:
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, memfs.ErrInjected):
		s.counters["sim_disk_errors"]++
		s.scheduleAfter(reopenDelay, p.startProcess)
	default:
		failRun("%s failed: %w", p.name, err)
	}
}

func (p *process) scheduleTick(delay time.Duration) {
	p.s.scheduleAfter(delay, func() {
		if p.isAlive() {
			p.enqueueInput(p.runTick)
			p.sweepCalls()
			p.scheduleTick(max(p.s.scenario.tickInterval, p.pausedUntil-p.s.now))
		}
	})
}

// runTick offers the host the configuration that the process has accepted, as a real node does at every tick.
func (p *process) runTick() {
	if p.acceptedCluster != nil {
		p.host.SetCluster(p.acceptedCluster)
	}
	p.host.SetTickWait(p.measureTick())
	p.host.Tick()
}

// enqueueInput adds input to the next batch of the event loop.
func (p *process) enqueueInput(input func()) {
	if p.inputs = append(p.inputs, input); len(p.inputs) == 1 {
		p.s.scheduleAfter(p.s.random.drawUniform(p.s.scenario.batchDelay), p.runBatch)
	}
}

// receiveMessage adds sent to a batch. Like the production driver, it leaves those from gateways to takeGatewayMessages.
func (p *process) receiveMessage(sent message) {
	if p.s.scenario.byteCost > 0 && sent.from.isGateway() {
		p.gatewayMessages.AddItem(sent.from.id, sent)
		p.enqueueInput(func() {})
	} else {
		p.enqueueInput(func() { p.host.Receive(sent.from.id, sent.payload) })
	}
}

func (p *process) takeGatewayMessages() {
	for endCost := p.nextCost + maxGatewayCostPerBatch; p.nextCost < endCost && p.gatewayMessages.CountItems() > 0; {
		sent := p.gatewayMessages.TakeItem()
		p.nextCost += time.Duration(len(sent.payload)) * p.s.scenario.byteCost
		p.inputs = append(p.inputs, func() { p.host.Receive(sent.from.id, sent.payload) })
	}
}

func (p *process) runBatch() {
	if !p.isAlive() {
		return
	}
	if resumeTime := max(p.pausedUntil, p.processor.getFreezeEnd(p.s.now)); resumeTime > p.s.now {
		p.s.scheduleAfter(resumeTime-p.s.now, p.runBatch)
		return
	}
	if p.takeGatewayMessages(); p.nextCost > 0 {
		p.pausedUntil, p.meter.cpuTime, p.nextCost = p.s.now+p.nextCost, p.meter.cpuTime+p.nextCost, 0
	}
	batch := p.inputs
	p.inputs = p.spareInputs[:0]
	for _, input := range batch {
		input()
	}
	clear(batch)
	if p.spareInputs = batch; p.gatewayMessages.CountItems() > 0 {
		p.enqueueInput(func() {})
	}
	err := p.host.Flush()
	p.checkElectionSafety()
	if p.fireTriggers(); err != nil {
		p.handleError(err)
	} else if delay, needed := p.host.GetFlushDelay(); needed && (p.flushTime <= p.s.now || p.s.now+delay < p.flushTime) {
		p.flushTime = p.s.now + delay
		p.s.scheduleAfter(delay, func() { p.enqueueInput(func() {}) })
	}
}

// Schedule implements storage.Scheduler.
func (p *process) Schedule(lane storage.Lane, work func() error, done func()) {
	if p.lanes[lane] = append(p.lanes[lane], diskTask{work, done}); len(p.lanes[lane]) == 1 {
		p.scheduleDiskTask(lane)
	}
}

func (p *process) scheduleDiskTask(lane storage.Lane) {
	s := p.s
	delay := s.scenario.diskDelay/2 + s.random.drawUniform(s.scenario.diskDelay/2) + p.chargeDiskTask(lane)
	p.taskCounts[lane]++
	isComplete := false
	var completeTask func()
	completeTask = func() {
		if !p.isAlive() || isComplete {
			return
		}
		if stall := &p.laneStalls[lane]; stall.count > 0 {
			stall.completeTask = completeTask
			return
		}
		isComplete = true
		task := p.lanes[lane][0]
		if err := task.work(); err != nil {
			p.handleError(err)
			return
		}
		if task.done != nil {
			p.enqueueInput(task.done)
		}
		if p.lanes[lane] = slices.Delete(p.lanes[lane], 0, 1); len(p.lanes[lane]) > 0 {
			p.scheduleDiskTask(lane)
		}
	}
	extraDelay := max(0, min(p.slowDiskDelay, p.slowDiskUntil-s.now))
	if s.scheduleAfter(delay+extraDelay, completeTask); extraDelay > 0 {
		p.delayedTasks[lane] = func() { s.scheduleAfter(delay, completeTask) }
	}
}

// Send implements replica.Network.
func (p *process) Send(to config.NodeID, bulk bool, payload []byte) {
	if p.fireTriggers(); to.Region() >= len(p.s.regions) {
		return // The region is retired.
	}
	receiver := p.s.regions[to.Region()].nodes[to.Index()]
	if receiver.process != nil && !p.isGateway() {
		receiver.process.nextCost += time.Duration(len(payload)) * p.s.scenario.byteCost
	}
	p.runAfterMessage(payload, true, func() { p.s.network.sendMessage(message{p.node, receiver, payload}, bulk) })
}

// Elapsed implements replica.Clock.
func (p *process) Elapsed() time.Duration { return p.s.now - p.startedAt }

// WallTime implements replica.Clock.
func (p *process) WallTime() int64 { return epoch.UnixNano() + int64(p.s.now+p.clockOffset) }
