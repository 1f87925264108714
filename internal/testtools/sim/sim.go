// Package sim runs a whole cluster of production replica.Hosts on a simulated clock, network and disks.
//
// A run is a pure function of its Options. It draws a topology, tuning, traffic and faults from the seed, applies the
// faults under load, heals them, and requires convergence. internal/testtools/checker judges what the clients saw.
package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// smallCutSize makes the backlogs of drawn traffic take several cuts. Half of the seeds use it.
const smallCutSize = 16 << 10

// smallEnvelopeSize divides the envelopes of drawn traffic. One seed in smallEnvelopeSeedInterval uses it.
const smallEnvelopeSize, smallEnvelopeSeedInterval = 512, 13

// Options selects a run.
type Options struct {
	Seed uint64
	// Faults lists the kinds of fault that the seed may choose from; see ListFaults. Empty means none.
	Faults []string
	// Duration overrides the drawn length of the load.
	Duration time.Duration
	// WarmUp is the start of the load that Metrics omits.
	WarmUp time.Duration
	// Workload replaces the drawn traffic. The run then uses the default topology and production tuning, so that its
	// latencies are comparable.
	Workload *workload.Spec
	// AccountCount and Rate override those of Workload.
	AccountCount int
	Rate         float64
	// NodeCount, per region, and ShardCount apply with Workload. The defaults are 3 and 4.
	NodeCount, ShardCount int
	// GatewayCount, per region, overrides the drawn one. With Workload, the gateways get all requests unless RouteToLeaders is set.
	GatewayCount int
	// RegionCount applies with Workload, and selects the first regions of the default topology. The default is all.
	RegionCount int
	// IsSingleCore applies with Workload, and selects the tuning of one-core machines.
	IsSingleCore bool
	// RouteToLeaders sends each operation to its shard's preferred leader, as the SDK does, instead of a random node.
	RouteToLeaders bool
	// ChargesCPU gives each node one core during the load, with the costs of cpu.go. It excludes faults.
	ChargesCPU bool
	// StealsCPU applies with ChargesCPU, and periodically takes CPU time from all nodes at once.
	StealsCPU bool
	// SlowShare applies with ChargesCPU, and is the fraction of the machines that a busy host slows down at any time.
	SlowShare float64
	// ClientCount applies with ChargesCPU, and is the number of SDK clients per region. With 0, each operation is a unary call.
	ClientCount int
	// ReadsInSession makes the account reads of Workload session reads, with the token of the account's last payment.
	ReadsInSession bool
	// SkipsVerification ends the run when the load has been answered. Only the answers are then checked, not the final state.
	SkipsVerification bool
	// ChangeMembership adds, drains and removes nodes of two regions during the load.
	ChangeMembership bool
	// SplitsShards doubles the shards during the load, which otherwise only some seeds do. It excludes ChangeMembership.
	SplitsShards bool
	// RetiresRegion retires a region during the load, which otherwise only some seeds do. It excludes ChangeMembership and SplitsShards.
	RetiresRegion bool
	// AddsRegion adds the last region during the load, which otherwise only some seeds do. It excludes the three options above.
	AddsRegion bool
	// EnvelopeSize overrides that of turn.Tuning.
	EnvelopeSize int
	// MemorySize, unless it is 0, replaces that of turn.Tuning.
	MemorySize int
	// Log, if set, receives the faults and the nodes' logs, with simulated times.
	Log io.Writer
	// Abort, if set, must be buffered. An error in it fails the run before its next event.
	Abort <-chan error
	// SkipWitnessCheck is passed to every node. With the rollback fault it is a planted bug.
	SkipWitnessCheck bool
	// retiresLater announces to the traffic that a test calls startRetirementWithoutLoad.
	retiresLater bool
}

// Result is the outcome of a run.
type Result struct {
	// Err lists the broken promises, or holds a panic. It is nil if the run passed.
	Err error
	// Counters sums the counters of every Host, and adds the simulator's own with the prefix "sim_".
	Counters map[string]uint64
	// TraceHash covers every message and its time. Two runs with equal Options have equal hashes.
	TraceHash uint64
	Metrics   Metrics
	// Usage is set for a Workload without faults or membership changes.
	Usage *UsageReport
}

// simulation is the state of one run.
//
// Nodes, the network and the clients are driven by events. The phases of a run and the choice of faults are sequential
// code, which blocks by running events.
type simulation struct {
	eventLoop
	options  Options
	scenario scenario
	random   source
	logger   *slog.Logger
	counters map[string]uint64
	trace    *xxhash.Digest

	// cluster is the merge of every configuration that a node has run.
	cluster    *config.Cluster
	operator   *operator
	nodes      []*node
	regions    []*region
	network    *network
	client     *client
	checker    *checker.Checker
	tokenNames tokenNameChecker
	usage      *UsageReport

	termWinners map[groupTerm]termWinner

	clockMonitor   clockMonitor
	silenceMonitor silenceMonitor
	// recreationDelay is 0 unless the nodes re-create replicas.
	recreationDelay time.Duration
}

// runFailure is the panic value that ends a run early.
type runFailure struct{ error }

func failRun(format string, arguments ...any) { panic(runFailure{fmt.Errorf(format, arguments...)}) }

func newSimulation(options Options) *simulation {
	s := &simulation{
		eventLoop: eventLoop{abort: options.Abort},
		options:   options, random: source{rand.New(rand.NewPCG(options.Seed, 0))},
		counters: map[string]uint64{}, trace: xxhash.New(), termWinners: map[groupTerm]termWinner{},
	}
	s.logger, s.clockMonitor.writes = s.newLogger(), map[string]timedWrite{}
	return s
}

