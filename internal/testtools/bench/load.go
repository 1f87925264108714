package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	// Requests are built ahead of their time on a second goroutine, in batches.
	requestBatchSize  = 512
	requestBatchCount = 32
	// generatorLeadTime is the time for building the first batches.
	generatorLeadTime = 20 * time.Millisecond
	// minSendInterval groups the arrivals of an open loop into fewer messages. The delay counts as latency.
	// See journal/load-generator.md.
	minSendInterval = 250 * time.Microsecond
	// minBatchesInFlight keeps the cluster busy while a closed loop waits for room for a whole batch.
	minBatchesInFlight = 4
	// reuseConcurrency is the number of outstanding reads of reused accounts. With 60 shards, each waits 180 ms for the credit barrier.
	reuseConcurrency = 120_000
)

var paymentKinds = map[workload.Kind]pb.PaymentKind{
	workload.Transfer: pb.PaymentKind_transfer, workload.Deposit: pb.PaymentKind_deposit, workload.Withdrawal: pb.PaymentKind_withdrawal,
	workload.Hold: pb.PaymentKind_hold, workload.Capture: pb.PaymentKind_capture, workload.Void: pb.PaymentKind_hold_void,
	workload.Refund: pb.PaymentKind_refund,
}

// requestPipeline yields the requests that a goroutine builds ahead.
type requestPipeline struct {
	batches chan []*request
	batch   []*request
}

// startPipeline calls build on a new goroutine until it returns nil or ctx ends.
func startPipeline(ctx context.Context, build func() *request) *requestPipeline {
	pipeline := &requestPipeline{batches: make(chan []*request, requestBatchCount)}
	go func() {
		defer close(pipeline.batches)
		for {
			batch := make([]*request, 0, requestBatchSize)
			for len(batch) < requestBatchSize {
				item := build()
				if item == nil {
					break
				}
				batch = append(batch, item)
			}
			select {
			case pipeline.batches <- batch:
			case <-ctx.Done():
				return
			}
			if len(batch) < requestBatchSize {
				return
			}
		}
	}()
	return pipeline
}

// peekRequest returns the next request, or nil after the last.
func (p *requestPipeline) peekRequest() *request {
	if len(p.batch) == 0 {
		if p.batch = <-p.batches; len(p.batch) == 0 {
			return nil
		}
	}
	return p.batch[0]
}

func (p *requestPipeline) popRequest() *request {
	item := p.batch[0]
	p.batch = p.batch[1:]
	return item
}

// openAllAccounts assigns the parts, has each open its accounts, and waits until every region has them all.
func (r *run) openAllAccounts(ctx context.Context, peers peerGroup) error {
	parts, err := r.divideWorkload(peers)
	if err != nil {
		return err
	}
	r.progress.StartPhase("connecting", progress.UnknownTotal)
	existingCount, err := r.waitForAccountCount(ctx, 0)
	if err != nil {
		return err
	}
	if r.Exclusive && existingCount > 0 {
		return fmt.Errorf("exclusive is set, but the cluster already has %d accounts", existingCount)
	}
	if r.ReuseAccounts && r.checker.WaitForConvergence(&verificationCluster{ctx: ctx, run: r}, r.newVerifyOptions()) == nil {
		return fmt.Errorf("reuse-accounts is set, but the regions' audits still differ after %v", r.SettleTimeout)
	}

	if r.shardCount, err = r.fetchShardCount(ctx); err != nil {
		return err
	}
	startedAt, options := r.Now(), r.workload.GetOptions()
	r.part = parts[0]
	if err := peers.visitPeers(func(peer *peerConnection) error {
		return peer.sendMessage(assignment{
			Seed: options.Seed, AccountSeed: options.AccountSeed, AccountPrefix: options.AccountPrefix,
			ShardCount: r.shardCount, Part: parts[peer.Index],
		})
	}); err != nil {
		return err
	}
	if err := r.openAccounts(ctx); err != nil {
		return err
	}
	if err := peers.visitPeers((*peerConnection).receiveSignal); err != nil {
		return err
	}
	r.openDuration = r.Now() - startedAt

	if !r.ReuseAccounts {
		r.progress.StartPhase("waiting for replication", progress.UnknownTotal)
		if _, err = r.waitForAccountCount(ctx, existingCount+uint64(options.AccountCount)); err != nil {
			return err
		}
	}
	r.waitForPayeeTables(ctx)
	return nil
}

