package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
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
