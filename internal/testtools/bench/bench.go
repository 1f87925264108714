// Package bench runs a workload against a cluster, checks every answer, and reports latency, throughput and cost.
// docs/benchmarking.md describes a run and its report.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// Interface names the API through which payments and reads are sent.
type Interface string

// The interfaces.
const (
	InterfaceSDK  Interface = "sdk"  // The Go SDK, over batched streams.
	InterfaceGRPC Interface = "grpc" // Unary gRPC.
	InterfaceJSON Interface = "json" // HTTP with JSON.
)

const (
	// maxDuration bounds the per-second arrays.
	maxDuration = 24 * time.Hour
	// maxPaymentCount keeps the writes and postings of a run within the checker's 32-bit indexes.
	maxPaymentCount = 1_000_000_000
	maxConcurrency  = 1_000_000
	// accountPrefixLength random base-32 digits separate the accounts of runs on one cluster.
	accountPrefixLength = 5

	defaultBatchedConcurrency = 40_000
	defaultUnaryConcurrency   = 512

	verifiedBalanceCount = 1_000_000
)

// Options configures a run.
type Options struct {
	Endpoints *client.Endpoints
	Spec      *workload.Spec
	Interface Interface
	Seed      uint64
	// AccountSeed, unless it is 0, replaces Seed for the accounts' homes and opening balances.
	AccountSeed uint64
	// AccountPrefix starts the name of every account. It is random if empty.
	AccountPrefix string
	// ReuseAccounts continues with the accounts and balances of an earlier run with the same AccountPrefix and AccountSeed.
	ReuseAccounts bool
	// AccountCount and Rate override the Spec unless they are 0.
	AccountCount int
	Rate         float64
	Duration     time.Duration
	// Surge raises the rate for a part of Duration.
	Surge Surge
	// DeferRetries leaves a payment without an outcome to the final verification, instead of retrying it during the load.
	DeferRetries bool
	// RandomIDShare is the share of the payments whose ID is a random UUID instead of a time-ordered one.
	RandomIDShare float64
	// TwoRegionsShare is the share of the payments with durability two_regions.
	TwoRegionsShare float64
	// Concurrency is the number of outstanding operations in a closed loop. 0 selects a default for the Interface.
	Concurrency int
	// SettleTimeout bounds each wait for the cluster before and after the load.
	SettleTimeout time.Duration
	// AuditInterval is the time between audits during the load. 0 disables them.
	AuditInterval time.Duration
	// AssumeHealthy states that no fault occurs, which makes every false refusal a violation.
	AssumeHealthy bool
	// AssumeStaticRights states that the rights policy is even or shortfall, so that local_only refusals can be checked.
	AssumeStaticRights bool
	// Exclusive states that the cluster holds only this run's accounts, so that the audit's counts must match exactly.
	Exclusive bool
	// AllowPendingCredits sets allow_pending_credits on the account reads of the load, but not of the verification.
	AllowPendingCredits bool
	// ReadConsistency is "session" if each of those reads is a session read with its customer's token. "" means "linearizable".
	ReadConsistency string
	ClientOptions
	// BatchInterval is the SDK's minimum time between messages on a stream. 0 sends at once.
	BatchInterval time.Duration
	// AcceptsPace replaces BatchInterval by the SDK's default, which each node chooses.
	AcceptsPace bool
	// SilenceTimeout is that of the SDK. 0 selects its default.
	SilenceTimeout time.Duration
	// DisableLeaderRouting makes the SDK spread operations over all nodes of a region.
	DisableLeaderRouting bool
	// Successors maps each region that is retired during the load to its successor, to which its SDK clients then fail over.
	Successors map[string]string
	// AddedRegions are opened during the load. They get none of it, but may have rights.
	AddedRegions []string
	// Part divides the run among several processes.
	Part PartOptions
	// CheckDeadlines makes an answer after its timeout a violation. With a unary Interface, no node may be paused.
	CheckDeadlines bool
	// Observer may be nil.
	Observer Observer
	// Progress receives the progress display. Nil disables it.
	Progress io.Writer
	// balanceCount replaces verifiedBalanceCount in tests.
	balanceCount int
}

func (o *Options) readsInSession() bool { return o.ReadConsistency == pb.Consistency_session.String() }

