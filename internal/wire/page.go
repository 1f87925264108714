package wire

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// MaxPageBytes keeps a list in a response below the 4 MiB that gRPC clients accept by default. The difference covers
// the item that crosses the limit, the tag and length of each item, and the response's other fields.
const MaxPageBytes = 2 << 20

// DecodePayments returns the page's payments. Nodes have encoded them, so it panics if one is malformed.
func (p *FeedPage) DecodePayments() []*pb.Payment {
	storage, payments := make([]pb.Payment, len(p.GetPayments())), make([]*pb.Payment, len(p.GetPayments()))
	for index, encoded := range p.GetPayments() {
		payments[index] = &storage[index]
		if err := payments[index].UnmarshalVT(encoded); err != nil {
			panic(fmt.Errorf("payment %d of a page of the feed: %w", index, err))
		}
	}
	return payments
}

// IsDelegable reports whether a leader may answer r with a position, and so leave it to a follower.
func (r *Request) IsDelegable() bool {
	return r.Operation == Operation_READ_ACCOUNTS || r.Operation == Operation_READ_ARRIVALS
}
