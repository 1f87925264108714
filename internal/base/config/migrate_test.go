package config_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// The first release wrote these files. The second has revoked the token "leaked", and is in the middle of a move.
const olderFormat1Path, newerFormat1Path = "testdata/format1_version0.json", "testdata/format1_version3.json"

func TestFormat1IsMigratedWhole(t *testing.T) {
	content, err := os.ReadFile(newerFormat1Path)
	require.NoError(t, err)
	migrated, err := config.Parse(content)
	require.NoError(t, err)
	reloaded, err := config.Parse(migrated.Encode())
	require.NoError(t, err)
	require.Equal(t, migrated, reloaded)

	expected := new(config.Cluster)
	require.NoError(t, json.Unmarshal(content, expected))
	expected.MigratedVersion, expected.Regions[0].Version, expected.ClusterVersion = 3, 3, version.Oldest
	expected.Tokens[0].IsMigrated, expected.Tokens[1].IsMigrated = true, true
	require.Equal(t, expected.Clone(), migrated)
}

func TestOlderFileOfFormat1RevivesNoToken(t *testing.T) {
	older, err := config.Load(olderFormat1Path)
	require.NoError(t, err)
	newer, err := config.Load(newerFormat1Path)
	require.NoError(t, err)
	older = older.NewSuccessor()
	older.AddToken("after-upgrade", config.ScopeRead)
	merged, conflict := older.MergeAtNode(newer, 0)
	require.NoError(t, conflict)
	require.Equal(t, merged, newer.Merge(older))
	require.Same(t, merged, merged.Merge(older))
	require.ElementsMatch(t, []string{"admin", "checkout", "after-upgrade"}, listTokenNames(merged))
}

func FuzzParse(f *testing.F) {
	content, err := os.ReadFile(newerFormat1Path)
	require.NoError(f, err)
	running, err := config.Parse(content)
	require.NoError(f, err)
	f.Add(content)
	f.Add(running.Encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := config.Parse(content); err == nil && running.CheckSameCluster(parsed) == nil {
			merged, _ := running.MergeAtNode(parsed, 0)
			_, err = config.Parse(merged.Encode())
			require.NoError(t, err)
		}
	})
}
