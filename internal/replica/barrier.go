package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

// barrierRepeatInterval is how long a waiting operation goes without a new barrier, in case a message was lost.
const barrierRepeatInterval = 300 * time.Millisecond

// barrier brings a shard up to everything that was confirmed anywhere before a request arrived, which it needs before
// it can refuse for lack of funds or deny that an account exists.
//
// It sends each peer a nonce. The peer reads linearizably, and echoes the nonce with the timestamp of its newest
// posting on the shard. The peer is covered once the applied cut reaches that timestamp. Nonces rise, so one answer
// serves every earlier request too.
type barrier struct {
	*shardLeader
	// firstNonce is random, so that an answer to an earlier leader matches none of the nonces up to lastNonce.
	firstNonce, lastNonce uint64
	isRequested           bool
	sendTime              time.Duration
	peers                 []barrierPeer
	waiters               []ownerWaiter
}

type barrierPeer struct {
	coveredNonce uint64
	// answers are not covered yet.
	answers []*wire.BarrierAnswer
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
	return barrier{shardLeader: leader, firstNonce: nonce + 1, lastNonce: nonce, peers: make([]barrierPeer, leader.host.regionCount)}
}

// request starts a barrier at the end of this turn.
func (b *barrier) request() barrierTicket {
	b.isRequested = true
	return barrierTicket{nonce: b.lastNonce + 1, time: b.host.now}
}

func (b *barrier) flush() {
	if !b.isRequested {
		return
	}
	b.isRequested, b.sendTime = false, b.host.now
	b.lastNonce++
	b.host.counters["barriers"]++
	for peer := range b.peers {
		if peer != b.host.region && b.links.getState(peer) != linkUnreachable {
			b.links.getMessage(peer).BarrierNonce = b.lastNonce
		}
	}
}

func (b *barrier) answer(peer int, nonce uint64) {
	b.group.Read(func() {
		b.links.getMessage(peer).BarrierAnswer = &wire.BarrierAnswer{Nonce: nonce, Timestamp: b.ledger.GetLatest(b.host.region)}
	})
}

// maxUncoveredAnswers bounds the answers kept for a peer whose cuts do not arrive.
const maxUncoveredAnswers = 1024

func (b *barrier) receiveAnswer(peer int, answer *wire.BarrierAnswer) {
	state := &b.peers[peer]
	if answer.Nonce >= b.firstNonce && answer.Nonce <= b.lastNonce && len(state.answers) < maxUncoveredAnswers {
		state.answers = append(state.answers, answer)
		b.poll()
	}
}

func (b *barrier) getPeerState(ticket barrierTicket, peer int) peerState {
	switch {
	case peer == b.host.region || b.peers[peer].coveredNonce >= ticket.nonce:
		return peerCovered
	case b.links.getState(peer) == linkUnreachable || b.host.now-ticket.time >= unreachableTimeout:
		return peerUnreachable
	default:
		return peerPending
	}
}

// awaitOwner calls resume once the shard has every opening that the owner of accountID confirmed before now. If the
// owner is unreachable, it fails the operation.
func (b *barrier) awaitOwner(operation *operation, accountID string, resume func()) {
	if b.host.getOwner(accountID) == b.host.region {
		resume()
		return
	}
	operation.crossRegion = true
	b.waiters = append(b.waiters, ownerWaiter{operation, accountID, b.request(), resume})
}

// poll takes note of covered answers, and resumes the operations that have passed.
func (b *barrier) poll() {
	for peer := range b.peers {
		b.noteCoveredAnswers(&b.peers[peer], b.ledger.GetCut().Vector[peer])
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
			b.isRequested = b.isRequested || b.host.now-b.sendTime >= barrierRepeatInterval
		}
	}
}

func (b *barrier) noteCoveredAnswers(peer *barrierPeer, applied cut.Timestamp) {
	peer.answers = slices.DeleteFunc(peer.answers, func(answer *wire.BarrierAnswer) bool {
		if answer.Timestamp <= applied && answer.Nonce > peer.coveredNonce {
			peer.coveredNonce = answer.Nonce
			b.borrowing.markAllDue()
		}
		return answer.Timestamp <= applied
	})
}
