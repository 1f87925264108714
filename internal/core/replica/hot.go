package replica

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// listHotAccounts returns up to limit accounts of each shard that this node leads.
func (h *Host) listHotAccounts(limit int) (accounts []*pb.HotAccount) {
	for shard := range h.shards {
		if leader := h.findShardLeader(uint32(shard)); leader != nil && limit > 0 {
			accounts = append(accounts, leader.ListHotAccounts(limit)...)
		}
	}
	return limitHotAccounts(accounts)
}

// limitHotAccounts sorts accounts by descending rate, and returns those that fit in wire.MaxPageBytes.
func limitHotAccounts(accounts []*pb.HotAccount) []*pb.HotAccount {
	sumRates := func(account *pb.HotAccount) (sum float64) {
		for _, rate := range account.DebitsPerSecond {
			sum += rate
		}
		return sum
	}
	slices.SortStableFunc(accounts, func(a, b *pb.HotAccount) int { return cmp.Compare(sumRates(b), sumRates(a)) })
	byteCount := 0
	for index, account := range accounts {
		if byteCount += account.SizeVT(); byteCount > wire.MaxPageBytes {
			return accounts[:index]
		}
	}
	return accounts
}