func (o *Options) validate() error {
	switch {
	case !slices.Contains([]Interface{InterfaceSDK, InterfaceGRPC, InterfaceJSON}, o.Interface):
		return fmt.Errorf("interface is %q, expected sdk, grpc or json", o.Interface)
	case o.Duration <= 0 || o.Duration > maxDuration:
		return fmt.Errorf("duration is %v, expected above 0 and at most %v", o.Duration, maxDuration)
	case o.Concurrency < 0 || o.Concurrency > maxConcurrency:
		return fmt.Errorf("concurrency is %d, expected 0 to %d", o.Concurrency, maxConcurrency)
	case o.CheckDeadlines && o.PoolSize > 0:
		return fmt.Errorf("check-deadlines is set with pool-size %d, but a node's timeout excludes the wait for a connection", o.PoolSize)
	case o.SettleTimeout <= 0:
		return fmt.Errorf("settle timeout is %v, expected above 0", o.SettleTimeout)
	case o.BatchInterval < 0 || o.BatchInterval > client.MaxBatchInterval:
		return fmt.Errorf("batch interval is %v, expected 0 to %v", o.BatchInterval, client.MaxBatchInterval)
	case !(o.TwoRegionsShare >= 0 && o.TwoRegionsShare <= 1):
		return fmt.Errorf("two regions share is %v, expected 0 to 1", o.TwoRegionsShare)
	case !(o.RandomIDShare >= 0 && o.RandomIDShare <= 1):
		return fmt.Errorf("random ID share is %v, expected 0 to 1", o.RandomIDShare)
	case o.ReuseAccounts && (o.AccountPrefix == "" || o.Exclusive):
		return fmt.Errorf("reuse-accounts is set with account-prefix %q and exclusive %t, expected an earlier run's prefix and false",
			o.AccountPrefix, o.Exclusive)
	case o.ReadConsistency != "" && o.ReadConsistency != pb.Consistency_linearizable.String() && !o.readsInSession():
		return fmt.Errorf("read consistency is %q, expected linearizable or session", o.ReadConsistency)
	case o.readsInSession() && o.AllowPendingCredits:
		return errors.New("allow-pending-credits is set with read consistency session, expected one of them")
	case o.AuditInterval < 0:
		return fmt.Errorf("audit interval is %v, expected at least 0", o.AuditInterval)
	case len(o.Endpoints.Regions) > config.MaxRegions:
		return fmt.Errorf("endpoints lists %d regions, the limit is %d", len(o.Endpoints.Regions), config.MaxRegions)
	case !o.Spec.ClosedLoop && cmp.Or(o.Rate, o.Spec.Rate)*(o.Duration+o.Surge.getExtraTime()).Seconds() > maxPaymentCount:
		return fmt.Errorf("rate %v for duration %v exceeds the limit of %d payments",
			cmp.Or(o.Rate, o.Spec.Rate), o.Duration, maxPaymentCount)
	}
	return cmp.Or(o.ClientOptions.validate(o.Interface), o.Surge.validate(o), o.Part.validate(o.Endpoints.ListRegions()))
}

// run is the state of one call of Run.
type run struct {
	Options
	clock
	workload   *workload.Workload
	regions    []string
	shardCount int
	checker    *checker.Checker
	cluster    *sdkCluster
	progress   *progress.Display
	// statuses is nil until the measurement starts.
	statuses *statusMonitor
	// part is this process's share of the workload.
	part workload.Part
	// fleet is nil until the accounts are open, and in a part without load.
	fleet fleet
	// readinessPollers has the URLs of the nodes of the fleet's JSON clients as keys.
	readinessPollers map[string]*readinessPoller
	// payeeCluster sends the workload's reactions, and is nil without any. Its clients share no state with the payers'.
	payeeCluster *sdkCluster

	// unrecordedCount is the number of accounts whose openings no part records.
	unrecordedCount int
	openDuration    time.Duration
	auditSeconds    []float64
	auditErrorCount int
}

// clock is the one monotonic clock of a run.
type clock struct{ epoch time.Time }

// Now returns the time since the run began.
func (c clock) Now() time.Duration { return time.Since(c.epoch) }

