package bench

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	// attemptTimeout is the API's default request timeout.
	attemptTimeout = 2 * time.Second
	// responseGrace is the time past attemptTimeout for which a client waits for the server's own timeout error.
	responseGrace = 500 * time.Millisecond
	// retryDelay is the minimum time between an unknown outcome and the next attempt.
	retryDelay = 20 * time.Millisecond
	// maxRetriesPerSecond keeps retries from multiplying the load during an outage.
	maxRetriesPerSecond = 50_000
	// maxRetryQueueLength bounds memory. Further writes without an outcome are left to the final verification.
	maxRetryQueueLength = 500_000
	// tokenSlotCount is the size of the direct-mapped cache of each customer's last confirmed write.
	tokenSlotCount = 1 << 18
	// minOffloadedBatchSize is the size from which a batch is encoded on a goroutine of its own.
	minOffloadedBatchSize = 128
	// A step handles as many answers as it sent attempts, so that their backlog cannot grow, and up to extraAnswersPerStep more.
	// That limit keeps the burst of answers after an outage from delaying the schedule.
	extraAnswersPerStep = 2048
	// maxIdleTime is the longest that the dispatcher blocks.
	maxIdleTime = 10 * time.Millisecond
)

// sender sends operations through one Interface.
type sender interface {
	// sendOperations calls done exactly once per operation, on any goroutine, within about attemptTimeout plus
	// responseGrace.
	sendOperations(region int, operations []*pb.Operation, consistencyToken string, done func(index int, result *pb.Result))
}

// request is an opening, a payment, a duplicate or a read. The write's Kind is unspecified for a read, unless
// that read takes the place of an opening.
type request struct {
	schedule workload.Operation
	write    checker.Write

	writeIndex checker.WriteIndex
	record     recordIndex
	attempt    checker.Attempt
	result     *pb.Result
	// isReaction selects run.payeeCluster as the sender.
	isReaction bool
	shard      shardIndex
	// sessionToken and previousRead are the customer's at the start of a session read.
	sessionToken    string
	previousRead    checker.ReadIndex
	needsTwoRegions bool
	// isUnrecorded marks the opening of an account that the run does not use.
	isUnrecorded bool
}

// answer is an attempt's result in the inbox. Receiving it does not touch the request, which another core has cached.
type answer struct {
	item       *request
	result     *pb.Result
	answeredAt time.Duration
}

func (r *request) isOpening() bool { return r.write.Kind == pb.PaymentKind_opening }

// lastWrite is a customer's last confirmed write.
type lastWrite struct {
	// consistencyToken is a reused copy. The result's string would keep that result alive, for the garbage collector to mark.
	consistencyToken []byte
	account          checker.AccountIndex
	writeIndex       checker.WriteIndex
	region           int
	// sessionToken covers the write and lastRead, the customer's last session read. Only Options.readsInSession sets them.
	sessionToken string
	lastRead     checker.ReadIndex
}

// dispatcher sends requests, retries unknown outcomes with the same ID, and records every answer.
//
// One goroutine owns it, together with the checker and the metrics, so that none of them needs a lock. Other
// goroutines only append to its inbox. An answer is timestamped before that, so the inbox adds no latency.
type dispatcher struct {
	*run
	sender sender
	// metrics is nil while accounts are being opened.
	metrics *loadMetrics
	// stalls is nil unless deadlines are checked.
	stalls *stallMonitor

	inboxMutex sync.Mutex
	answers    []answer
	tasks      []func()
	inboxReady chan struct{}
	// backlog holds the answers that were taken from the inbox, of which handledCount are handled.
	backlog      []answer
	handledCount int
	// stepAttemptCount is the number of attempts since answers were last handled.
	stepAttemptCount int
	timer            *time.Timer

	// unsent holds, by region, the attempts that the next call of processEvents sends together.
	unsent, unsentReactions [][]*request
	inFlightCount           int
	retryQueue              []*request
	nextRetryAt             time.Duration
	lastFinalAt             time.Duration
	// originals holds, by sequence number, the payments whose duplicate has not been sent yet.
	originals map[uint64]*request
	// followed holds, by sequence number, the payments whose capture, void or refund has not been sent yet.
	followed   map[uint64]*request
	lastWrites []lastWrite
	// failedOpening is the first final failure of an opening, which ends the run, or else the last unknown outcome.
	failedOpening *pb.Result
	openedCount   int
}

