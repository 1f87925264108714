package config_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// requireReplacement checks that text is lost, and that its replacement is valid and covers exactly the writes of region 0 until seconds.
func requireReplacement(t *testing.T, cluster *config.Cluster, text string, seconds int) {
	_, err := resolveToken(t, cluster, text)
	lost, isLost := errors.AsType[*config.LostTokenError](err)
	require.True(t, isLost, "%v", err)
	positions, err := resolveToken(t, cluster, lost.Replacement)
	require.NoError(t, err)
	var timestamp uint64
	for _, position := range positions {
		timestamp = max(timestamp, position.Timestamp)
	}
	require.Less(t, timestamp-getTimestamp(seconds), uint64(time.Millisecond))
}

func TestLaterWriteKeepsTheLossOfItsToken(t *testing.T) {
	for _, regionCount := range []int{2, 14, 15, config.MaxRegions} {
		for _, kind := range []string{"one region", "all regions", "version 3"} {
			atBackup := newClusterWithRegions(regionCount)
			restored, lostTexts := restoreRegions(atBackup, kind == "all regions", 1, 100), formatWriteTokens(atBackup, 50)
			if kind == "version 3" {
				restored.Regions[0].Restore.LostPeriods[0].TokenShift = 0
			}
			for _, lostText := range lostTexts {
				sent, err := token.Parse(lostText)
				require.NoError(t, err)
				written := restored.AddWriteVector(restored.AddWriteVector(sent, 0, getTimestamp(110)), 0, getTimestamp(120))
				requireReplacement(t, restored, written.String(), 120)
				requireReplacement(t, restored, token.Join(formatWriteTokens(restored, 120)[1], lostText), 120)
			}
		}
	}
}

// The nodes and the SDK of the previous release reject a token with two elements.
func TestWriteBelowVersion6ReturnsOneElement(t *testing.T) {
	for _, regionCount := range []int{2, 14, 15, config.MaxRegions} {
		for _, restoresAll := range []bool{false, true} {
			atBackup := newClusterWithRegions(regionCount)
			restored := restoreRegions(atBackup, restoresAll, 1, 100)
			kept := restored.AddWriteVector(atBackup.AddWriteVector(token.Token{}, 0, getTimestamp(0)), 0, getTimestamp(120))
			require.Equal(t, restored.AddWriteVector(token.Token{}, 0, getTimestamp(120)), kept)

			lost := restored.AddWriteVector(atBackup.AddWriteVector(token.Token{}, 0, getTimestamp(50)), 0, getTimestamp(120))
			requireOneElement := func(t require.TestingT) { require.Equal(t, 1, lost.CountElements()) }
			if regionCount <= 14 {
				requireOneElement(t)
			} else {
				knownbugs.ExpectFailure(t, "previous-release-rejects-joined-token", requireOneElement)
			}
		}
	}
}

// The SDK of the previous release merges a replacement by the maximum, so a lower loss mark would fail all of its later reads.
func TestReplacementRaisesThePendingLossMark(t *testing.T) {
	restored := restoreRegions(newClusterWithRegions(2), false, 1, 100)
	restored.ClusterVersion = version.V5
	vector := restored.EncodeVector(token.Vector{getTimestamp(120)})
	vector[3] = 3
	_, err := resolveToken(t, restored, vector.String())
	lost, isLost := errors.AsType[*config.LostTokenError](err)
	require.True(t, isLost, "%v", err)
	vector[3] = 4
	require.Equal(t, vector.String(), lost.Replacement)

	// The mark of a second loss must exceed that, also in a token that lacks it.
	written := restoreRegions(restored, false, 110, 200).AddWriteVector(restored.AddWriteVector(token.Token{}, 0, getTimestamp(120)), 0, getTimestamp(210))
	require.EqualValues(t, 5, written.Vectors[0][3])
}

// Such a restore releases holds of any age until their replay.
func TestRestoreWithSummariesRejectsEarlierTokensOfBothFormats(t *testing.T) {
	atBackup := newClusterWithRegions(2)
	restored := restoreRegions(atBackup, false, 10, 100)
	restored.ClusterVersion, restored.Regions[0].Restore.LostPeriods[0].HasSummaries = version.V6, true
	for _, text := range formatWriteTokens(atBackup, 5) {
		requireReplacement(t, restored, text, 5)
	}
	_, err := resolveToken(t, restored, token.Vector{1: getTimestamp(5)}.String())
	require.NoError(t, err)
}

func TestTokenFromAfterAnUnknownRestoreIsRetryable(t *testing.T) {
	before := newClusterWithRegions(2)
	for _, restoresAll := range []bool{false, true} {
		_, err := resolveToken(t, before, formatWriteTokens(restoreRegions(before, restoresAll, 1, 100), 120)[1])
		require.ErrorContains(t, err, "has not learned")
	}
}

func TestPendingLossMarkOfAnEarlierReleaseIsReported(t *testing.T) {
	restored := restoreRegions(newClusterWithRegions(2), false, 1, 100)
	vector := restored.EncodeVector(token.Vector{getTimestamp(120)})
	vector[3] = 3
	requireReplacement(t, restored, vector.String(), 120)
	vector[3] = 4
	_, err := resolveToken(t, restored, vector.String())
	require.NoError(t, err)
}

// formatMarkedToken returns the token that an earlier release gave to a write at seconds that was sent with a lost one.
func formatMarkedToken(cluster *config.Cluster, seconds int) string {
	restore := &cluster.Regions[0].Restore
	gapEnd := restore.EncodeToken(restore.LostPeriods[len(restore.LostPeriods)-1].After+1) - 1
	vector := cluster.EncodeVector(token.Vector{getTimestamp(seconds)})
	vector[0] = gapEnd - 1<<55 - 1<<51 + (vector[0]-gapEnd+1023)/1024
	return vector.String()
}

func TestMarkedComponentOfAnEarlierReleaseIsReplacedByItsWrite(t *testing.T) {
	for _, regionCount := range []int{config.MaxRegions - 1, config.MaxRegions} {
		for _, restoresAll := range []bool{false, true} {
			atBackup := newClusterWithRegions(regionCount)
			restored := restoreRegions(atBackup, restoresAll, 1, 100)
			markedText := formatMarkedToken(restored, 120)
			requireReplacement(t, restored, markedText, 120)
			// A second restore keeps the later write, loses it, or discards the first restore.
			requireReplacement(t, restoreRegions(restored, false, 150, 200), markedText, 120)
			requireReplacement(t, restoreRegions(restored, false, 110, 200), markedText, 200)
			requireReplacement(t, restoreRegions(atBackup, true, 0, 200), markedText, 200)
		}
	}
	atBackup := newClusterWithRegions(config.MaxRegions)
	discarded := restoreRegions(restoreRegions(atBackup, true, -1000, 50), false, 60, 100)
	requireReplacement(t, restoreRegions(restoreRegions(atBackup, true, 0, 200), false, 210, 220), formatMarkedToken(discarded, 120), 220)
}

func TestForeignVectorsAreRecognized(t *testing.T) {
	cluster := newClusterWithRegions(2)
	cluster.ClusterVersion = version.V6
	now := getTimestamp(0)
	for vector, isForeign := range map[token.Vector]bool{
		{now, now}: false, {now, 0, 0, 3}: false,
		{0, 0, now}: true, {now, 0, now / 1e6}: true, {now, 0, 0, now / 1e6}: true, {now, 0, 0, 0, 3}: true, {now + token.MinRestoreShift}: true,
	} {
		require.Equal(t, isForeign, cluster.IsForeignVector(vector, backupTime), vector)
	}
}
