package shard

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/slab"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/replication"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/admission"
	"woodhaven.example/escrowdb/internal/core/shard/archiving"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/core/shard/borrow"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/closure"
	"woodhaven.example/escrowdb/internal/core/shard/credit"
	"woodhaven.example/escrowdb/internal/core/shard/forward"
	"woodhaven.example/escrowdb/internal/core/shard/query"
	"woodhaven.example/escrowdb/internal/core/shard/transaction"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/walltime"
	"woodhaven.example/escrowdb/internal/wire"
)

// A commit is late if its first command waited lateCommitMargin longer than the round interval.
const lateCommitMargin = 10 * time.Millisecond

// leaderGroup is what a Leader uses of its raftgroup.Group, so that a test can step it without Raft.
type leaderGroup interface {
	proposal.Log
	credit.Log
	replication.FollowerLister
	PostponeHandback()
	GetFasterFollower() config.NodeID
	childLister
}

// Leader is the volatile state of a shard's leader for one term. Nothing in it must survive: callers repeat their calls
// to the next leader, and streams resume from committed cursors. It passes each input to its parts, and each part's
// results to the others.
type Leader struct {
	turn      *turn.Context
	outbox    *outbox.Outbox
	router    *router.Router
	directory *Directory
	shard     int
	ledger    *ledger.Ledger
	group     leaderGroup
	deferred  *deferredWrites
	calls     *call.Registry
	reply     call.ReplyFunc
	// serveGetAccount is bound once, which saves two closures per read.
	serveGetAccount continuation

	admission     *admission.Queue
	transactions  *admission.TransactionQueue
	proposer      *proposal.Proposer
	credits       *credit.Exchange
	creditBarrier *credit.Barrier
	cuts          cutTracker
	links         *link.Table
	replication   *replication.Replicator
	barrier       *barrier.Barrier
	borrower      *borrow.Borrower
	lender        *borrow.Lender
	placer        *borrow.Placer
	forwarder     *forward.Forwarder
	decider       *transaction.Decider
	participant   *transaction.Participant
	reader        *query.Reader
	archiving     *archiving.Planner
	expiry        holdExpiry
	accountExpiry accountExpiry
	progress      progressTracker
	coverage      *coverageTracker
	clockLag      clockLag
	hintFences    hintFences
	// acknowledgements has, by member, its own component of the first marker in this term that depends on this region.
	acknowledgements cut.Vector
	// shareForwarder moves the shares of closed accounts, and forwarder the calls with another region's ID.
	shareForwarder *closure.Forwarder
	// pausedWrites wait for the end of a pause.
	pausedWrites []*call.Operation

	// durableCalls has the calls with a durableReply.
	durableCalls map[callKey]bool
	// proposed lists the writes that are not applied yet.
	proposed   []*call.Operation
	noticeTime time.Duration
	sweepTimer timing.Timer
	hasEnded   bool
	// isCommittingPulse is set by ObservePulse.
	isCommittingPulse bool
	// isHistoryFull is set by checkHistoryCapacity.
	isHistoryFull bool
	// isDisputed is Replica.isDisputed.
	isDisputed func() bool

	operations slab.Allocator[call.Operation]
	responses  slab.Allocator[wire.Response]

	// Buffers that are reused between writes.
	write             ledger.Write
	detailBuffer      []byte
	nameBuffer        []byte
	transactionBuffer []byte
}