func (r *run) newDispatcher(sender sender) *dispatcher {
	return &dispatcher{
		run: r, sender: sender, inboxReady: make(chan struct{}, 1), timer: time.NewTimer(maxIdleTime),
		unsent: make([][]*request, len(r.regions)), unsentReactions: make([][]*request, len(r.regions)),
		followed:  map[uint64]*request{},
		originals: map[uint64]*request{}, lastWrites: make([]lastWrite, tokenSlotCount), lastFinalAt: r.Now(),
	}
}

func (d *dispatcher) getOutstandingCount() int { return d.inFlightCount + len(d.retryQueue) }

// startRequest records a request and sends its first attempt.
func (d *dispatcher) startRequest(item *request) {
	now, consistencyToken := d.Now(), ""
	item.attempt.Region = item.schedule.Region
	switch {
	case item.isUnrecorded:
	case item.isOpening() && d.ReuseAccounts: // Its amount is not known yet.
	case item.isOpening():
		item.writeIndex = d.checker.RecordWrite(item.write, now)
	case item.schedule.Kind == workload.Read:
		last := &d.lastWrites[item.write.Account%tokenSlotCount]
		if last.account != item.write.Account || item.isReaction {
			break
		}
		// The read must see that write, in its region also without a token. Naming the write keeps this check exact
		// when the collector widens the intervals.
		item.attempt.Token = last.writeIndex
		if d.readsInSession() {
			item.sessionToken, item.previousRead = last.sessionToken, last.lastRead
		} else if last.region != item.schedule.Region {
			consistencyToken = string(last.consistencyToken)
		}
	case item.schedule.IsRetry:
		original := d.originals[item.schedule.Sequence]
		delete(d.originals, item.schedule.Sequence)
		item.write, item.writeIndex, item.record = original.write, original.writeIndex, original.record
		item.schedule.At, item.shard = original.schedule.At, original.shard
	case item.schedule.Kind.IsFollowUp() && !d.completeFollowUp(item):
		return
	default:
		if item.schedule.HasFollowUp {
			d.followed[item.schedule.Sequence] = item
		}
		item.writeIndex = d.checker.RecordWrite(item.write, now)
		item.record = d.metrics.addPayment(item, now)
		if item.schedule.HasRetry {
			d.originals[item.schedule.Sequence] = item
		}
	}
	d.sendAttempt(item, consistencyToken, now)
}

// completeFollowUp points a capture, void or refund at the payment that it follows. It returns false if that was
// refused, since a client would then not send it.
func (d *dispatcher) completeFollowUp(item *request) bool {
	parent := d.followed[item.schedule.Sequence]
	if delete(d.followed, item.schedule.Sequence); parent == nil || d.checker.GetOutcome(parent.writeIndex) > checker.Confirmed {
		return false
	}
	item.write = parent.write.NewFollowUp(parent.writeIndex, item.write.Kind, item.write.ID, item.write.Amount)
	return true
}

func (d *dispatcher) sendAttempt(item *request, consistencyToken string, now time.Duration) {
	d.inFlightCount++
	d.stepAttemptCount++
	item.attempt.SentAt, item.attempt.Timeout = now, d.getCheckedTimeout(item)
	switch region := item.attempt.Region; {
	case item.isReaction:
		d.unsentReactions[region] = append(d.unsentReactions[region], item)
	case consistencyToken == "":
		d.unsent[region] = append(d.unsent[region], item)
	default:
		d.sendBatch(d.sender, region, []*request{item}, consistencyToken)
	}
}

func (d *dispatcher) flushAttempts() {
	flush := func(sender sender, unsent [][]*request) {
		for region, items := range unsent {
			if len(items) > 0 {
				d.sendBatch(sender, region, slices.Clone(items), "")
				unsent[region] = items[:0]
			}
		}
	}
	flush(d.payeeCluster, d.unsentReactions)
	flush(d.sender, d.unsent)
}

