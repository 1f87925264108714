package config_test

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The node has last run 72d9fb2, which stores no copy of its configuration.
func TestTokenDeletedFromAStoppedNodeStaysRevokedAtVersion3(t *testing.T) {
	initial := configtest.NewCluster(1, 3, 3, "us")
	initial.ClusterVersion = version.Negotiated
	peer := initial.NewSuccessor()
	secret := peer.AddToken("deleted", config.ScopeRead)
	isValidAfterEdit := func(edited *config.Cluster) bool {
		path := filepath.Join(t.TempDir(), "cluster.json")
		require.NoError(t, edited.Save(path))
		loaded, err := config.LoadAccepted(path, time.Now())
		require.NoError(t, err)
		_, isValid := loaded.Merge(peer).Authenticate(secret)
		return isValid
	}
	edited := peer.NewSuccessor()
	edited.Tokens = nil
	require.False(t, isValidAfterEdit(edited))

	edited.IssuedTokens = nil
	require.Equal(t, initial.NewSuccessor().NewSuccessor().Encode(), edited.Encode(), "the file of a node that never learned of the token")
	isValid := isValidAfterEdit(edited)
	knownbugs.ExpectFailure(t, "k27-deleted-token-revived-at-version-3", func(t require.TestingT) { require.False(t, isValid) })
}

func TestStoppedNodeRejectsTheDeletionOfItsLastAdminToken(t *testing.T) {
	path, cluster := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(1, 3, 3, "us")
	cluster.AddToken("admin", config.ScopeAdmin)
	var file map[string]any
	require.NoError(t, json.Unmarshal(cluster.Encode(), &file))
	file["tokens"] = []any{}
	content, err := json.Marshal(file)
	require.NoError(t, err)
	require.NoError(t, config.WriteFile(path, content))
	_, err = config.LoadAccepted(path, time.Now())
	require.ErrorIs(t, err, config.ErrLastAdmin)

	// A merge of two revocations can leave none, and the node must still start.
	cluster.Tokens = nil
	require.NoError(t, cluster.Save(path))
	_, err = config.LoadAccepted(path, time.Now())
	require.NoError(t, err)
}
