package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// barrierRepeatInterval is how long a waiting operation goes without a new barrier, in case a message was lost.
	barrierRepeatInterval = 450 * time.Millisecond
	// barrierMessageInterval is the least time between two messages to one peer that carry only a nonce or an answer.
	barrierMessageInterval = 90 * time.Millisecond
	// A barrier starts barrierInterval after the last, or sooner once it serves barrierTicketCount requests, so that its
	// bytes and its linearizable reads stay a small part of theirs.
	barrierInterval    = 80 * time.Millisecond
	barrierTicketCount = 14
	// requestMessageInterval is the time between two borrow requests below which a link counts as busy.
	requestMessageInterval = 100 * time.Millisecond
	// maxCarrierSize keeps nonces, answers and requests out of the full batches of a backlog.
	maxCarrierSize = 32 << 10
	// cutStallTimeout applies to a peer whose link is up. It covers the second between an idle region's cuts, plus a
	// replication connection that stalls until the transport replaces it.
	cutStallTimeout = 5 * time.Second
	// catchUpTimeout replaces cutStallTimeout after a heal or a net change. Cuts then wait for the slowest shard, whose
	// progress this one cannot see. That holds for all peers, since their cuts depend on the one that was cut off.
	catchUpTimeout = 15 * time.Second
)

// barrier brings a shard up to everything that was confirmed anywhere before a request arrived, which it needs before
// it can refuse for lack of funds or deny that an account exists.
//
// It sends each peer a nonce. The peer reads linearizably, and echoes the nonce with the timestamp of its newest
// posting on the shard. The peer is covered once the applied cut reaches that timestamp. Nonces rise, so one answer
// serves every earlier request too.
//
// Under load a replication batch goes to each peer with every cut, so nonces and answers travel in those and cost no
// message. That delays an answer very little, because it is useless before the peer's next marker. Borrow
// requests on a busy link travel in the same way.
type barrier struct {
	*shardLeader
	// firstNonce is random, so that an answer to an earlier leader matches none of the nonces up to lastNonce.
	firstNonce, lastNonce uint64
	isRequested           bool
	sendTime              time.Duration
	// ticketCount counts the tickets for the next barrier.
	ticketCount int
	// No peer counts as stalled before catchUpEndTime.
	catchUpEndTime time.Duration
	peers          []barrierPeer
	waiters        []ownerWaiter
}

type barrierPeer struct {
	coveredNonce uint64
	// appliedTimestamp is the peer's component of the applied cut, and advanceTime when that last rose.
	appliedTimestamp cut.Timestamp
	advanceTime      time.Duration
	// answers are not covered yet.
	answers []*wire.BarrierAnswer
	// unsentNonce and unsentAnswer wait for a message to the peer. They get their own at messageTime.
	unsentNonce  uint64
	unsentAnswer *wire.BarrierAnswer
	messageTime  time.Duration
	// unsentRequests wait likewise, until requestDeadline. They account for the peer's grants up to seenTimestamp.
	unsentRequests                   []*wire.BorrowRequest
	seenTimestamp                    cut.Timestamp
	requestDeadline, lastRequestTime time.Duration
}

// barrierTicket stands for the first nonce that was issued after a request arrived.
type barrierTicket struct {
	nonce uint64
	time  time.Duration
}

type peerState int

const (
	peerPending peerState = iota
	peerCovered
	peerUnreachable
)

type ownerWaiter struct {
	operation *operation
	accountID string
	ticket    barrierTicket
	resume    func()
}

func newBarrier(leader *shardLeader) barrier {
	nonce := leader.host.Random.Uint64() >> 1
	return barrier{
		shardLeader: leader, firstNonce: nonce + 1, lastNonce: nonce, peers: make([]barrierPeer, leader.host.regionCount),
		// The previous leader may have seen a heal.
		catchUpEndTime: leader.host.now + catchUpTimeout,
	}
}

// getTicket returns the ticket of the next barrier, without starting it.
func (b *barrier) getTicket() barrierTicket {
	b.ticketCount++
	return barrierTicket{nonce: b.lastNonce + 1, time: b.host.now}
}

// requestBarrier asks for a barrier, unless one that serves ticket started recently.
func (b *barrier) requestBarrier(ticket barrierTicket) {
	b.isRequested = b.isRequested || ticket.nonce > b.lastNonce || b.host.now-max(b.sendTime, ticket.time) >= barrierRepeatInterval
}

func (b *barrier) flush() {
	isStarting := b.isRequested && (b.ticketCount >= barrierTicketCount || b.host.now-b.sendTime >= barrierInterval)
	if isStarting {
		b.isRequested, b.sendTime, b.ticketCount = false, b.host.now, 0
		b.lastNonce++
		b.host.counters["barriers"]++
	}
	for region := range b.peers {
		peer := &b.peers[region]
		if isStarting && region != b.host.region && b.links.getState(region) != linkUnreachable {
			peer.unsentNonce = b.lastNonce
		}
		if (peer.unsentNonce != 0 || peer.unsentAnswer != nil) && b.host.now >= peer.messageTime {
			peer.messageTime = b.host.now + barrierMessageInterval
			b.links.getMessage(region)
		}
		if len(peer.unsentRequests) > 0 && b.host.now >= peer.requestDeadline {
			b.links.getMessage(region)
		}
	}
}

