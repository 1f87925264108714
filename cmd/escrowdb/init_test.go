package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

func TestInitWritesApplicationEndpointsWithoutTheAdminToken(t *testing.T) {
	t.Chdir(t.TempDir())
	cluster := initializeCluster(t)
	for path, expectedScope := range map[string]config.Scope{
		"cluster/endpoints.json": config.ScopeAdmin, "cluster/application-endpoints.json": config.ScopeWrite,
	} {
		endpoints, err := client.LoadEndpoints(path)
		require.NoError(t, err)
		token, _ := cluster.Authenticate(endpoints.Token)
		require.Equal(t, expectedScope, token.Scope, path)
		require.Len(t, endpoints.Regions["us"].Nodes, 3)
		require.Contains(t, endpoints.CACertificate, "BEGIN CERTIFICATE")
	}
}