// Run executes one run. Runs share no state, so they may execute concurrently.
func Run(options Options) Result {
	s := newSimulation(options)
	result := Result{Err: s.catchFailure(s.runPhases), Counters: s.counters}
	result.TraceHash, result.Usage = s.trace.Sum64(), s.usage
	s.counters["sim_milliseconds"] = uint64(s.now.Milliseconds())
	s.counters["sim_events"] = s.sequence
	if s.checker != nil {
		report := s.checker.Check()
		for _, violation := range report.Violations {
			result.Err = errors.Join(result.Err, errors.New(violation.String()))
		}
		s.counters["sim_confirmed"] = uint64(report.ConfirmedCount)
		s.counters["sim_justified_refusals"] = uint64(report.JustifiedRefusalCount)
		s.counters["sim_false_refusals"] = uint64(report.FalseRefusalCount)
		result.Metrics = s.client.computeMetrics()
	}
	return result
}

// catchFailure returns the failRun or the panic that ends run.
func (s *simulation) catchFailure(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runFailure:
			err = fmt.Errorf("at %v: %w", s.now, cause.error)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.now, cause, debug.Stack())
		}
	}()
	run()
	return nil
}

func (s *simulation) runPhases() {
	s.scenario = drawScenario(s.random, s.options)
	if s.options.Workload == nil && s.options.Seed%smallEnvelopeSeedInterval == 7 {
		s.scenario.tuning.EnvelopeSize = smallEnvelopeSize
	}
	s.scenario.tuning.EnvelopeSize = cmp.Or(s.options.EnvelopeSize, s.scenario.tuning.EnvelopeSize)
	s.scenario.tuning.MemorySize = cmp.Or(s.options.MemorySize, s.scenario.tuning.MemorySize)
	if s.options.Workload == nil && s.options.Seed/4%2 == 1 {
		s.scenario.tuning.CutSize = smallCutSize
	}
	if s.hasZoneFaults() {
		setZoneSize(s.scenario.cluster, minZoneSize+s.random.IntN(maxZoneSize-minZoneSize+1))
	}
	hasStaticRights := s.useStaticRights()
	s.selectClusterVersion()
	s.drawGateways()
	s.selectRecreationDelay()
	s.logger.Info("scenario", "value", s.scenario.String())
	injector := newInjector(s)
	s.startCluster()
	s.drawArchive()
	traffic := s.newTraffic()
	s.checker = checker.New(checker.Options{
		Regions: s.scenario.topology.Regions, GetAccountID: traffic.getAccountID,
		DeadlineSlack: deadlineSlack, Exclusive: true, StaticRights: hasStaticRights,
	})
	s.waitUntilRecovered()
	if s.operator.split != nil {
		s.operator.split.addNodes()
	}
	healthySince := s.now
	s.startSilenceMonitor()
	s.client.openAccounts(traffic.listOpenings())
	s.client.isLoading = true
	s.setProcessors(s.options.ChargesCPU)
	traffic.startLoad()
	s.operator.scheduleUpgrade()
	if s.operator.split != nil {
		s.operator.split.scheduleSplit()
	}
	s.operator.retirement.scheduleRetirement()
	s.operator.addition.scheduleAddition()
	var meter *usageMeter
	if s.options.Workload != nil && len(s.options.Faults) == 0 && !s.options.ChangeMembership && !s.options.AddsRegion {
		meter = startUsageMeter(s)
	}
	s.checker.RecordHealthyPeriod(healthySince, injector.injectFaults())
	if meter != nil {
		s.usage = meter.buildReport()
	}
	injector.healAll()
	s.watchHeal()
	s.operator.addition.waitUntilFinished()
	s.client.isLoading = false
	s.setProcessors(false)
	if s.options.SkipsVerification {
		s.client.waitForCalls()
	} else {
		s.runFinalPhases(injector)
	}
	for _, node := range s.nodes {
		node.collectCounters()
	}
	if count := s.counters["archive_unhandled_misses"]; count > 0 {
		failRun("%d reads of the archive came from code that cannot wait for it", count)
	}
	if count := s.counters["replica_differences"]; count > 0 {
		failRun("%d comparisons found replicas that differ at the same applied index", count)
	}
}

func (s *simulation) runFinalPhases(injector *injector) {
	s.verifyCluster()
	injector.verifyRepairs()
	s.silenceMonitor = silenceMonitor{} // A closed region causes refusals too.
	if !s.operator.retirement.allowsFinalPhases() {
		return
	}
	switch {
	case s.options.ChangeMembership:
	case s.hasZoneFaults() && !s.cluster.IsRetired(0):
		s.requireProgressWithFailedZone()
		return
	case injector.losesRegion:
		s.undoObjectDamage()
		s.loseAndRestoreRegion()
	case s.options.Seed%brokenLinkSeedInterval == 0 && slices.Contains(s.options.Faults, "partition"):
		s.requireProgressWithBrokenLink()
	case s.options.Seed%brokenLinkSeedInterval == 2 && slices.Contains(s.options.Faults, "pause"):
		s.checkAnswersInLongOutage()
	case s.options.Seed%2 == 1:
		injector.runDiskPhases()
	}
	if s.options.Seed%durableLossSeedInterval == 0 && slices.Contains(s.options.Faults, "restore") && !s.options.ChangeMembership && !injector.losesRegion {
		s.waitUntilRecovered()
		s.undoObjectDamage()
		s.loseRegionAfterDurableReply()
	}
}

func (s *simulation) newLogger() *slog.Logger {
	if s.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.options.Log, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.StringValue(fmt.Sprintf("%.4f", s.now.Seconds()))
			}
			return attribute
		},
	}))
}
