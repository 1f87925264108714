package main

import (
	"io"
	"log"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/operator/admin"
)

func TestRetirementAddsTheSuccessorToAnEndpointsFileThatLacksIt(t *testing.T) {
	cluster, path := configtest.NewCluster(1, 3, 3, "us", "eu", "ap"), filepath.Join(t.TempDir(), "endpoints.json")
	require.NoError(t, (&client.Endpoints{Regions: map[string]client.RegionEndpoints{"us": newRegionEndpoints(&cluster.Regions[0])}}).Save(path))
	require.NoError(t, cluster.StartRetirement(0, 2))
	cluster.FinishRetirement(0, 1)
	session := &adminSession{Operator: &admin.Operator{Cluster: cluster}, logger: log.New(io.Discard, "", 0)}
	session.endpointsPath = path
	require.NoError(t, session.removeRetiredEndpoints(t.Context()))

	endpoints, err := client.LoadEndpoints(path)
	require.NoError(t, err)
	require.Equal(t, map[string]client.RegionEndpoints{"ap": newRegionEndpoints(&cluster.Regions[2])}, endpoints.Regions)
}

// A restore of all regions writes these files.
func TestNewEndpointsFilesReplaceARetiredRegionByItsSuccessor(t *testing.T) {
	t.Chdir(t.TempDir())
	initializeCluster(t)
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu")
	require.NoError(t, cluster.StartRetirement(0, 1))
	cluster.FinishRetirement(0, 1)
	require.NoError(t, writeEndpointsFiles("cluster", cluster, "token"))

	endpoints, err := client.LoadEndpoints("cluster/application-endpoints.json")
	require.NoError(t, err)
	require.Equal(t, []string{"eu"}, endpoints.ListRegions())
	require.Equal(t, map[string]string{"us": "eu"}, endpoints.Successors)
}

func TestRestoreWithoutEndpointsNamesAnOmittedRegion(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, configtest.NewCluster(1, 3, 3, "us", "eu").Save("cluster.json"))
	_, err := runCommandLine(t, "restore us --config cluster.json --output restored --accept-data-loss")
	require.ErrorContains(t, err, "--config also has the region eu")
}
