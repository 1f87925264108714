package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestMoveDelaysOnlyTheChildrenOfItsRegion(t *testing.T) {
	cluster := configtest.NewCluster(1, 6, 3, "us", "eu").NewRegionSuccessor(0)
	group := &cluster.Regions[0].Groups[0]
	group.Departing = group.Replicas[:1]
	next, region, err := PlanChildGroups(cluster, 2)
	require.NoError(t, err)
	require.Equal(t, 1, region)
	_, _, err = PlanChildGroups(next, 2)
	require.ErrorIs(t, err, config.ErrGroupMoving)
}
