package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

func TestConfigurationChangesOnBothSidesOfAPartitionMerge(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	executable, err := buildBinary()
	require.NoError(t, err)
	directory := t.TempDir()
	cluster, err := devcluster.Start(newContext(t), devcluster.Options{
		DataDirectory: directory, Executable: executable, ShardCount: new(1), BasePort: new(0),
		Topology: &topology.Topology{Regions: []string{"us", "eu"}, Links: []topology.Link{{Between: []string{"us", "eu"}}}},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	endpoints, err := cluster.WaitUntilReady(newContext(t))
	require.NoError(t, err)
	runCLI := func(line string, flags ...string) string {
		t.Helper()
		var errorOutput strings.Builder
		command := newCommand(t, append(strings.Fields(line+" --timeout 1m"), flags...)...)
		command.Stderr = &errorOutput
		output, err := command.Output()
		require.NoError(t, err, "%s: %s%s", line, output, &errorOutput)
		return strings.TrimSpace(string(output))
	}
	acceptsToken := func(region, secret string) bool {
		withToken := *endpoints
		withToken.Token = secret
		err := client.CallNode(newContext(t), &withToken, endpoints.Regions[region].Nodes[2].GRPC,
			func(ctx context.Context, node pb.LedgerClient) error {
				_, err := node.GetStatus(ctx, &pb.GetStatusRequest{})
				return err
			})
		require.Contains(t, []codes.Code{codes.OK, codes.Unauthenticated}, status.Code(err))
		return err == nil
	}
	usEndpoints, usPath := *endpoints, filepath.Join(t.TempDir(), "us.json")
	usEndpoints.Regions = map[string]client.RegionEndpoints{"us": endpoints.Regions["us"]}
	first := runCLI("token create first --scope write", "--data-dir", directory)
	second := runCLI("token create second --scope write", "--data-dir", directory)

	require.NoError(t, cluster.ApplyFault("isolate", "eu"))
	runCLI("token revoke first", "--data-dir", directory)
	require.False(t, acceptsToken("eu", first), "a command reaches every region in its endpoints")
	runCLI("cluster replace eu-1 eu-4", "--data-dir", directory)
	// The addresses in the configuration would reach eu, so this operator's are those of the stopped eu-1.
	var unreachable []client.NodeEndpoint
	for _, name := range []string{"eu-1", "eu-2", "eu-3", "eu-4", "eu-witness"} {
		unreachable = append(unreachable, endpoints.Regions["eu"].Nodes[0])
		unreachable[len(unreachable)-1].Name = name
	}
	usEndpoints.Regions["eu"] = client.RegionEndpoints{Nodes: unreachable}
	require.NoError(t, usEndpoints.Save(usPath))
	output, err := newCommand(t, "token", "revoke", "second", "--endpoints", usPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "eu-2 has not confirmed")
	require.False(t, acceptsToken("us", second))
	require.True(t, acceptsToken("eu", second))

	require.NoError(t, cluster.ApplyFault("heal"))
	for _, name := range []string{"us-1", "us-2", "us-3", "us-witness", "eu-2", "eu-3", "eu-4", "eu-witness"} {
		waitUntil(t, name+" has stored both changes", func() bool {
			stored, err := config.Load(devcluster.GetNodeConfigPath(directory, name))
			require.NoError(t, err)
			_, isAccepted := stored.Authenticate(second)
			return !isAccepted && stored.Regions[1].Nodes[0].State == config.NodeRemoved
		})
	}
	require.False(t, acceptsToken("us", second))
	runCLI("token revoke second", "--data-dir", directory)

	// An export is edited as the first release documents it.
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(runCLI("cluster export", "--data-dir", directory)), &fields))
	fields["version"], fields["rights_policy"] = fields["version"].(float64)+1, "even"
	content, err := json.Marshal(fields)
	require.NoError(t, err)
	editedPath := filepath.Join(t.TempDir(), "edited.json")
	require.NoError(t, os.WriteFile(editedPath, content, 0o600))
	runCLI("cluster apply", editedPath, "--data-dir", directory)
	require.Contains(t, runCLI("cluster export", "--data-dir", directory), `"rights_policy": "even"`)
}