// queueBorrowRequest sends request in this turn if the link has had none for requestMessageInterval. Otherwise it waits
// up to a cut interval for a batch or a status to carry it. A prefetch always waits for one.
func (b *barrier) queueBorrowRequest(donor int, request *wire.BorrowRequest) {
	peer, deadline := &b.peers[donor], b.host.now
	switch {
	case request.Priority == prefetchPriority:
		deadline += statusInterval
	case b.host.now-peer.lastRequestTime < requestMessageInterval:
		deadline += b.host.Tuning.CutInterval
	}
	if len(peer.unsentRequests) == 0 {
		peer.requestDeadline, peer.seenTimestamp = deadline, b.ledger.GetCut().Vector[donor]
	}
	peer.unsentRequests = append(peer.unsentRequests, request)
	peer.requestDeadline, peer.lastRequestTime = min(peer.requestDeadline, deadline), b.host.now
}

// attachToMessage adds the unsent nonce, answer and requests for its receiver to a message that goes to the region hop.
func (b *barrier) attachToMessage(hop int, message *wire.RegionMessage) {
	if route, _ := b.links.findRoute(int(message.ToRegion)); int(message.FromRegion) != b.host.region || route != hop {
		return
	}
	peer, size := &b.peers[message.ToRegion], message.SizeVT()
	if size > maxCarrierSize && len(message.Batches) > 0 {
		return
	}
	if len(message.Batches) > 0 {
		peer.messageTime = max(peer.messageTime, b.host.now+2*b.host.Tuning.CutInterval)
	}
	message.BarrierNonce, message.BarrierAnswer, peer.unsentNonce, peer.unsentAnswer = peer.unsentNonce, peer.unsentAnswer, 0, nil
	if len(peer.unsentRequests) > 0 {
		message.BorrowRequests, message.SeenTimestamp, peer.unsentRequests = peer.unsentRequests, peer.seenTimestamp, nil
	}
	if message.Status == nil && len(message.Batches)+len(message.Calls)+len(message.Replies) == 0 {
		b.host.counters["rights_messages_sent"]++
		size = 0
	}
	b.host.counters["rights_bytes_sent"] += uint64(message.SizeVT() - size)
}

func (b *barrier) answerPeer(peer int, nonce uint64) {
	b.group.Read(func() {
		b.peers[peer].unsentAnswer = &wire.BarrierAnswer{Nonce: nonce, Timestamp: b.ledger.GetLatest(b.host.region)}
	})
}

// maxUncoveredAnswers bounds the answers kept for a peer whose cuts do not arrive.
const maxUncoveredAnswers = 1024

func (b *barrier) receiveAnswer(peer int, answer *wire.BarrierAnswer) {
	state := &b.peers[peer]
	if answer.Nonce >= b.firstNonce && answer.Nonce <= b.lastNonce && len(state.answers) < maxUncoveredAnswers {
		state.answers = append(state.answers, answer)
		b.pollAnswers()
	}
}

func (b *barrier) getPeerState(ticket barrierTicket, peer int) peerState {
	switch {
	case peer == b.host.region || b.peers[peer].coveredNonce >= ticket.nonce:
		return peerCovered
	case b.links.getState(peer) == linkUnreachable || b.isStalled(ticket, peer):
		return peerUnreachable
	default:
		return peerPending
	}
}

// isStalled reports whether the ticket has waited for unreachableTimeout, and the cuts have brought nothing from peer
// for cutStallTimeout. A peer that only lags, as under overload or packet loss, must cause a timeout, which can be
// retried, and not a refusal, which is final.
func (b *barrier) isStalled(ticket barrierTicket, peer int) bool {
	return b.host.now-ticket.time >= unreachableTimeout && b.host.now-b.peers[peer].advanceTime >= cutStallTimeout &&
		b.host.now >= b.catchUpEndTime
}

func (b *barrier) expectCatchUp() { b.catchUpEndTime = b.host.now + catchUpTimeout }

// isPending reports whether a peer that may still answer has not passed the barrier of ticket.
func (b *barrier) isPending(ticket barrierTicket) bool {
	for peer := range b.peers {
		if b.getPeerState(ticket, peer) == peerPending {
			return true
		}
	}
	return false
}

// awaitOwner calls resume once the shard has every opening that the owner of accountID confirmed before now. If the
// owner is unreachable, it fails the operation.
func (b *barrier) awaitOwner(operation *operation, accountID string, resume func()) {
	if b.host.getOwner(accountID) == b.host.region {
		resume()
		return
	}
	operation.crossRegion = true
	ticket := b.getTicket()
	b.requestBarrier(ticket)
	b.waiters = append(b.waiters, ownerWaiter{operation, accountID, ticket, resume})
}

// pollAnswers takes note of covered answers, and resumes the operations that have passed.
func (b *barrier) pollAnswers() {
	if b.replication.isCatchingUp() {
		b.expectCatchUp()
	}
	for peer := range b.peers {
		b.recordCoveredAnswers(&b.peers[peer], b.ledger.GetCut().Vector[peer])
	}
	waiters := b.waiters
	b.waiters = nil
	for _, waiter := range waiters {
		switch state := b.getPeerState(waiter.ticket, b.host.getOwner(waiter.accountID)); {
		case b.isExpired(waiter.operation):
		case state == peerCovered:
			waiter.resume()
		case state == peerUnreachable:
			b.replyUnreachable(waiter.operation, waiter.accountID)
		default:
			b.waiters = append(b.waiters, waiter)
			b.requestBarrier(waiter.ticket)
		}
	}
}

func (b *barrier) recordCoveredAnswers(peer *barrierPeer, applied cut.Timestamp) {
	if applied > peer.appliedTimestamp {
		peer.appliedTimestamp, peer.advanceTime = applied, b.host.now
	}
	peer.answers = slices.DeleteFunc(peer.answers, func(answer *wire.BarrierAnswer) bool {
		if answer.Timestamp <= applied && answer.Nonce > peer.coveredNonce {
			peer.coveredNonce = answer.Nonce
			b.borrowing.markAllDue()
		}
		return answer.Timestamp <= applied
	})
}
