package devcluster

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

func TestResumeKeepsARevocationThatOneNodeStored(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster, _ := startReadyCluster(t, newTestOptions(directory))
	require.NoError(t, cluster.Stop())
	revoked := cluster.configuration.NewSuccessor()
	revoked.Tokens = revoked.Tokens[1:]
	require.NoError(t, revoked.Save(GetNodeConfigPath(directory, "eu-2")))

	startReadyCluster(t, newTestOptions(directory))
	stored, err := config.Load(GetNodeConfigPath(directory, "us-1"))
	require.NoError(t, err)
	require.Equal(t, revoked.Tokens, stored.Tokens)
}

func TestUnknownFormatStopsTheStartAndIsNotOverwritten(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster, _ := startReadyCluster(t, newTestOptions(directory))
	require.NoError(t, cluster.Stop())
	for _, path := range []string{
		filepath.Join(directory, layoutFileName), provision.GetConfigPath(directory), GetNodeConfigPath(directory, "eu-2"),
	} {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		newer := regexp.MustCompile(`"format_version": \d+`).ReplaceAll(original, []byte(`"format_version": 99, "shard_count": [], "new": 1`))
		require.NoError(t, config.WriteFile(path, newer))
		_, err = Start(t.Context(), newTestOptions(directory))
		require.ErrorIs(t, err, version.ErrUnsupported)
		require.ErrorContains(t, err, path+": format_version is 99")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, newer, content)
		require.NoError(t, config.WriteFile(path, original))
	}
}
