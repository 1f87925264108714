package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func saveManifest(t *testing.T) (archive *Archive, content []byte) {
	archive, err := Open(t.TempDir(), configtest.NewCluster(1, 3, 3, "us"), true)
	require.NoError(t, err)
	archive.AdvanceCut(cut.Cut{Number: 7, Vector: cut.Vector{1_800_000_000_000_000_000}})
	archive.CompleteShards, archive.Shards[0].Term = []int{0}, 5
	require.NoError(t, archive.Save())
	require.NoError(t, archive.Close())
	content, err = os.ReadFile(filepath.Join(archive.Directory, manifestName))
	require.NoError(t, err)
	return archive, content
}

func TestFlippedBitChangesNoFieldOfAManifest(t *testing.T) {
	saved, content := saveManifest(t)
	require.NoError(t, new(Archive).decodeManifest(content))
	for bit := range 8 * len(content) {
		damaged, loaded := slices.Clone(content), new(Archive)
		damaged[bit/8] ^= 1 << (bit % 8)
		if loaded.decodeManifest(damaged) == nil {
			require.Equal(t, saved.Manifest, loaded.Manifest, "%s", damaged)
		}
	}
}

func TestManifestOfAnEarlierReleaseNeedsNoChecksum(t *testing.T) {
	saved, _ := saveManifest(t)
	content, err := json.MarshalIndent(saved.Manifest, "", " ")
	require.NoError(t, err)
	loaded := new(Archive)
	require.NoError(t, loaded.decodeManifest(content))
	require.Equal(t, saved.Manifest, loaded.Manifest)

	damaged := bytes.Replace(content, []byte("18000"), []byte("10000"), 1)
	require.NotEqual(t, content, damaged)
	knownbugs.ExpectFailure(t, "backup-manifest-cut-unchecked", func(t require.TestingT) {
		require.Error(t, new(Archive).decodeManifest(damaged))
	})
}