// openAccounts opens this part's accounts, each in its home region. With ReuseAccounts, it reads the recorded ones there instead.
func (r *run) openAccounts(ctx context.Context) error {
	r.progress.StartPhase("selecting the recorded accounts", progress.UnknownTotal)
	recorded, err := r.selectRecordedAccounts(ctx)
	if r.unrecordedCount = recorded.countOmitted(); err != nil || r.Part.CollectOnly {
		return err
	}
	totalCount, accountCount := r.workload.GetOptions().AccountCount, 0
	findNext := func(index int) int {
		for index < totalCount && (r.ReuseAccounts && !recorded.hasAccount(index) || !r.workload.HasAccount(r.part, index)) {
			index++
		}
		return index
	}
	for index := findNext(0); index < totalCount; index = findNext(index + 1) {
		accountCount++
	}
	r.progress.StartPhase("opening accounts", int64(accountCount))
	index := -1
	pipeline := startPipeline(ctx, func() *request {
		if index = findNext(index + 1); index >= totalCount {
			return nil
		}
		account := r.workload.GetAccount(index)
		write := checker.Write{
			Kind: pb.PaymentKind_opening, ID: account.ID, Account: checker.AccountIndex(index),
			Amount: account.OpeningBalance, Currency: r.Spec.Currency,
		}
		item := &request{schedule: workload.Operation{Region: account.Home, Account: index}, write: write, isUnrecorded: !recorded.hasAccount(index)}
		if r.ReuseAccounts {
			item.schedule.Kind = workload.Read
		}
		return item
	})
	dispatch := r.newDispatcher(r.cluster)
	concurrency := defaultBatchedConcurrency
	if r.ReuseAccounts {
		concurrency = reuseConcurrency
	}
	for dispatch.openedCount < accountCount {
		for dispatch.getOutstandingCount() < concurrency && pipeline.peekRequest() != nil {
			dispatch.startRequest(pipeline.popRequest())
		}
		if err := dispatch.processEvents(ctx, maxIdleTime); err != nil {
			return err
		}
		if checker.ParseResult(dispatch.failedOpening) != checker.Unknown || dispatch.isStalled() {
			return fmt.Errorf("opened %d of %d accounts, last failure: %v", dispatch.openedCount, accountCount, dispatch.failedOpening)
		}
		r.progress.UpdatePhase(int64(dispatch.openedCount), nil)
	}
	return nil
}

// waitForAccountCount waits until every region's audit has at least minimum accounts, and returns the highest count.
func (r *run) waitForAccountCount(ctx context.Context, minimum uint64) (highest uint64, err error) {
	const pollInterval = 100 * time.Millisecond
	for region, name := range r.regions {
		var lastCount uint64
		for deadline := r.Now() + r.SettleTimeout; ; {
			audit, err := r.cluster.getAudit(ctx, region, r.SettleTimeout)
			if err == nil && audit.GetAccountCount() >= minimum {
				highest = max(highest, audit.GetAccountCount())
				break
			}
			if audit.GetAccountCount() > lastCount {
				lastCount, deadline = audit.GetAccountCount(), r.Now()+r.SettleTimeout
			}
			if err != nil && (parseError(err) != checker.Unknown || r.Now() > deadline) {
				return 0, fmt.Errorf("audit in region %s: %w", name, err)
			}
			if r.Now() > deadline {
				return 0, fmt.Errorf("region %s still has %d accounts after %v, expected %d", name, lastCount, r.SettleTimeout, minimum)
			}
			if !sleepFor(ctx, pollInterval) {
				return 0, ctx.Err()
			}
		}
	}
	return highest, nil
}

// applyAndDrainLoad applies this part's load and waits for its outcomes.
func (r *run) applyAndDrainLoad(ctx context.Context, dispatch *dispatcher) error {
	r.progress.StartPhase("running "+r.Spec.Name, int64(r.Duration))
	cpuTimeBefore := getProcessCPUTime()
	dispatch.metrics.partIndex, dispatch.metrics.region = r.Part.Index, r.Part.Region
	if r.CheckDeadlines {
		monitorCtx, stopMonitor := context.WithCancel(ctx)
		defer stopMonitor()
		var err error
		if dispatch.stalls, err = startStallMonitor(monitorCtx, r.clock); err != nil {
			return err
		}
	}
	if r.Observer != nil {
		r.Observer.ObserveLoadStart()
	}
	if err := r.applyLoad(ctx, dispatch); err != nil {
		return err
	}
	dispatch.metrics.cpuTime = getProcessCPUTime() - cpuTimeBefore
	r.progress.StartPhase("resolving unknown outcomes", progress.UnknownTotal)
	if err := dispatch.drainRequests(ctx); err != nil || dispatch.stalls == nil {
		return err
	}
	if r.Observer != nil {
		for _, stall := range dispatch.stalls.listStalls() {
			r.Observer.ObserveStall(stall.String())
		}
	}
	return dispatch.stalls.checkTotalDuration(r.Duration)
}

