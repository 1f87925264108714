package shard

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/rights"
)

// ListHotAccounts returns up to limit of the shard's busiest accounts.
func (l *Leader) ListHotAccounts(limit int) (accounts []*pb.HotAccount) {
	for _, hot := range rights.ListHotAccounts(l.placer.Policy, limit) {
		accounts = append(accounts, &pb.HotAccount{
			Id: string(l.ledger.Accounts.GetAccountID(hot.Account)), DebitsPerSecond: hot.DebitRates[:l.turn.RegionCount],
		})
	}
	return accounts
}

// AddPeerStatus merges this shard's lag behind region into status, and returns the state of the link.
func (l *Leader) AddPeerStatus(region int, wallTime int64, status *pb.PeerRegionStatus) link.State {
	l.replication.AddCatchUpStatus(region, wallTime, status)
	if component := l.ledger.History.GetCut().Vector[region]; component >= cut.MinWallTimestamp {
		status.LagSeconds = max(status.LagSeconds, time.Duration(wallTime-int64(component)).Seconds())
	}
	return l.links.GetState(region)
}

// IsCollectingDebts is that of borrow.Placer.
func (l *Leader) IsCollectingDebts() bool { return l.placer.IsCollectingDebts() }