func newLeader(services Services, state *ledger.Ledger, group leaderGroup, clock *walltime.ShardClock,
	sums *replication.ReadySums, backfill *replication.BackfillSender, deferred *deferredWrites,
) *Leader {
	context := services.Turn
	l := &Leader{
		turn: context, outbox: services.Outbox, router: services.Router, directory: services.Directory,
		shard: state.GetShard(), ledger: state, group: group, deferred: deferred,
	}
	l.hintFences = newHintFences(state.GetClock())
	l.reply = func(operation *call.Operation, response *wire.Response) {
		l.calls.RemoveCall(operation)
		l.replyToCaller(operation, response)
	}
	replyWithAccount := l.replyWithAccount
	l.serveGetAccount = func(operation *call.Operation) { l.serveAccountRead(operation, replyWithAccount) }
	l.admission = admission.NewQueue(&context.Clock)
	l.proposer = proposal.New(proposal.NewEnvironment(context), state, group, clock)
	l.credits = credit.NewExchange(credit.NewEnvironment(context), l.outbox, state, l.proposer, group, l.reply)
	l.creditBarrier = credit.NewBarrier(l.credits)
	l.links = link.NewTable(link.NewEnvironment(context), l.outbox, state.History.GetLifecycles(), l.shard, group.GetTerm())
	l.replication = replication.New(sums, backfill, group, l.links, l.proposer)
	l.barrier = barrier.New(barrier.NewEnvironment(context), state, l.links, l.reply)
	l.borrower, l.lender, l.placer = borrow.New(borrow.Options{
		Turn: borrow.NewEnvironment(context), Ledger: state, Links: l.links, Barrier: l.barrier, Proposer: l.proposer,
		Reply: l.reply, ProposeWrite: l.proposeWrite, WatchAccount: l.creditBarrier.WatchAccount, ExpireHolds: l.accountExpiry.expireBatch,
	})
	l.forwarder = forward.New(forward.NewEnvironment(context), l.links, l.reply)
	l.createTransactionParts()
	l.shareForwarder = l.newShareForwarder()
	l.reader = query.NewReader(query.NewEnvironment(context), state, l.replyToRead)
	l.archiving = archiving.NewPlanner(archiving.NewEnvironment(context), l.outbox, state, l.proposer, l.links)
	l.expiry = holdExpiry{turn: context, ledger: state, proposer: l.proposer}
	l.accountExpiry = accountExpiry{turn: context, ledger: state, proposer: l.proposer, batchesByAccount: map[postings.AccountKey]*expiryBatch{}}
	l.progress = progressTracker{clock: &context.Clock, topology: &context.Topology, ledger: state, links: l.links, reply: l.reply}
	l.progress.waiters.OnExpiry = l.progress.sendReply
	l.coverage, l.durableCalls = newCoverageTracker(context, state, l.links, l.reply), map[callKey]bool{}
	l.cuts = cutTracker{
		clock: &context.Clock, topology: &context.Topology, tuning: &context.Tuning,
		ledger: state, proposer: l.proposer, credits: l.credits, replication: l.replication, children: group,
		proposedNumber: state.History.GetCut().Number, appliedNumber: state.History.GetCut().Number, isDirty: true,
	}
	return l
}

// observeApplied reacts to the entry that the ledger has just applied, which is the oldest proposal in flight.
func (l *Leader) observeApplied() {
	proposeTime := l.proposer.GetProposeTime()
	commitLatency := l.proposer.FinishEntry()
	l.accountExpiry.appliedCount++
	l.turn.Counters["stage_commit_microseconds"] += uint64(commitLatency.Microseconds())
	l.turn.Counters["stage_commit_count"]++
	isLate := commitLatency > l.turn.GetRoundInterval()+lateCommitMargin
	if isLate {
		l.turn.Counters["late_commits"]++
	}
	writeResults, grantResults := l.ledger.GetResults()
	for index := range writeResults {
		if index%accounts.PrefetchBatchSize == 0 {
			prefetchOperations(l.proposed[index:len(writeResults)])
		}
		l.proposed[index].Times.StampCommit(proposeTime, l.turn.Now)
		l.finishWrite(l.proposed[index], &writeResults[index])
	}
	l.admission.ObserveApplied(l.proposed[:len(writeResults)], commitLatency)
	l.proposed = slices.Delete(l.proposed, 0, len(writeResults))
	l.lender.FinishGrants(grantResults)
	l.shareForwarder.ObserveApplied()
	l.resumeHintWaiters()
	l.participant.PollWaiters()
	l.expiry.observeApplied(isLate)
	l.accountExpiry.resumeWaiters()
	l.credits.ObserveApplied()
	l.creditBarrier.ObserveApplied()
	l.replication.ObserveApplied()
	if l.cuts.observeApplied() {
		l.pollBarrier()
		l.reviewDebits()
		l.barrier.PrepareBatches()
		l.replication.SendBatches()
		l.coverage.reportToAwaitingPeers()
	}
}

func (l *Leader) pollBarrier() {
	if l.replication.IsCatchingUp() {
		l.links.ObserveCatchUp()
	}
	l.barrier.PollAnswers(l.reviewDebits)
}

func (l *Leader) reviewDebits() { l.borrower.MarkAllDue(l.replication.IsCatchingUp()) }

func (l *Leader) handleTick() {
	l.credits.Tick()
	if l.sweepTimer.TryFire(l.turn.Now, router.SweepInterval) {
		l.sweepWaiters()
	}
	l.links.Tick(l.fillStatus)
	replicated := l.replication.Tick()
	if l.cuts.isDirty = l.cuts.isDirty || replicated.NeedsReport; replicated.IsTransferring {
		l.group.PostponeHandback()
	}
	l.pollBarrier()
	l.borrower.Tick(l.replication.IsCatchingUp())
	l.lender.Tick()
	l.placer.Tick()
	l.commitLifecycle()
	l.archiving.PostponesSeal = l.replication.IsBusyWithNetChanges()
	l.archiving.Tick(l.replication.GetReplicatedOffset())
	l.updateClockLag()
	l.checkHistoryCapacity()
	l.expiry.handleTick(l.archiving.GetHorizon())
	l.progress.handleTick()
	if !l.isHistoryFull && !l.isDisputed() {
		l.shareForwarder.Tick()
	}
	l.reader.Tick()
}