// Run opens the accounts, applies the load, verifies the cluster and returns the report. A broken promise is part of
// the report; an error means that the run could not be completed. A part other than 0, and any part that fails after
// its load, returns an unchecked report of its own payments, so that one failure does not lose all measurements.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.Endpoints = selectEndpoints(options.Endpoints, options.Part)
	r := &run{Options: options, clock: clock{time.Now()}, regions: options.Endpoints.ListRegions()}
	r.progress = progress.NewDisplay(options.Progress)
	defer r.progress.FinishPhase()
	err := r.acceptAssignment(assignment{
		Seed: options.Seed, AccountSeed: options.AccountSeed, AccountPrefix: cmp.Or(options.AccountPrefix, rand.Text()[:accountPrefixLength]),
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.cluster, err = dialCluster(ctx, &r.Options); err != nil {
		return nil, err
	}
	defer r.cluster.closeConnections()
	defer func() { r.fleet.closeConnections() }()
	defer r.stopReadinessPollers()
	if r.Spec.HasReactions() {
		if r.payeeCluster, err = dialCluster(ctx, &r.Options); err != nil {
			return nil, err
		}
		defer r.payeeCluster.closeConnections()
	}
	if r.Interface != InterfaceSDK {
		r.Concurrency = cmp.Or(r.Concurrency, defaultUnaryConcurrency)
	}
	r.Concurrency = cmp.Or(r.Concurrency, defaultBatchedConcurrency)

	if r.Part.Index > 0 {
		return r.runMember(ctx)
	}
	peers, err := r.acceptPeers(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.openAllAccounts(ctx, peers); err != nil {
		return nil, err
	}
	if err := r.startAllFleets(ctx, peers); err != nil {
		return nil, err
	}
	return r.measureAndVerify(ctx, peers)
}

// acceptAssignment builds the workload and an empty record.
func (r *run) acceptAssignment(assigned assignment) (err error) {
	r.workload, err = workload.New(r.Spec, workload.Options{
		Regions: r.regions, Seed: assigned.Seed, AccountCount: r.AccountCount, Rate: r.Rate,
		AccountSeed: assigned.AccountSeed, AccountPrefix: assigned.AccountPrefix,
	})
	r.part, r.shardCount, r.checker = assigned.Part, assigned.ShardCount, r.newChecker()
	return err
}

func (r *run) newChecker() *checker.Checker {
	return checker.New(checker.Options{
		Regions: r.regions, AddedRegions: r.AddedRegions, DeadlineSlack: deadlineSlack, Exclusive: r.Exclusive, AllAccountsOpen: true, WorkerCount: runtime.GOMAXPROCS(0),
		StaticRights: r.AssumeStaticRights,
		GetAccountID: func(index checker.AccountIndex) string { return r.workload.GetAccountID(int(index)) },
	})
}

func (r *run) measureAndVerify(ctx context.Context, peers peerGroup) (*Report, error) {
	dispatch := r.newDispatcher(r.fleet)
	statuses := newStatusMonitor(r.cluster.clients, r.clock)
	r.statuses = statuses
	statuses.pollAllNodes(ctx)
	snapshotAccounts, err := r.chooseSnapshotAccounts()
	if err != nil {
		return nil, err
	}
	r.checker.DeclareAccountSet(snapshotAccounts)

	backgroundCtx, stopBackground := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stopBackground()
	start, err := peers.announceStart(r.clock)
	if err != nil {
		return nil, err
	}
	dispatch.metrics = newLoadMetrics(start, r.Duration)
	statuses.startPolling(backgroundCtx, &background, start, r.Duration)
	r.startProbes(backgroundCtx, &background, dispatch, snapshotAccounts)
	if err := r.applyAndDrainLoad(ctx, dispatch); err != nil {
		return nil, err
	}
	err = peers.visitPeers((*peerConnection).receiveSignal)
	drainedAt := r.Now()
	var counters map[string]uint64
	var finalPoll sync.WaitGroup // The poll of a paused node must not add to convergence_seconds.
	finalPoll.Go(func() { counters = statuses.pollAllNodes(ctx) })

	var verified verification
	if err == nil {
		verified, err = r.verifyCluster(ctx, peers, statuses)
	}
	finalPoll.Wait()
	stopBackground()
	background.Wait()

	var report *Report
	if err = cmp.Or(err, dispatch.processEvents(ctx, 0)); err != nil { // processEvents records the last snapshot and audit.
		report = r.buildReport([]*loadMetrics{dispatch.metrics}, nil)
	} else {
		if r.AssumeHealthy {
			r.checker.RecordHealthyPeriod(0, r.Now())
		}
		r.progress.StartPhase("checking the record", progress.UnknownTotal)
		report = r.buildReport(append(verified.peerMetrics, dispatch.metrics), new(r.checker.Check()))
	}
	report.addCosts(counters, statuses)
	report.addNodeUsage(statuses, r.Duration)
	report.ClockErrorMs = peers.getClockError().Seconds() * 1000
	report.Recovery = statuses.buildRecovery(start)
	if convergedAt := verified.convergedAt; verified.converged {
		report.ConvergenceSeconds = new(max(convergedAt-max(drainedAt, statuses.recovery.getLastHeal(convergedAt)), 0).Seconds())
		report.ConvergenceAuditSeconds = verified.auditTime.Seconds()
	}
	return report, err
}