// applyLoad sends the workload's operations until the run's duration has passed.
func (r *run) applyLoad(ctx context.Context, dispatch *dispatcher) error {
	if r.Part.CollectOnly {
		sleepFor(ctx, dispatch.metrics.start+r.Duration-r.Now())
		return ctx.Err()
	}
	generator, err := r.workload.NewGenerator(r.part)
	if err != nil {
		return err
	}
	pipelineCtx, stopPipeline := context.WithCancel(ctx)
	defer stopPipeline()
	metrics := dispatch.metrics
	pipeline := startPipeline(pipelineCtx, func() *request {
		operation := generator.GenerateOperation()
		operation.At = r.Surge.convertTime(operation.At)
		if !r.Spec.ClosedLoop && operation.At >= r.Duration {
			return nil
		}
		return r.buildRequest(operation, metrics.start)
	})

	startRequests := dispatch.startScheduledRequests
	if r.Spec.ClosedLoop {
		startRequests = dispatch.refillClosedLoop
	}
	sleepFor(ctx, metrics.start-r.Now())
	for {
		elapsed := r.Now() - metrics.start
		if elapsed >= r.Duration && (r.Spec.ClosedLoop || pipeline.peekRequest() == nil) {
			return nil
		}
		if err := dispatch.processEvents(ctx, startRequests(pipeline, max(elapsed, 0))); err != nil {
			return err
		}
		r.progress.UpdatePhase(int64(elapsed), func() string { return metrics.formatProgress(elapsed, dispatch.getOutstandingCount()) })
	}
}

// startScheduledRequests starts the requests that are due, and sleeps until the next. It returns a timeout of 0 for
// processEvents: an open loop need not wake for answers, since they are timestamped on arrival. With reactions it must,
// so it returns the time to sleep instead.
func (d *dispatcher) startScheduledRequests(pipeline *requestPipeline, elapsed time.Duration) time.Duration {
	for range client.MaxBatchOperations {
		nextAt := d.Duration
		if next := pipeline.peekRequest(); next != nil {
			if nextAt = next.schedule.At; nextAt <= elapsed {
				d.startRequest(pipeline.popRequest())
				continue
			}
		}
		d.flushAttempts()
		wakeAt := min(max(nextAt, elapsed+minSendInterval), elapsed+maxIdleTime)
		timeout := d.metrics.start + wakeAt - d.Now()
		if d.payeeCluster != nil {
			return timeout
		}
		time.Sleep(timeout)
		break
	}
	return 0
}

// refillClosedLoop starts one batch if the concurrency allows it, and returns the timeout for processEvents.
func (d *dispatcher) refillClosedLoop(pipeline *requestPipeline, elapsed time.Duration) time.Duration {
	batchSize := 1
	if d.Interface == InterfaceSDK {
		batchSize = min(max(d.Concurrency/minBatchesInFlight, 1), client.MaxBatchOperations)
	}
	freeCount := d.Concurrency - d.getOutstandingCount()
	if freeCount < batchSize || d.metrics.paymentCount >= maxPaymentCount {
		return maxIdleTime
	}
	for range min(freeCount, client.MaxBatchOperations) {
		if pipeline.peekRequest() == nil { // The run was cancelled.
			break
		}
		item := pipeline.popRequest()
		item.schedule.At = elapsed
		d.startRequest(item)
	}
	return 0
}

// mintID returns a version 4 UUID for RandomIDShare of the calls.
func (o *Options) mintID(region string, sendTime time.Time) string {
	if o.RandomIDShare == 0 || rand.Float64() >= o.RandomIDShare {
		return ids.MintOrdered(region, sendTime, rand.Uint64)
	}
	high, low := rand.Uint64(), rand.Uint64()
	return fmt.Sprintf("%s.%08x-%04x-4%03x-%04x-%012x", region, high>>32, high>>16&0xffff, high&0xfff, low>>50|0x8000, low&(1<<48-1))
}

// buildRequest converts an operation.
func (r *run) buildRequest(operation workload.Operation, start time.Duration) *request {
	item := &request{schedule: operation, write: checker.Write{Account: checker.AccountIndex(operation.Account)}}
	// A retry has the Sequence of its payment. Without the durability, its answer could come first and count as that of the payment.
	_, fraction := math.Modf(float64(operation.Sequence%(1<<32)) * math.Phi)
	item.needsTwoRegions = fraction < r.TwoRegionsShare
	if operation.Kind != workload.Read && !operation.IsRetry {
		item.shard = shardIndex(operation.Region*r.shardCount + ids.GetShard(r.workload.GetAccountID(operation.Account), r.shardCount))
		// The ID's time is that of sending, as with an ID that the SDK mints.
		sendTime := r.epoch.Add(start + operation.At)
		if r.Spec.ClosedLoop {
			sendTime = time.Now()
		}
		item.write.ID = r.mintID(r.regions[operation.Owner], sendTime)
		item.write.Kind, item.write.Amount = paymentKinds[operation.Kind], operation.Amount
		item.write.Payee, item.write.LocalOnly = checker.AccountIndex(operation.Payee), operation.IsLocalOnly
		if write := &item.write; operation.Kind == workload.Hold {
			*write = checker.NewHold(write.ID, write.Account, write.Payee, write.Amount, workload.HoldTimeout)
		} else if operation.Kind == workload.Transaction {
			*write = write.WithSecondPayer(checker.AccountIndex(operation.SecondPayer))
		}
	}
	return item
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