func (d *dispatcher) sendBatch(sender sender, region int, items []*request, consistencyToken string) {
	done := func(index int, result *pb.Result) {
		answeredAt := d.Now()
		d.inboxMutex.Lock()
		d.answers = append(d.answers, answer{items[index], result, answeredAt})
		isFirst := len(d.answers) == 1
		d.inboxMutex.Unlock()
		if isFirst {
			d.signalInbox()
		}
	}
	// Messages are built on the goroutine that encodes them, and are garbage right after.
	send := func() {
		operations := make([]*pb.Operation, len(items))
		for index, item := range items {
			operations[index] = d.buildOperation(item)
		}
		sender.sendOperations(region, operations, consistencyToken, done)
	}
	if len(items) < minOffloadedBatchSize {
		send()
	} else {
		go send()
	}
}

// buildOperation is safe for concurrent use, since it reads only the checker's options.
func (r *run) buildOperation(item *request) *pb.Operation {
	if item.schedule.Kind != workload.Read {
		operation := r.checker.BuildOperation(item.write)
		if item.needsTwoRegions {
			operation.SetDurability(pb.Durability_two_regions)
		}
		return operation
	}
	read := &pb.GetAccountRequest{
		Id: r.workload.GetAccountID(item.schedule.Account), AllowPendingCredits: r.AllowPendingCredits && !item.isOpening(),
	}
	if r.isSessionRead(item) {
		read.Consistency = pb.Consistency_session
	}
	return &pb.Operation{ConsistencyToken: item.sessionToken, Request: &pb.Operation_GetAccount{GetAccount: read}}
}

// isSessionRead takes a read. That of a payee who reacts to a payment has no token, and so stays linearizable.
func (r *run) isSessionRead(item *request) bool {
	return r.readsInSession() && !item.isOpening() && !item.isReaction
}

// extendSession merges text into the token of an account's customer, and returns the customer's entry.
func (d *dispatcher) extendSession(account checker.AccountIndex, text string) *lastWrite {
	last := &d.lastWrites[account%tokenSlotCount]
	if last.account != account {
		*last = lastWrite{account: account}
	}
	var err error
	if last.sessionToken, err = client.MergeTokens(last.sessionToken, text); err != nil {
		last.sessionToken = text // The next read sends it, and gets the error.
	}
	return last
}

// postTask makes the dispatcher's goroutine call task. It is safe for concurrent use.
func (d *dispatcher) postTask(task func()) {
	d.inboxMutex.Lock()
	d.tasks = append(d.tasks, task)
	d.inboxMutex.Unlock()
	d.signalInbox()
}

func (d *dispatcher) signalInbox() {
	select {
	case d.inboxReady <- struct{}{}:
	default:
	}
}

// processEvents sends the started requests, waits up to timeout for the inbox, handles its answers and tasks, and
// sends the retries that are due.
func (d *dispatcher) processEvents(ctx context.Context, timeout time.Duration) error {
	d.flushAttempts()
	if timeout > 0 && d.handledCount == len(d.backlog) {
		d.timer.Reset(min(timeout, maxIdleTime))
		select {
		case <-d.inboxReady:
		case <-d.timer.C:
		}
	}
	d.inboxMutex.Lock()
	if d.handledCount == len(d.backlog) {
		d.backlog, d.answers, d.handledCount = d.answers, d.backlog[:0], 0
	}
	tasks := d.tasks
	d.tasks = nil
	d.inboxMutex.Unlock()
	end := min(d.handledCount+d.stepAttemptCount+extraAnswersPerStep, len(d.backlog))
	for d.stepAttemptCount = 0; d.handledCount < end; d.handledCount++ {
		next := d.backlog[d.handledCount]
		d.backlog[d.handledCount] = answer{}
		next.item.result, next.item.attempt.AnsweredAt = next.result, next.answeredAt
		d.handleAnswer(next.item)
	}
	for _, task := range tasks {
		task()
	}
	d.sendDueRetries()
	d.flushAttempts()
	return ctx.Err()
}

func (d *dispatcher) sendDueRetries() {
	now := d.Now()
	d.nextRetryAt = max(d.nextRetryAt, now-maxIdleTime)
	for len(d.retryQueue) > 0 && max(d.nextRetryAt, d.retryQueue[0].attempt.AnsweredAt+retryDelay) <= now {
		item := d.retryQueue[0]
		d.retryQueue[0], d.retryQueue = nil, d.retryQueue[1:]
		d.nextRetryAt += time.Second / maxRetriesPerSecond
		d.sendAttempt(item, "", now)
	}
}

