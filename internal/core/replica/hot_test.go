package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

const defaultReceiveLimit = 4 << 20

func TestHotAccountsOfManyShardsFitTheDefaultReceiveLimit(t *testing.T) {
	accounts := make([]*pb.HotAccount, 100*300)
	for index := range accounts {
		accounts[index] = &pb.HotAccount{Id: strings.Repeat("a", 81), DebitsPerSecond: make([]float64, config.MaxRegions)}
		accounts[index].DebitsPerSecond[index%config.MaxRegions] = float64(index)
	}
	hottest := accounts[len(accounts)-1]
	status := &pb.NodeStatus{HotAccounts: accounts}
	require.Greater(t, status.SizeVT(), defaultReceiveLimit)
	status.HotAccounts = limitHotAccounts(accounts)
	require.Less(t, status.SizeVT(), defaultReceiveLimit)
	require.Same(t, hottest, status.HotAccounts[0])
}
