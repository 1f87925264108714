package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

func TestHistoryListsEveryChangeAfterAFlood(t *testing.T) {
	const floodSize = 2*config.MaxHistoryLength + 500
	c, topologyPath := &devCluster{directory: t.TempDir()}, filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"regions": ["us"]}`), 0o600))
	c.startProcesses(t, "--topology", topologyPath)
	t.Cleanup(func() { require.NoError(t, c.stopProcesses(syscall.SIGKILL)) })
	c.runCommandLine(t, "token create backdoor --scope admin")
	current, err := config.Parse([]byte(c.runCommandLine(t, "cluster export")))
	require.NoError(t, err)
	next := current.NewSuccessor()
	for index := range floodSize {
		next.AddToken(fmt.Sprint("flood-", index), config.ScopeRead)
	}
	require.NoError(t, client.CallNode(newContext(t), c.endpoints, c.endpoints.Regions["us"].Nodes[2].GRPC, func(ctx context.Context, node pb.LedgerClient) error {
		_, err := node.ApplyConfiguration(ctx, &pb.Configuration{Content: string(next.Encode())})
		return err
	}))

	var history string
	waitUntil(t, "the flood has spread", func() bool {
		history = c.runCommandLine(t, "cluster history")
		return strings.Contains(history, "flood-")
	})
	require.Equal(t, 1, strings.Count(history, `create token "backdoor"`))
	require.Equal(t, floodSize, strings.Count(history, `create token "flood-`))
	require.Equal(t, 400, c.sendHTTP(t, httpRequest{region: "us", path: "/v1/configuration/changes?page_token=-1"}).statusCode)
}
