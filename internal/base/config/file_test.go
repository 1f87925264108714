package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestTokensSurviveSaveAndLoad(t *testing.T) {
	cluster := configtest.NewCluster(4, 3, 3, "us", "eu")
	secret := cluster.AddToken("checkout", config.ScopeWrite)
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, cluster.Save(path))
	loaded, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, cluster.Clone(), loaded)

	token, found := loaded.Authenticate(secret)
	require.True(t, found)
	require.True(t, token.Scope.Allows(config.ScopeRead))
	require.True(t, token.Scope.Allows(config.ScopeWrite))
	require.False(t, token.Scope.Allows(config.ScopeAdmin))
	for _, invalid := range []string{"", secret + "x", cluster.Tokens[0].SHA256} {
		_, found = loaded.Authenticate(invalid)
		require.False(t, found)
	}
}

func TestLoadNamesTheInvalidField(t *testing.T) {
	cluster := configtest.NewCluster(4, 3, 3, "us", "eu")
	cluster.AddToken("checkout", config.ScopeWrite)
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, cluster.Save(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, test := range []struct{ original, replacement, expected string }{
		{`"format_version": 6`, `"format_version": 7, "new_field": 1`, "format_version is 7, expected 1 to 6: it is not supported"},
		{`"membership_version": 0`, `"membership_version": 1`, "membership_version is 1"},
		{`"stamp": "0:`, `"stamp": "x:`, `stamp is "x:`},
		{`"shard_count": 4`, `"shards": 4`, `unknown field "shards"`},
		{`"shard_count": 4`, `"shard_count": 0`, "shard_count is 0"},
		{`"shard_count": 4`, `"shard_count": "4"`, " shard_count is a JSON string, expected an integer"},
		{`"shard_count": 4`, `"shard_count" 4`, "line 5"},
		{"\n}\n", "\n}{}", "after the JSON object"},
		{`"test-cluster"`, `""`, `id is ""`},
		{`"eu"`, `"EU"`, `region "EU": name must be`},
		{`"eu"`, `"us"`, `region "us": name is used twice`},
		{`"eu-1"`, `"us-1"`, `node name "us-1" is used twice`},
		{`"eu-1"`, `"../eu"`, `node "../eu": name must be`},
		{`"zone-3"`, `"zone-2"`, "3 active nodes for replicas in 2 zones"},
		{`"zone-3"`, `"zone-3", "witness": true`, "2 active nodes for replicas"},
		{`"zone-3"`, `"zone-3", "peer_address_from": {"ap": "a:1"}`, `unknown region "ap"`},
		{`"127.0.0.1:4"`, `"127.0.0.1:1"`, `already used by node "us-1"`},
		{`"127.0.0.1:4"`, `"127.0.0.1"`, "expected host:port"},
		{`"127.0.0.1:4"`, `"0.0.0.0:4"`, "other hosts can dial"},
		{`"127.0.0.1:4"`, `"127.0.0.1:65536"`, "expected a port"},
		{`"127.0.0.1:2"`, `"db.example:2"`, "both or neither on loopback"},
		{`"write"`, `"root"`, `scope is "root"`},
		{cluster.Tokens[0].SHA256, "abc", "sha256 must be"},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), test.original, test.replacement, 1)), 0o600))
		_, err := config.Load(path)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestValidateRejectsTheNameOfARemovedNode(t *testing.T) {
	// The new entry precedes the removed one in region 0, and follows it in regions 1 and 2.
	for region := range 3 {
		cluster := configtest.NewCluster(1, 4, 3, "us", "eu", "ap")
		cluster.Regions[1].Nodes[3].State = config.NodeRemoved
		require.NoError(t, cluster.Validate())
		cluster.Regions[region].Nodes = append(cluster.Regions[region].Nodes, config.Node{Name: "eu-4", Zone: "zone-1"})
		require.ErrorContains(t, cluster.Validate(), `node name "eu-4" belongs to a removed node`)
	}
}
