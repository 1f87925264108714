package main

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

// restoreFromBackup restores the only region from an empty backup that holds cluster, and returns the new configuration.
func restoreFromBackup(t *testing.T, cluster *config.Cluster, flags string) *config.Cluster {
	archive, err := backup.Open("archive", cluster, true)
	require.NoError(t, err)
	key, err := credentials.ReadArchiveKey("cluster/credentials", "")
	require.NoError(t, err)
	require.NoError(t, errors.Join(archive.Encrypt(key), cluster.Save(archive.GetConfigPath())))
	require.NoError(t, archive.Close())
	_, err = runCommandLine(t, "restore us --from archive --output restored --accept-data-loss "+flags)
	require.NoError(t, err)
	restored, err := config.Load("restored/cluster.json")
	require.NoError(t, err)
	return restored
}

func acceptsInitialToken(t *testing.T, cluster *config.Cluster, scope config.Scope) bool {
	secret, err := provision.ReadToken("cluster", scope)
	require.NoError(t, err)
	_, isAccepted := cluster.Authenticate(secret)
	return isAccepted
}

// Any credential in a backup may have been revoked later.
func TestRestoreOfEveryRegionAcceptsNoOldCredential(t *testing.T) {
	t.Chdir(t.TempDir())
	original := initializeCluster(t)
	restored := restoreFromBackup(t, original, "--config archive/cluster.json --credentials cluster/credentials")
	for _, scope := range []config.Scope{config.ScopeRead, config.ScopeWrite, config.ScopeAdmin} {
		assert.False(t, acceptsInitialToken(t, restored, scope), "the old %s token", scope)
		assert.False(t, acceptsInitialToken(t, restored.Merge(original), scope))
	}
	_, err := credentials.Load("cluster/credentials", restored, 0)
	require.ErrorContains(t, err, "a restore has replaced")

	for id := range restored.IterateNodes() {
		_, err = credentials.Load("restored/credentials", restored, id)
		require.NoError(t, err)
	}
	key, err := credentials.ReadArchiveKey("cluster/credentials", "")
	require.NoError(t, err)
	_, err = credentials.ReadArchiveKey("restored/credentials", key.ComputeSHA256())
	require.NoError(t, err)
	_, err = runCommandLine(t, "restore us --from archive --output keyless --accept-data-loss --config archive/cluster.json")
	require.ErrorContains(t, err, "archive.key as --credentials")

	endpoints, err := client.LoadEndpoints("restored/endpoints.json")
	require.NoError(t, err)
	token, _ := restored.Authenticate(endpoints.Token)
	require.Equal(t, config.ScopeAdmin, token.Scope)
}

func TestRestoreWithKeptCredentialsAppliesTheRevocationsOfItsBackups(t *testing.T) {
	t.Chdir(t.TempDir())
	next := initializeCluster(t).NewSuccessor()
	next.Tokens = next.Tokens[1:]
	restored := restoreFromBackup(t, next, "--config cluster/cluster.json --keep-credentials")
	require.False(t, acceptsInitialToken(t, restored, config.ScopeRead))
	require.True(t, acceptsInitialToken(t, restored, config.ScopeAdmin))
	_, err := credentials.Load("cluster/credentials", restored, 0)
	require.NoError(t, err)
}

// The disk has no history, so the revocation is all that its archive contributes.
func TestRestoreAppliesTheRevocationsOfSalvagedNodes(t *testing.T) {
	t.Chdir(t.TempDir())
	original := initializeCluster(t)
	next := original.NewSuccessor()
	next.Tokens, next.RevokedCertificates = next.Tokens[1:], []string{strings.Repeat("a", 40)}
	require.NoError(t, next.Save("node.json"))
	_, err := runCommandLine(t, "node --config cluster/cluster.json --name us-1 --data-dir disk --format")
	require.NoError(t, err)
	_, err = runCommandLine(t, "salvage disk salvaged --config node.json")
	require.ErrorContains(t, err, "or pass --unencrypted")
	for _, configPath := range []string{"node.json", "cluster/cluster.json"} {
		_, err = runCommandLine(t, "salvage disk salvaged --credentials cluster/credentials --config "+configPath)
		require.ErrorContains(t, err, "has no history")
	}
	restored := restoreFromBackup(t, original, "--from salvaged --config cluster/cluster.json --keep-credentials")
	require.False(t, acceptsInitialToken(t, restored, config.ScopeRead))
	require.True(t, acceptsInitialToken(t, restored, config.ScopeAdmin))
	require.Equal(t, next.RevokedCertificates, restored.RevokedCertificates)
}

func TestRestoredCertificatesNameTheLoadBalancersOfTheBackup(t *testing.T) {
	t.Chdir(t.TempDir())
	cluster := initializeCluster(t)
	archive, err := backup.Open("archive", cluster, true)
	require.NoError(t, err)
	require.NoError(t, errors.Join(credentials.AddLoadBalancers("archive", []string{"ledger.example"}), archive.Close()))
	restoreFromBackup(t, cluster, "--config archive/cluster.json --credentials cluster/credentials")
	certificate, err := tls.LoadX509KeyPair("restored/credentials/nodes/us-1.pem", "restored/credentials/nodes/us-1.pem")
	require.NoError(t, err)
	require.NoError(t, certificate.Leaf.VerifyHostname("ledger.example"))
}
