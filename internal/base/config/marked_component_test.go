package config_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func parseTokenText(t *testing.T, text string) []uint64 {
	components, err := token.Parse(text)
	require.NoError(t, err)
	return components
}

func adoptTokenText(t *testing.T, cluster *config.Cluster, text string) []uint64 {
	components := parseTokenText(t, text)
	require.True(t, cluster.FitsToken(components))
	return cluster.AdoptToken(components, func() time.Time { return backupTime.Add(time.Hour) })
}

// formatMarkedToken returns the token of a write in region 0 at seconds, which was sent with the lost token sentText.
func formatMarkedToken(t *testing.T, cluster *config.Cluster, sentText string, seconds int) string {
	components := adoptTokenText(t, cluster, sentText)
	mark := cluster.ComputeLossMark(components, 0, cluster.Regions[0].Restore.EncodeToken(getTimestamp(seconds)))
	require.NotZero(t, mark)
	cluster.SetLossMark(components, 0, mark)
	return token.Format(cluster.AppendHistoryID(components))
}

// requireReplacement checks that text is lost, and that its replacement is valid, higher, and covers exactly the writes until seconds.
func requireReplacement(t *testing.T, cluster *config.Cluster, text string, seconds int) {
	require.True(t, isTokenLost(t, cluster, text))
	replacement := cluster.ReplaceLostComponent(0, adoptTokenText(t, cluster, text)[0])
	require.Greater(t, replacement, parseTokenText(t, text)[0])
	timestamp, isLost := cluster.Regions[0].Restore.DecodeToken(replacement)
	require.False(t, isLost)
	require.Less(t, timestamp-getTimestamp(seconds), uint64(time.Millisecond))
}

func TestWriteMarksTheLostComponentOfItsTokenWithManyRegions(t *testing.T) {
	const secondsInTenYears = 10 * 365 * 24 * 3600
	for _, regionCount := range []int{config.MaxRegions - 1, config.MaxRegions} {
		for _, restoresAll := range []bool{false, true} {
			atBackup := newClusterWithRegions(regionCount)
			restored, lostText := restoreRegions(atBackup, restoresAll, 1, 100), formatWriteToken(atBackup, 50)
			markedText := formatMarkedToken(t, restored, lostText, 120)
			require.Greater(t, parseTokenText(t, markedText)[0], parseTokenText(t, lostText)[0])
			requireReplacement(t, restored, markedText, 120)
			requireReplacement(t, restored, formatMarkedToken(t, restored, markedText, 130), 130)
			requireReplacement(t, restored, formatMarkedToken(t, restored, markedText, 110), 120)
			requireReplacement(t, restored, formatMarkedToken(t, restored, markedText, secondsInTenYears), secondsInTenYears)

			// A second restore keeps the later write, loses it, or discards the first restore.
			requireReplacement(t, restoreRegions(restored, false, 150, 200), markedText, 120)
			requireReplacement(t, restoreRegions(restored, false, 110, 200), markedText, 200)
			requireReplacement(t, restoreRegions(atBackup, true, 0, 200), markedText, 200)
			twiceRestored := restoreRegions(restored, false, 150, 200)
			requireReplacement(t, twiceRestored, formatMarkedToken(t, twiceRestored, markedText, 220), 220)
		}
	}
}

func TestWriteHasAPendingLossMarkWith14Regions(t *testing.T) {
	restored := restoreRegions(newClusterWithRegions(14), false, 1, 100)
	mark := restored.ComputeLossMark([]uint64{getTimestamp(50)}, 0, restored.Regions[0].Restore.EncodeToken(getTimestamp(120)))
	require.True(t, token.IsLossPending(mark))
}

func TestMarkedComponentOfADiscardedHistoryGetsAReplacementInThePast(t *testing.T) {
	atBackup := newClusterWithRegions(config.MaxRegions)
	discarded := restoreRegions(restoreRegions(atBackup, true, -1000, 50), false, 60, 100)
	present := restoreRegions(restoreRegions(atBackup, true, 0, 200), false, 210, 220)
	markedText := formatMarkedToken(t, discarded, formatWriteToken(atBackup, 10), 120)
	replacement := present.ReplaceLostComponent(0, adoptTokenText(t, present, markedText)[0])
	require.Equal(t, present.Regions[0].Restore.EncodeToken(getTimestamp(220)+1), replacement)
}

func TestWriteMarksAComponentThatARestoreAtVersion3HasLost(t *testing.T) {
	computeLossMark := func(regionCount int) uint64 {
		restored := restoreRegions(newClusterWithRegions(regionCount), false, 1, 100)
		restored.Regions[0].Restore.LostPeriods[0].TokenShift = 0
		return restored.ComputeLossMark([]uint64{getTimestamp(50)}, 0, getTimestamp(120))
	}
	require.NotZero(t, computeLossMark(14))
	mark := computeLossMark(15)
	knownbugs.ExpectFailure(t, "write-hides-lost-token", func(t require.TestingT) { require.NotZero(t, mark) })
}

// The released SDKs merge by the maximum, and ignore the gap ends.
func TestMaximumWithAnEarlierReplacementCoversAMarkedWrite(t *testing.T) {
	atBackup := newClusterWithRegions(config.MaxRegions - 1)
	restored, lostText := restoreRegions(atBackup, false, 1, 100), formatWriteToken(atBackup, 50)
	marked := parseTokenText(t, formatMarkedToken(t, restored, lostText, 120))[0]
	timestamp, isLost := restored.Regions[0].Restore.DecodeToken(max(marked, restored.ReplaceLostComponent(0, getTimestamp(50))))
	require.False(t, isLost)
	knownbugs.ExpectFailure(t, "replacement-omits-concurrent-write", func(t require.TestingT) { require.GreaterOrEqual(t, timestamp, getTimestamp(120)) })
}
