package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestNewerArchiveIsLeftUnchanged(t *testing.T) {
	const manifest = `{"shards": {"layout": "of a later release"}, "format_version": 99}`
	path := filepath.Join(t.TempDir(), manifestName)
	require.NoError(t, os.WriteFile(path, []byte(manifest), 0o600))
	_, err := Open(filepath.Dir(path), configtest.NewCluster(1, 3, 3, "us"), true)
	require.ErrorIs(t, err, version.ErrUnsupported)
	require.ErrorContains(t, err, "format_version is 99")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, manifest, string(content))
}
