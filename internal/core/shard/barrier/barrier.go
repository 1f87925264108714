// Package barrier tells a shard's leader when it has everything that the other regions confirmed before a request.
package barrier

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// A barrier starts barrierInterval after the last, or sooner once it serves barrierTicketCount requests, so that its
	// bytes and its linearizable reads stay a small part of theirs.
	barrierInterval    = 80 * time.Millisecond
	barrierTicketCount = 14
	// requestMessageInterval is the time between two borrow requests below which a link counts as busy.
	requestMessageInterval = 100 * time.Millisecond
	// maxCarrierSize keeps nonces, answers and requests out of the full batches of a backlog.
	maxCarrierSize = 32 << 10
)

// PrefetchPriority is the lowest, so a prefetch takes nothing from a waiting debit.
const PrefetchPriority = math.MaxUint64

// Barrier brings a shard up to everything that was confirmed anywhere before a request arrived, which it needs before
// it can refuse for lack of funds or deny that an account exists.
//
// It sends each peer a nonce. The peer reads linearizably, and echoes the nonce with the timestamp of its newest
// posting on the shard. The peer is covered once the applied cut reaches that timestamp. Nonces rise, so one answer
// serves every earlier request too.
//
// Under load a replication batch goes to each peer with every cut, so nonces and answers travel in those and cost no
// message. That delays an answer very little, because it is useless before the peer's next marker. Borrow
// requests on a busy link travel in the same way.
type Barrier struct {
	turn   Environment
	ledger *ledger.Ledger
	links  *link.Table
	reply  call.ReplyFunc
	// firstNonce is random, so that an answer to an earlier leader matches none of the nonces up to lastNonce.
	firstNonce, lastNonce uint64
	isRequested           bool
	sendTime              time.Duration
	// ticketCount counts the tickets for the next barrier.
	ticketCount int
	// accounts are those that the next barrier checks.
	accounts []uint32
	peers    []barrierPeer
	waiters  waitqueue.Queue[ownerWaiter]
}

type barrierPeer struct {
	coveredNonce uint64
	// overdueDeadline is that of the answer to coveredNonce.
	overdueDeadline cut.Timestamp
	// answers are not covered yet.
	answers []*wire.BarrierAnswer
	// unsentNonce and unsentAnswer wait for a message to the peer. They get their own from messageTime on, once batches have stopped.
	unsentNonce  uint64
	unsentAnswer *wire.BarrierAnswer
	messageTime  time.Duration
	// The next four fields wait with them.
	unsentBalanceQueries             []*wire.BalanceQuery
	unsentBalanceAnswers             []*wire.BalanceAnswer
	unsentChecks, unsentCheckAnswers []*wire.AccountCheck
	// unsentRequests wait likewise, until requestDeadline. They account for the peer's grants up to seenTimestamp.
	unsentRequests                   []*wire.BorrowRequest
	seenTimestamp                    cut.Timestamp
	requestDeadline, lastRequestTime time.Duration
}

// Ticket stands for the first nonce that was issued after a request arrived.
type Ticket struct {
	nonce uint64
	time  time.Duration
	// hasPassed is set by Progress.GetTicket.
	hasPassed bool
}

// GetTime returns when the request began to wait.
func (t Ticket) GetTime() time.Duration { return t.time }

// Precedes reports whether the barrier of t is earlier than that of other.
func (t Ticket) Precedes(other Ticket) bool { return t.nonce < other.nonce }

// ContinueWait returns t for a retry, whose wait for unreachable peers began with the earlier ticket.
func (t Ticket) ContinueWait(earlier Ticket) Ticket {
	return Ticket{nonce: t.nonce, time: earlier.time}
}

// ExtendWait returns t for a request that has waited since startTime, if that is earlier, on another shard.
func (t Ticket) ExtendWait(startTime time.Duration) Ticket {
	t.time = min(t.time, startTime)
	return t
}

// SkipWait returns t for a request that does not wait for the peers that are silent already.
func (t Ticket) SkipWait() Ticket {
	t.time -= link.UnreachableTimeout
	return t
}

type peerState int

const (
	peerPending peerState = iota
	peerCovered
	peerUnreachable
	// peerStalled answers, but makes no progress.
	peerStalled
)

type ownerWaiter struct {
	operation *call.Operation
	// accountID is empty for AwaitReachablePeers.
	accountID string
	ticket    Ticket
	resume    func()
}

