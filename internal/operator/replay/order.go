package replay

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// splitByRegion returns queues with the writes of one region each. Sent in this order, each write follows its predecessors in
// server.ReplayOrder. Otherwise a later debit in one region could take the money of an earlier one in another.
func splitByRegion(writes []*Write) (queues [][]*Write) {
	holdPayees := map[writeKey][]*pb.Payee{}
	// openQueues is, by region, the index of the queue that takes its writes. None of those queues depends on another.
	openQueues, order := map[int]int{}, server.NewReplayOrder[*Write]()
	isMixed := slices.ContainsFunc(writes, func(write *Write) bool { return write.region != writes[0].region })
	for _, write := range writes {
		request := &wire.Request{Operation: write.operation, Account: write.Account, Payees: write.payees}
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