func (d *dispatcher) handleAnswer(item *request) {
	d.inFlightCount--
	if d.stalls != nil {
		d.stalls.recordHeartbeat(d.Now()) // After a stall, an answer can precede the next heartbeat.
		item.attempt.ClientDelay = d.stalls.computeDelay(item.attempt)
	}
	if item.result == unsentResult {
		d.metrics.unsentAttemptCount++
	}
	outcome := checker.ParseResult(item.result)
	if item.isOpening() {
		d.handleOpening(item, outcome)
		return
	}
	if item.schedule.Kind == workload.Read {
		state := item.result.GetAccount()
		switch {
		case state == nil:
			d.checker.RecordReadError(item.write.Account, item.attempt, outcome)
		case d.isSessionRead(item):
			index := d.checker.RecordSessionRead(item.write.Account, item.attempt, item.previousRead, state)
			d.extendSession(item.write.Account, state.GetConsistencyToken()).lastRead = index
		case d.AllowPendingCredits:
			d.checker.RecordPendingCreditsRead(item.write.Account, item.attempt, state)
		default:
			d.checker.RecordRead(item.write.Account, item.attempt, state)
		}
		d.metrics.addRead(item)
		return
	}

	hasPendingReaction := item.schedule.Reaction != workload.Reaction{} && d.checker.GetOutcome(item.writeIndex) == checker.Unknown
	if d.checker.RecordResult(item.writeIndex, item.attempt, item.result); item.needsTwoRegions {
		d.checker.RecordReplicatedRegions(item.writeIndex, item.attempt, item.result.GetWrite())
	}
	if outcome != checker.Unknown {
		d.lastFinalAt = item.attempt.AnsweredAt
	} else if !item.schedule.IsRetry && len(d.retryQueue) < maxRetryQueueLength && !d.DeferRetries {
		d.retryQueue = append(d.retryQueue, item)
	}
	d.metrics.addAnswer(item, outcome)
	if outcome == checker.Confirmed {
		d.notifyObserver(item)
		if hasPendingReaction {
			d.startReaction(&item.schedule)
		}
		if d.readsInSession() {
			d.extendSession(item.write.Account, item.result.GetWrite().GetConsistencyToken())
		}
		last := &d.lastWrites[item.write.Account%tokenSlotCount]
		last.consistencyToken = append(last.consistencyToken[:0], item.result.GetWrite().GetConsistencyToken()...)
		last.account, last.writeIndex, last.region = item.write.Account, item.writeIndex, item.attempt.Region
	}
}

// handleOpening records the answer to an opening. The record has a reused account as opened with the balance that was read.
func (d *dispatcher) handleOpening(item *request, outcome checker.Outcome) {
	if d.ReuseAccounts && outcome == checker.Confirmed {
		state := item.result.GetAccount()
		var err error
		if item.write.Amount, err = strconv.ParseInt(state.GetBalance(), 10, 64); err != nil || state.GetHeld() != "0" {
			outcome = checker.Invalid
		}
		item.writeIndex = d.checker.RecordWrite(item.write, item.attempt.SentAt)
	}
	if outcome != checker.Confirmed {
		if checker.ParseResult(d.failedOpening) == checker.Unknown {
			d.failedOpening = item.result
		}
		d.retryQueue = append(d.retryQueue, item)
		return
	}
	if !item.isUnrecorded {
		d.checker.RecordAnswer(item.writeIndex, item.attempt, outcome)
	}
	d.lastFinalAt = item.attempt.AnsweredAt
	d.openedCount++
}

// isStalled reports whether no write has been decided for SettleTimeout.
func (d *dispatcher) isStalled() bool { return d.Now()-d.lastFinalAt > d.SettleTimeout }

// drainRequests retries until no request is outstanding or the cluster is stalled, and waits for every attempt.
func (d *dispatcher) drainRequests(ctx context.Context) error {
	d.lastFinalAt = d.Now()
	for d.getOutstandingCount() > 0 {
		if err := d.processEvents(ctx, maxIdleTime); err != nil {
			return err
		}
		if d.isStalled() {
			d.retryQueue = nil
		}
	}
	return nil
}