// New returns the Barrier of one term, which adds its fields to the messages of links.
func New(environment Environment, state *ledger.Ledger, links *link.Table, reply call.ReplyFunc) *Barrier {
	nonce := environment.Random.Uint64() >> 1
	b := &Barrier{
		turn: environment, ledger: state, links: links, reply: reply,
		firstNonce: nonce + 1, lastNonce: nonce, peers: make([]barrierPeer, environment.RegionCount),
	}
	links.BeforeSend = b.attachToMessage
	return b
}

// IssueTicket returns the ticket of the next barrier, without starting it.
func (b *Barrier) IssueTicket() Ticket {
	b.ticketCount++
	return Ticket{nonce: b.lastNonce + 1, time: b.turn.Now}
}

// RenewTicket returns the ticket of the next barrier for a request that has waited since earlier. It does not hasten that barrier.
func (b *Barrier) RenewTicket(earlier Ticket) Ticket {
	return Ticket{nonce: b.lastNonce + 1}.ContinueWait(earlier)
}

// HasStarted reports whether the barrier of ticket has started.
func (b *Barrier) HasStarted(ticket Ticket) bool { return ticket.nonce <= b.lastNonce }

// RequestBarrier asks for a barrier, unless one that serves ticket started so recently that its messages may be in flight.
func (b *Barrier) RequestBarrier(ticket Ticket) {
	b.isRequested = b.isRequested || ticket.nonce > b.lastNonce || b.turn.Now >= b.GetResendTime(ticket)
}

// RepeatBarrier asks for a barrier, because the messages of the last one may be lost.
func (b *Barrier) RepeatBarrier() { b.isRequested = true }

// PrepareBatches must precede the batches of a cut. If the next batches follow most of a barrierInterval later, a requested barrier starts with these.
func (b *Barrier) PrepareBatches() {
	if b.turn.Tuning.CutInterval >= barrierInterval/2 {
		b.startRequested()
	}
}

func (b *Barrier) startRequested() {
	if !b.isRequested {
		return
	}
	b.isRequested, b.sendTime, b.ticketCount = false, b.turn.Now, 0
	b.lastNonce++
	b.turn.Counters["barriers"]++
	for region := range b.peers {
		if region != b.turn.Region && b.links.GetState(region) != link.Unreachable {
			b.peers[region].unsentNonce = b.lastNonce
			b.queueCheck(region)
		}
	}
	b.accounts = nil
}

// Flush starts a barrier if one is due, and opens the messages for what cannot wait for a batch.
func (b *Barrier) Flush() {
	if b.ticketCount >= barrierTicketCount || b.turn.Now-b.sendTime >= barrierInterval {
		b.startRequested()
	}
	for region := range b.peers {
		peer := &b.peers[region]
		hasUnsent := peer.unsentNonce != 0 || peer.unsentAnswer != nil ||
			len(peer.unsentBalanceQueries)+len(peer.unsentBalanceAnswers)+len(peer.unsentCheckAnswers) > 0
		if hasUnsent && b.turn.Now >= peer.messageTime {
			b.links.GetMessage(region)
		}
		if len(peer.unsentRequests) > 0 && b.turn.Now >= peer.requestDeadline {
			b.links.GetMessage(region)
		}
	}
}

// QueueBorrowRequest sends request in this turn if the link has had none for requestMessageInterval. Otherwise it waits
// up to a cut interval for a batch or a status to carry it. A prefetch always waits for one.
func (b *Barrier) QueueBorrowRequest(donor int, request *wire.BorrowRequest) {
	peer, deadline := &b.peers[donor], b.turn.Now
	switch {
	case request.Priority == PrefetchPriority:
		deadline += link.StatusInterval
	case b.turn.Now-peer.lastRequestTime < requestMessageInterval:
		deadline += b.turn.Tuning.CutInterval
	}
	if len(peer.unsentRequests) == 0 {
		peer.requestDeadline, peer.seenTimestamp = deadline, b.ledger.History.GetCut().Vector[donor]
	}
	peer.unsentRequests = append(peer.unsentRequests, request)
	peer.requestDeadline, peer.lastRequestTime = min(peer.requestDeadline, deadline), b.turn.Now
}

// QueueBalanceQuery sends query to peer in the same way as a nonce.
func (b *Barrier) QueueBalanceQuery(peer int, query *wire.BalanceQuery) {
	b.peers[peer].unsentBalanceQueries = append(b.peers[peer].unsentBalanceQueries, query)
}

// QueueBalanceAnswer sends answer to peer in the same way as the answer to a nonce.
func (b *Barrier) QueueBalanceAnswer(peer int, answer *wire.BalanceAnswer) {
	b.peers[peer].unsentBalanceAnswers = append(b.peers[peer].unsentBalanceAnswers, answer)
}

