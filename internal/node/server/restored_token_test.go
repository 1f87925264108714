package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestTokenFromAfterTheRestoreOfAnotherRegionIsKept(t *testing.T) {
	const restoredRegion = 1
	now := time.Now()
	period := config.LostPeriod{After: uint64(now.UnixNano()) - 2, Until: uint64(now.UnixNano()) - 1}
	f := startFixture(t, new(fixedBackend), nil)
	service := f.server.service
	// The server has started after a restore of all regions.
	atStart, firstPeriod := service.converter.cluster, period
	firstPeriod.HistoryID = atStart.StartHistory(now)
	for region := range atStart.Regions {
		atStart.AddLostPeriod(region, firstPeriod, now)
	}
	f.updateTokens(func(cluster *config.Cluster) { cluster.AddLostPeriod(restoredRegion, period, now) })

	running := service.cluster.Load()
	component := running.Regions[restoredRegion].Restore.EncodeToken(uint64(now.UnixNano()))
	components, err := service.converter.MergeToken(nil, tokenHeader, token.Format(running.AppendHistoryID([]uint64{0, component})))
	require.NoError(t, err)
	require.Equal(t, component, components[restoredRegion])
}

func TestSecondTokenOfARequestKeepsTheLossOfTheFirst(t *testing.T) {
	now := time.Now()
	period := config.LostPeriod{After: uint64(now.UnixNano()) - 3, Until: uint64(now.UnixNano()) - 1}
	f := startFixture(t, new(fixedBackend), nil)
	f.updateTokens(func(cluster *config.Cluster) {
		cluster.ClusterVersion = version.V5
		cluster.AddLostPeriod(0, period, now)
	})
	running := f.server.service.cluster.Load()
	later := running.Regions[0].Restore.EncodeToken(uint64(now.UnixNano()))
	for earlier, isLost := range map[uint64]bool{period.After: false, period.Until: true} {
		for _, pair := range [][2]uint64{{earlier, later}, {later, earlier}} {
			merged, err := f.server.service.converter.MergeToken(pair[:1], tokenHeader, token.Format(pair[1:]))
			require.NoError(t, err)
			require.Equal(t, later, merged[0])
			index := running.GetLossMarkIndex()
			require.Equal(t, isLost, index < len(merged) && token.IsLossPending(merged[index]))
		}
	}
}
