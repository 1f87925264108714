package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	snapshotInterval = 200 * time.Millisecond
	// maxClosedSetSize is the largest account count at which a snapshot reads every account, so that its sum is exact.
	maxClosedSetSize = 1000
	// A larger workload's snapshots read the accounts of its first operations, which favours the busy accounts.
	sampledOperationCount = 32
	// The verification sends one batch or page at a time, and each can take a round trip between regions.
	verifiedBatchSize = 20_000
	// verifiedHistoryCount limits the accounts that are listed in every region.
	verifiedHistoryCount = 20
)

func (r *run) chooseSnapshotAccounts() ([]checker.AccountIndex, error) {
	generator, err := r.workload.NewGenerator(workload.Part{})
	if err != nil {
		return nil, err
	}
	accounts := map[checker.AccountIndex]bool{}
	if accountCount := r.workload.GetOptions().AccountCount; accountCount <= maxClosedSetSize {
		for index := range checker.AccountIndex(accountCount) {
			accounts[index] = true
		}
	} else {
		for range sampledOperationCount {
			operation := generator.GenerateOperation()
			accounts[checker.AccountIndex(operation.Account)], accounts[checker.AccountIndex(operation.Payee)] = true, true
		}
	}
	return slices.Sorted(maps.Keys(accounts)), nil
}

// startProbes takes snapshots and audits during the load, in one region after another.
func (r *run) startProbes(ctx context.Context, group *sync.WaitGroup, dispatch *dispatcher, accounts []checker.AccountIndex) {
	end := dispatch.metrics.start + r.Duration
	repeatProbe := func(interval time.Duration, probe func(checker.Attempt)) {
		for count := 0; sleepFor(ctx, interval) && r.Now() < end; count++ {
			probe(checker.Attempt{Region: count % len(r.regions), SentAt: r.Now()})
		}
	}
	accountIDs := make([]string, len(accounts))
	for index, account := range accounts {
		accountIDs[index] = r.workload.GetAccountID(int(account))
	}
	group.Go(func() {
		repeatProbe(snapshotInterval, func(attempt checker.Attempt) {
			states, err := r.cluster.clients[attempt.Region].BatchGetAccounts(ctx, accountIDs)
			attempt.AnsweredAt = r.Now()
			dispatch.postTask(func() {
				if err != nil {
					r.checker.RecordReadError(accounts[0], attempt, parseError(err))
				} else {
					r.checker.RecordSnapshot(accounts, attempt, states)
				}
			})
		})
	})
	if r.AuditInterval == 0 {
		return
	}
	group.Go(func() {
		repeatProbe(r.AuditInterval, func(attempt checker.Attempt) {
			if audit, err := r.cluster.getAudit(ctx, attempt.Region, r.SettleTimeout); err == nil {
				attempt.AnsweredAt = r.Now()
				dispatch.postTask(func() {
					r.checker.RecordAudit(attempt, audit)
					r.auditSeconds = append(r.auditSeconds, (attempt.AnsweredAt - attempt.SentAt).Seconds())
				})
			} else if ctx.Err() == nil {
				dispatch.postTask(func() { r.auditErrorCount++ })
			}
		})
	})
}

// verification is the result of verifyCluster.
type verification struct {
	convergedAt time.Duration
	// auditTime is the duration of the audits that ended at convergedAt.
	auditTime   time.Duration
	converged   bool
	peerMetrics []*loadMetrics
}

func (o *Options) getBalanceCount() int { return cmp.Or(o.balanceCount, verifiedBalanceCount) }

func (r *run) newVerifyOptions() checker.VerifyOptions {
	return checker.VerifyOptions{
		BalanceCount: r.getBalanceCount(), StepTimeout: r.SettleTimeout, Seed: r.Seed,
		BatchSize: verifiedBatchSize, HistoryCount: verifiedHistoryCount, IsConcurrent: true, HasEarlierHistory: r.ReuseAccounts,
		UnrecordedAccountCount: r.unrecordedCount,
	}
}

// verifyCluster collects the other parts' records and compares the cluster with the whole record.
func (r *run) verifyCluster(ctx context.Context, peers peerGroup, statuses *statusMonitor) (result verification, err error) {
	cluster, options := &verificationCluster{ctx: ctx, run: r}, r.newVerifyOptions()
	r.progress.StartPhase("verifying", progress.UnknownTotal)
	for retired, successor := range r.Successors {
		r.checker.RecordRetirement(slices.Index(r.regions, retired), slices.Index(r.regions, successor))
	}
	// Convergence is timed first, because the history and the other parts' records can take minutes to arrive.
	result.converged = r.checker.WaitForEqualBalances(cluster, options)
	result.convergedAt = r.Now()
	result.auditTime = result.convergedAt - time.Duration(cluster.lastAuditTime.Load())
	r.progress.StartPhase("collecting the other parts' records", progress.UnknownTotal)
	if result.peerMetrics, err = r.collectRecords(peers); err == nil && result.converged {
		statuses.waitForHistory(ctx, r.SettleTimeout, r.progress)
		r.progress.StartPhase("verifying balances and history", progress.UnknownTotal)
		_, result.converged = r.checker.Verify(cluster, options)
	}
	return result, err
}

// verificationCluster implements checker.Cluster.
type verificationCluster struct {
	ctx context.Context
	run *run
	// skippedTime advances the clock once ctx has ended, so that every step of the verification times out at once.
	skippedTime atomic.Int64
	// lastAuditTime is when the last audit was requested.
	lastAuditTime atomic.Int64
}

func (c *verificationCluster) Execute(region int, operations []*pb.Operation) []*pb.Result {
	results := make([]*pb.Result, len(operations))
	var pending sync.WaitGroup
	pending.Add(len(operations))
	c.run.cluster.sendOperations(region, operations, "", func(index int, result *pb.Result) {
		results[index] = result
		pending.Done()
	})
	pending.Wait()
	return results
}

func (c *verificationCluster) ListEntries(region int, request *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error) {
	return c.run.cluster.clients[region].ListEntries(c.ctx, request)
}

func (c *verificationCluster) GetAudit(region int) (*pb.Audit, error) {
	c.lastAuditTime.Store(int64(c.run.Now()))
	return c.run.cluster.getAudit(c.ctx, region, c.run.SettleTimeout)
}

func (c *verificationCluster) Now() time.Duration {
	return c.run.Now() + time.Duration(c.skippedTime.Load())
}

func (c *verificationCluster) Sleep(duration time.Duration) {
	if !sleepFor(c.ctx, duration) {
		c.skippedTime.Add(int64(c.run.SettleTimeout))
	}
}