// attachToMessage adds the unsent nonce, answer and requests for its receiver to a message that goes to the region hop.
func (b *Barrier) attachToMessage(hop int, message *wire.RegionMessage) {
	if route, _ := b.links.FindRoute(int(message.ToRegion)); int(message.FromRegion) != b.turn.Region || route != hop {
		return
	}
	peer, size := &b.peers[message.ToRegion], message.SizeVT()
	if size > maxCarrierSize && len(message.Batches) > 0 {
		return
	}
	if len(message.Batches) > 0 {
		peer.messageTime = max(peer.messageTime, b.turn.Now+2*b.turn.Tuning.CutInterval)
	}
	message.BarrierNonce, message.BarrierAnswer, peer.unsentNonce, peer.unsentAnswer = peer.unsentNonce, peer.unsentAnswer, 0, nil
	message.BalanceQueries, peer.unsentBalanceQueries = peer.unsentBalanceQueries, nil
	message.BalanceAnswers, peer.unsentBalanceAnswers = peer.unsentBalanceAnswers, nil
	message.AccountChecks, peer.unsentChecks = peer.unsentChecks, nil
	message.AccountAnswers, peer.unsentCheckAnswers = peer.unsentCheckAnswers, nil
	if len(peer.unsentRequests) > 0 {
		message.BorrowRequests, message.SeenTimestamp, peer.unsentRequests = peer.unsentRequests, peer.seenTimestamp, nil
	}
	if message.Status == nil && len(message.Batches)+len(message.Calls)+len(message.Replies) == 0 {
		b.turn.Counters["rights_messages_sent"]++
		size = 0
	}
	b.turn.Counters["rights_bytes_sent"] += uint64(message.SizeVT() - size)
}

// AnswerPeer must be called once the ledger has every posting that this region confirmed before nonce arrived.
func (b *Barrier) AnswerPeer(peer int, nonce uint64) {
	b.peers[peer].unsentAnswer = &wire.BarrierAnswer{
		Nonce: nonce, Timestamp: b.ledger.History.GetLatest(b.turn.Region), OverdueDeadline: b.ledger.GetOverdueDeadline(),
	}
}

// HasOverdueHolds reports whether peer may have had an overdue hold with a deadline up to cutoff, at the last barrier that it has passed.
func (b *Barrier) HasOverdueHolds(peer int, cutoff cut.Timestamp) bool {
	deadline := b.peers[peer].overdueDeadline
	return deadline != 0 && deadline <= cutoff
}

// maxUncoveredAnswers bounds the answers kept for a peer whose cuts do not arrive.
const maxUncoveredAnswers = 1024

// ReceiveAnswer reports whether it has kept answer for the next PollAnswers.
func (b *Barrier) ReceiveAnswer(peer int, answer *wire.BarrierAnswer) bool {
	state := &b.peers[peer]
	if answer.Nonce < b.firstNonce || answer.Nonce > b.lastNonce || len(state.answers) >= maxUncoveredAnswers {
		return false
	}
	state.answers = append(state.answers, answer)
	return true
}

// IsCovered reports whether the shard has everything that peer confirmed before ticket was issued.
func (b *Barrier) IsCovered(ticket Ticket, peer int) bool {
	return b.getPeerState(ticket, peer) == peerCovered
}

func (b *Barrier) getPeerState(ticket Ticket, peer int) peerState {
	switch {
	case peer == b.turn.Region || ticket.hasPassed || b.peers[peer].coveredNonce >= ticket.nonce || !b.links.IsMember(peer):
		return peerCovered
	case b.links.IsUnreachable(peer, ticket.time):
		return peerUnreachable
	case b.links.IsStalled(peer, ticket.time):
		return peerStalled
	default:
		return peerPending
	}
}

// IsPending reports whether a peer that may still answer has not passed the barrier of ticket.
func (b *Barrier) IsPending(ticket Ticket) bool {
	for peer := range b.peers {
		if state := b.getPeerState(ticket, peer); state == peerPending || state == peerStalled {
			return true
		}
	}
	return false
}

// GetLastPassedTicket returns a ticket of the last barrier that every peer has passed.
func (b *Barrier) GetLastPassedTicket() Ticket {
	passed := Ticket{nonce: math.MaxUint64}
	for peer := range b.peers {
		if peer != b.turn.Region && b.links.IsMember(peer) {
			passed.nonce = min(passed.nonce, b.peers[peer].coveredNonce)
		}
	}
	return passed
}

// GetResendTime returns when RequestBarrier repeats the barrier of ticket.
func (b *Barrier) GetResendTime(ticket Ticket) time.Duration {
	return max(b.sendTime, ticket.time) + timing.RemoteResendInterval
}

