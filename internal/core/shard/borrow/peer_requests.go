package borrow

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/wire"
)

// peerRequest is a peer's last borrow request for an account whose debits wait here too.
//
// While regions compete, rights move to younger debits before the oldest one's request arrives. The oldest would need a further
// round trip to see each such move and to ask again, so its request is also answered from the grants that arrive after it.
type peerRequest struct {
	peer        int
	request     *wire.BorrowRequest
	seen        cut.Timestamp
	receiveTime time.Duration
}

func (b *Borrower) recordPeerRequest(peer int, request *wire.BorrowRequest, seen cut.Timestamp) {
	queue := b.queuesByKey.getItem(postings.AccountKey(request.Account))
	if queue == nil || request.Priority == barrier.PrefetchPriority {
		return
	}
	b.markChanged(queue)
	queue.peerRequests = slices.DeleteFunc(queue.peerRequests, func(earlier peerRequest) bool { return earlier.peer == peer })
	queue.peerRequests = append(queue.peerRequests, peerRequest{peer, proto.CloneOf(request), seen, b.turn.Now})
	slices.SortFunc(queue.peerRequests, func(first, second peerRequest) int {
		return cmp.Or(cmp.Compare(first.request.Priority, second.request.Priority), cmp.Compare(first.peer, second.peer))
	})
}

// listCompetingRequests returns the peers' current requests, the oldest debit's first. It returns none while debits keep arriving or local
// credits are expected, since more rights in flight then serve fewer debits (journal/borrowing.md).
func (b *Borrower) listCompetingRequests(queue *debitQueue) []peerRequest {
	queue.peerRequests = slices.DeleteFunc(queue.peerRequests, func(received peerRequest) bool {
		return b.turn.Now-received.receiveTime >= timing.RemoteResendInterval
	})
	if len(queue.peerRequests) == 0 || b.turn.Now-queue.arrivalTime < requestInterval || b.getExpectedCredits(queue.key) > 0 {
		return nil
	}
	return queue.peerRequests
}

// repeatPeerRequests must follow the queue's review. To the lender, each repeat is a duplicate of a message.
func (b *Borrower) repeatPeerRequests(queue *debitQueue) {
	if queue.hasNewGrant {
		queue.hasNewGrant = false
		for _, received := range b.listCompetingRequests(queue) {
			b.answerRequest(received.peer, received.request, received.seen)
		}
	}
}
