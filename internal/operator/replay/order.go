package replay

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// newOrderedRequest returns what server.ReplayOrder needs of w.
func (w *Write) newOrderedRequest() *wire.Request {
	return &wire.Request{Operation: w.operation, Account: w.Account, Payees: w.payees, Terms: &wire.Terms{Transaction: w.transaction}}
}

// splitByRegion returns queues with the writes of one region each. Sent in this order, each write follows its predecessors in
// server.ReplayOrder. Otherwise a later debit in one region could take the money of an earlier one in another.
func splitByRegion(writes []*Write) (queues [][]*Write) {
	holdPayees := map[writeKey][]*pb.Payee{}
	// openQueues is, by region, the index of the queue that takes its writes. None of those queues depends on another.
	openQueues, order := map[int]int{}, server.NewReplayOrder[*Write]()
	isMixed := slices.ContainsFunc(writes, func(write *Write) bool { return write.region != writes[0].region })
	for _, write := range writes {
		request := write.newOrderedRequest()
		switch write.operation {
		case wire.Operation_HOLD:
			holdPayees[write.getKey()] = write.payees
		case wire.Operation_CAPTURE:
			if len(request.Payees) == 0 {
				request.Payees = holdPayees[write.getFollowedHold()]
			}
		default:
		}
		isOtherRegion := func(other *Write) bool { return other != nil && other.region != write.region }
		if isMixed && slices.ContainsFunc(order.AddWrite(request, write), isOtherRegion) {
			openQueues, order = map[int]int{}, server.NewReplayOrder[*Write]()
			order.AddWrite(request, write)
		}
		if _, isOpen := openQueues[write.region]; !isOpen {
			openQueues[write.region], queues = len(queues), append(queues, nil)
		}
		queues[openQueues[write.region]] = append(queues[openQueues[write.region]], write)
	}
	return queues
}

// maxDebitChain limits the debits of a batch that run in sequence. Each can wait 1.5 s for an unreachable region, and a batch has a timeout.
const maxDebitChain = 40

// countUpToDebitChain returns the length of the longest prefix of writes in which at most maxDebitChain lost debits follow each other in
// server.ReplayOrder.
func countUpToDebitChain(writes []*Write) int {
	order := server.NewReplayOrder[*int]()
	for index, write := range writes {
		chainLength := new(int)
		for _, predecessor := range order.AddWrite(write.newOrderedRequest(), chainLength) {
			if predecessor != nil {
				*chainLength = max(*chainLength, *predecessor)
			}
		}
		if write.mayNeedFunds && write.message.Answer != nil {
			*chainLength++
		}
		if *chainLength > maxDebitChain {
			return index
		}
	}
	return len(writes)
}