// FindStalledPeer returns a peer that answers, but is not expected to pass the barrier of ticket soon.
func (b *Barrier) FindStalledPeer(ticket Ticket) (peer int, found bool) {
	for peer := range b.peers {
		if b.getPeerState(ticket, peer) == peerStalled {
			return peer, true
		}
	}
	return 0, false
}

// AwaitOwner calls resume once the shard has every opening that the owner of accountID confirmed before now. If the
// owner is unreachable, it fails the operation. So it does if the owner is closed, and may thus lack a confirmed opening,
// unless the operation serves a replay.
func (b *Barrier) AwaitOwner(operation *call.Operation, accountID string, resume func()) {
	owner := b.turn.GetOwner(accountID)
	if b.turn.Cluster.IsClosed(owner) && operation.Replay == nil {
		b.reply(operation, call.NewClosedFailure(b.turn.Cluster.Regions[owner].Name))
		return
	}
	if region := &b.turn.Cluster.Regions[owner]; region.Restore.IsFenced() && operation.Replay != nil {
		// A retryable error would stop the replay of all later writes.
		b.reply.SendFailure(operation, wire.Code_RESTORED, "%q is unknown, and its region %s is fenced: restore that, and replay again", accountID, region.Name)
		return
	}
	// The successor may decide already, unknown to this node and to the owner.
	if lifecycle := b.ledger.History.GetLifecycles()[owner]; lifecycle.State.IsStopped() && operation.Replay == nil {
		b.reply(operation, call.NewStoppedFailure(b.turn.Cluster.Regions[owner].Name, b.turn.Cluster.Regions[lifecycle.Successor].Name))
		return
	}
	if b.ledger.History.LacksRetiredHistory(&b.turn.Lifecycles) {
		b.reply(operation, call.NewRetiredHistoryFailure())
		return
	}
	if owner == b.turn.Region {
		resume()
		return
	}
	b.addWaiter(operation, accountID, b.IssueTicket(), resume)
}

// AwaitReachablePeers calls resume once the shard has every posting that a reachable peer confirmed before now.
func (b *Barrier) AwaitReachablePeers(operation *call.Operation, resume func()) {
	b.AwaitTicket(operation, b.IssueTicket(), resume)
}

// AwaitTicket calls resume once the barrier of ticket is no longer pending.
func (b *Barrier) AwaitTicket(operation *call.Operation, ticket Ticket, resume func()) {
	b.addWaiter(operation, "", ticket, resume)
}

func (b *Barrier) addWaiter(operation *call.Operation, accountID string, ticket Ticket, resume func()) {
	operation.CrossRegion = true
	b.RequestBarrier(ticket)
	b.waiters.AddItem(ownerWaiter{operation, accountID, ticket, resume}, operation.Deadline)
}

// PollAnswers takes note of covered answers, and resumes the operations that have passed. It calls onCovered first if a
// peer has passed a barrier.
func (b *Barrier) PollAnswers(onCovered func()) {
	for peer := range b.peers {
		applied := b.ledger.History.GetCut().Vector[peer]
		b.links.ObserveCut(peer, applied)
		b.recordCoveredAnswers(&b.peers[peer], applied, onCovered)
	}
	b.waiters.Poll(b.turn.Now, func(waiter ownerWaiter) bool {
		if waiter.accountID == "" {
			isPending := b.IsPending(waiter.ticket)
			if isPending {
				b.RequestBarrier(waiter.ticket)
			} else {
				waiter.resume()
			}
			return !isPending
		}
		owner := b.turn.GetOwner(waiter.accountID)
		switch state := b.getPeerState(waiter.ticket, owner); {
		case state == peerCovered:
			waiter.resume()
		case state != peerPending || b.links.GetState(owner) == link.Unreachable: // The failure is retryable, so it need not wait.
			b.reply(waiter.operation, call.NewUnreachableFailure(waiter.accountID))
		default:
			b.RequestBarrier(waiter.ticket)
			return false
		}
		return true
	})
}

func (b *Barrier) recordCoveredAnswers(peer *barrierPeer, applied cut.Timestamp, onCovered func()) {
	peer.answers = slices.DeleteFunc(peer.answers, func(answer *wire.BarrierAnswer) bool {
		if answer.Timestamp <= applied && answer.Nonce > peer.coveredNonce {
			peer.coveredNonce, peer.overdueDeadline = answer.Nonce, answer.OverdueDeadline
			onCovered()
		}
		return answer.Timestamp <= applied
	})
}
