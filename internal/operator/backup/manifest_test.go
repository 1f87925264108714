package backup

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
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
}

// The second backup is of a region that lags, so the cut merges two markers. An interrupted run has appended a third.
func TestFlippedBitInTheCutOfAManifestWithoutChecksumIsDetected(t *testing.T) {
	const start = 1_800_000_000_000_000_000
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu")
	saved, err := Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	for step, origin := range []int{0, 0, 1, 0} {
		marker := cut.Cut{Number: uint64(step + 1), Vector: cut.Vector{start, start}}
		marker.Vector[origin] += uint64(step) * 20_345_679
		record := saved.Shards[0].Streams[origin].End.AppendRecord(nil, postings.AppendMarker(nil, &marker, origin, 2))
		require.NoError(t, saved.appendRecords(0, origin, record))
		if step < 3 {
			saved.AdvanceCut(marker)
		}
		require.NoError(t, saved.CheckCutWithoutChecksum())
	}
	require.NoError(t, saved.Close())
	content, err := json.Marshal(saved.Manifest)
	require.NoError(t, err)
	gathered, err := Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	defer gathered.Close()

	checkedCount := 0
	for bit := range 8 * len(content) {
		damaged, loaded := slices.Clone(content), &Archive{Directory: saved.Directory}
		damaged[bit/8] ^= 1 << (bit % 8)
		if loaded.decodeManifest(damaged) != nil || loaded.Cut == nil || loaded.Cut.Vector == saved.Cut.Vector {
			continue
		}
		checkedCount++
		require.ErrorContains(t, loaded.CheckCutWithoutChecksum(), "is damaged", "%s", damaged)
		// The previous release adds a checksum to the damaged cut.
		loaded.hasChecksum = true
		_, err := (&Gatherer{Archive: gathered, Sources: []*Archive{loaded}}).GatherStreams()
		require.ErrorContains(t, err, "is damaged", "%s", damaged)
	}
	require.Greater(t, checkedCount, 100)
}
