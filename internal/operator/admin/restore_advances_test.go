package admin

import (
	"context"
	"io"
	"log"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func TestOpeningWaitsForAnOpenRestoredRegionThatDoesNotAnswer(t *testing.T) {
	operator := &Operator{logger: log.New(io.Discard, "", 0), Cluster: &config.Cluster{ClusterVersion: version.V5, ShardCount: 1, Regions: []config.Region{
		{Name: "us", Restore: config.Restore{Count: 1, Version: 2, State: config.RestoreRepaying}},
		{Name: "eu", Restore: config.Restore{Count: 1, Version: 2, State: config.RestoreOpen}},
	}}}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err := operator.repayAdvances(ctx, []int{0})
	require.ErrorContains(t, err, "of the restored region eu has no leader")
	// The wait is safe, but needless if eu has no advances, which only eu can tell.
	knownbugs.ExpectFailure(t, "open-waits-for-restored-regions", func(t require.TestingT) { require.NoError(t, err) })
}
