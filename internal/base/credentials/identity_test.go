package credentials

import (
	"crypto/tls"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func loadIdentity(t *testing.T, directory string, cluster *config.Cluster, node config.NodeID) *Identity {
	t.Helper()
	identity, err := Load(directory, cluster, node)
	require.NoError(t, err)
	return identity
}

// runHandshake returns the server's view of a handshake, which fails if either side rejects the other.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()
	go func() { _ = tls.Client(clientSocket, clientConfig).Handshake() }()
	server := tls.Server(serverSocket, serverConfig)
	err = server.Handshake()
	return server.ConnectionState(), err
}

func TestPeersAuthenticateEachOther(t *testing.T) {
	cluster, directory, otherDirectory := configtest.NewCluster(1, 4, 3, "us"), t.TempDir(), t.TempDir()
	require.NoError(t, Generate(directory, cluster))
	require.NoError(t, Generate(otherDirectory, cluster))
	server, client := loadIdentity(t, directory, cluster, 0), loadIdentity(t, directory, cluster, 3)

	state, err := runHandshake(t, client.NewPeerClientConfig(0), server.NewPeerServerConfig())
	require.NoError(t, err)
	peer, err := server.IdentifyPeer(state)
	require.NoError(t, err)
	require.Equal(t, config.NodeID(3), peer)

	_, err = runHandshake(t, client.NewPeerClientConfig(1), server.NewPeerServerConfig())
	require.Error(t, err, "the server is not the dialed node")

	foreignConfig := client.NewPeerClientConfig(0)
	foreignConfig.Certificates[0] = loadIdentity(t, otherDirectory, cluster, 3).certificate
	_, err = runHandshake(t, foreignConfig, server.NewPeerServerConfig())
	require.ErrorContains(t, err, "unknown authority")

	cluster.Regions[0].Nodes = cluster.Regions[0].Nodes[:3]
	_, err = runHandshake(t, client.NewPeerClientConfig(0), server.NewPeerServerConfig())
	require.ErrorContains(t, err, `"us-4", which is not in the cluster`)
}

func TestAPIIsPlaintextOnlyOnLoopback(t *testing.T) {
	cluster, directory := configtest.NewCluster(1, 3, 3, "us"), t.TempDir()
	cluster.GetNode(1).GRPCAddress = "db.example:7200"
	require.NoError(t, Generate(directory, cluster))
	require.Nil(t, loadIdentity(t, directory, cluster, 0).NewAPIConfig())
	server := loadIdentity(t, directory, cluster, 1)
	clientConfig := &tls.Config{RootCAs: server.roots, ServerName: "db.example", MinVersion: tls.VersionTLS12}
	_, err := runHandshake(t, clientConfig, server.NewAPIConfig())
	require.NoError(t, err)
}

func TestLoadRejectsAnotherNodesCertificate(t *testing.T) {
	cluster, directory := configtest.NewCluster(1, 3, 3, "us"), t.TempDir()
	require.NoError(t, Generate(directory, cluster))
	require.NoError(t, os.Rename(getNodePath(directory, "us-2"), getNodePath(directory, "us-1")))
	_, err := Load(directory, cluster, 0)
	require.ErrorContains(t, err, `not a valid certificate for node "us-1"`)
}

func TestNameThatTwoRegionsAddedIdentifiesNeitherNode(t *testing.T) {
	first, directory := configtest.NewCluster(1, 3, 3, "us", "eu"), t.TempDir()
	var sides []*config.Cluster
	for region := range first.Regions {
		next := first.NewRegionSuccessor(region)
		next.Regions[region].Nodes = append(next.Regions[region].Nodes, config.Node{Name: "added", Witness: true, PeerAddress: "127.0.0.2:1"})
		sides = append(sides, next)
	}
	require.NoError(t, Generate(directory, sides[1]))
	merged := sides[0].Merge(sides[1])
	require.NoError(t, merged.Clone().Validate())
	server, client := loadIdentity(t, directory, merged, 0), loadIdentity(t, directory, sides[1], config.NewNodeID(1, 3))
	_, err := runHandshake(t, client.NewPeerClientConfig(0), server.NewPeerServerConfig())
	require.ErrorContains(t, err, `several regions have added a node named "added"`)
}