func (l *Leader) fillStatus(region int, status *wire.LinkStatus) {
	l.replication.FillStatus(region, status)
	l.coverage.fillStatus(region, status)
	status.HasExpiryBacklog = l.accountExpiry.hasBacklog()
	if !l.links.IsMember(region) {
		status.LatestTimestamp = l.ledger.History.GetLatest(l.turn.Region)
	}
}

// sweepWaiters expires or repeats the work for which no event has arrived.
func (l *Leader) sweepWaiters() {
	l.creditBarrier.PollWaiters()
	l.cuts.waiters.ExpireItems(l.turn.Now)
	l.forwarder.SweepCalls()
	l.decider.SweepAttempts()
	l.participant.SweepReservations()
	l.expiry.isBlocked = false
}

func (l *Leader) flush() {
	l.outbox.AnnounceLeadership(l.shard, l.group.GetTerm(), &l.noticeTime)
	l.creditBarrier.Flush()
	l.borrower.Flush()
	l.resumePausedWrites()
	l.serveQueuedWrites()
	l.coverage.flush()
	l.barrier.Flush()
	l.links.Flush()
	l.proposer.Flush(l.outbox.GetSpacing())
}

// ReceiveCredits takes a batch of a credit stream, whose FromShard must be in range.
func (l *Leader) ReceiveCredits(batch *wire.CreditBatch) { l.credits.ReceiveBatch(batch) }

// ReceiveCreditAck takes an acknowledgement, whose ToShard must be in range.
func (l *Leader) ReceiveCreditAck(ack *wire.CreditAck) {
	l.credits.ReceiveAck(ack)
	l.cuts.isDirty = true
}

// ReceiveCreditRound takes a round of another shard's credit barrier, whose ToShard must be in range.
func (l *Leader) ReceiveCreditRound(round *wire.CreditRound) { l.credits.ReceiveRound(round) }

// ReceiveCreditEnd takes the answer to a round, whose FromShard must be in range.
func (l *Leader) ReceiveCreditEnd(end *wire.CreditEnd) { l.creditBarrier.ReceiveEnd(end) }

// ReceiveCuts takes cuts from the coordinator.
func (l *Leader) ReceiveCuts(cuts []*wire.Cut) { l.cuts.receiveCuts(cuts) }

// ReceiveRegionMessage takes a message from the same shard in another region. Both its regions must be in range.
func (l *Leader) ReceiveRegionMessage(message *wire.RegionMessage) {
	peer := int(message.FromRegion)
	if !l.links.HasLink(peer) {
		return
	}
	if int(message.ToRegion) != l.turn.Region {
		l.turn.Counters["messages_relayed"]++
		l.links.SendDirect(int(message.ToRegion), message, false)
		return
	}
	if message.Status != nil {
		if update, isNew := l.links.ReceiveStatus(peer, message.Status); isNew {
			l.replication.ReceiveStatus(peer, update)
			l.coverage.reportToAwaitingPeers()
			l.repeatRequestsAfterSplit(peer, update)
		}
	}
	if message.IsFollowerAck {
		l.links.ReceiveFollowerAck(peer)
	}
	for _, batch := range message.Batches {
		l.replication.ReceiveBatch(peer, batch)
	}
	l.replication.ReceiveSeedMessages(peer, message)
	if nonce := message.BarrierNonce; nonce != 0 {
		l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, func() { l.barrier.AnswerPeer(peer, nonce) })
	}
	if message.BarrierAnswer != nil && l.barrier.ReceiveAnswer(peer, message.BarrierAnswer) {
		l.pollBarrier()
	}
	if queries := message.BalanceQueries; len(queries) > 0 {
		l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, func() { l.borrower.ReceiveBalanceQueries(peer, queries) })
	}
	for _, answer := range message.BalanceAnswers {
		l.borrower.ReceiveBalanceAnswer(peer, answer)
	}
	if checks := message.AccountChecks; len(checks) > 0 {
		l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, func() {
			l.borrower.ReceiveAccountChecks(peer, checks)
		})
	}
	for _, answer := range message.AccountAnswers {
		l.borrower.ReceiveAccountAnswer(peer, answer)
	}
	for _, query := range message.ExpiryQueries {
		l.group.Read(func() { l.serveExpiryQuery(peer, query) })
	}
	for _, answer := range message.ExpiryAnswers {
		l.borrower.ReceiveExpiryAnswer(peer, answer)
	}
	for _, request := range message.BorrowRequests {
		l.lender.ReceiveRequest(peer, request, message.SeenTimestamp)
	}
	for _, received := range message.Calls {
		l.ServeCall(call.Caller{IsRegion: true, Region: peer}, received)
	}
	for _, reply := range message.Replies {
		l.receiveOwnerReply(reply)
		l.archiving.ReceivePeerReply(reply)
	}
}
