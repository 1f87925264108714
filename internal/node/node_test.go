package node

import (
	"log/slog"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/core/pace"
)

// The server has a default for most options, so it would start without one.
func TestNodeSetsEveryServerOption(t *testing.T) {
	cluster, directory, id := configtest.NewCluster(1, 3, 3, "us"), t.TempDir(), config.NewNodeID(0, 1)
	cluster.GetNode(id).HTTPAddress, cluster.GetNode(id).GRPCAddress = "us-2.example:7100", "us-2.example:7200"
	require.NoError(t, credentials.Generate(directory, cluster))
	identity, err := credentials.Load(directory, cluster, id)
	require.NoError(t, err)
	options := newServerOptions(Options{Cluster: cluster, Logger: slog.Default()}, id, identity, new(backend), new(reloader), new(pace.Pacer))
	for field, value := range reflect.ValueOf(options).Fields() {
		require.False(t, value.IsZero(), field.Name)
	}
}
