package replica

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/rights"
)

// listHotAccounts returns up to limit accounts of each shard that this node leads.
func (h *Host) listHotAccounts(limit int) (accounts []*pb.HotAccount) {
	for shard := range h.shards {
		if leader := h.findShardLeader(uint32(shard)); leader != nil && limit > 0 {
			for _, hot := range rights.ListHotAccounts(leader.placer.policy, limit) {
				accounts = append(accounts, &pb.HotAccount{
					Id: string(leader.ledger.GetAccountID(hot.Account)), DebitsPerSecond: hot.DebitRates[:h.regionCount],
				})
			}
		}
	}
	return accounts
}
