package query

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// describeClosure returns the closure of a closed account. It reads no history.
func (r *Reader) describeClosure(accountID string) *pb.Closure {
	key, _ := r.ledger.Accounts.FindAccount([]byte(accountID))
	closure, _ := r.ledger.Accounts.FindClosure(key)
	return &pb.Closure{
		Id: postings.FormatID(r.turn.Cluster, closure.Origin, closure.Name), Successor: closure.SuccessorID, Time: describeTime(closure.DecisionTime),
		Regions: DescribeProgress(r.turn.Topology, r.ledger, ledger.PostingID{Account: key, Origin: closure.Origin, Timestamp: closure.Timestamp}),
	}
}
