package config_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

var backupTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func getTimestamp(seconds int) uint64 {
	return uint64(backupTime.Add(time.Duration(seconds) * time.Second).UnixNano())
}

// restoreRegions returns base after a restore at untilSeconds that has kept the writes until afterSeconds. It restores us, or all regions.
func restoreRegions(base *config.Cluster, restoresAll bool, afterSeconds, untilSeconds int) *config.Cluster {
	next, restoreTime := base.NewSuccessor(), time.Unix(0, int64(getTimestamp(untilSeconds)))
	next.ClusterVersion = version.V5
	period, regions := config.LostPeriod{After: getTimestamp(afterSeconds), Until: getTimestamp(untilSeconds)}, next.Regions[:1]
	if restoresAll {
		period.HistoryID, regions = next.StartHistory(restoreTime), next.Regions
	}
	for region := range regions {
		next.MarkRestored(region)
		next.AddLostPeriod(region, period, restoreTime)
	}
	return next
}

func formatWriteToken(cluster *config.Cluster, seconds int) string {
	return token.Format(cluster.AppendHistoryID([]uint64{cluster.Regions[0].Restore.EncodeToken(getTimestamp(seconds))}))
}

func isTokenLost(t *testing.T, cluster *config.Cluster, texts ...string) bool {
	var merged []uint64
	for _, text := range texts {
		components, err := token.Parse(text)
		require.NoError(t, err)
		merged = token.Merge(merged, components)
	}
	require.LessOrEqual(t, len(merged), cluster.CountTokenComponents())
	components := cluster.AdoptToken(merged, func() time.Time { return backupTime.Add(time.Hour) })
	_, isLost := cluster.Regions[0].Restore.DecodeToken(components[0])
	return isLost
}

func TestRestoreFromAnOlderConfigurationSupersedesTheDiscardedHistory(t *testing.T) {
	atBackup := configtest.NewCluster(1, 3, 3, "us", "eu")
	restored := restoreRegions(atBackup, true, 0, 110)
	for name, discarded := range map[string]*config.Cluster{
		"one region":      restoreRegions(atBackup, false, 1, 100),
		"one region, 2x":  restoreRegions(restoreRegions(atBackup, false, 1, 50), false, 60, 100),
		"the same backup": restoreRegions(atBackup, true, 0, 100),
		"an older backup": restoreRegions(atBackup, true, -1000, 100),
	} {
		require.True(t, isTokenLost(t, restored, formatWriteToken(discarded, 105)), name)
		require.Greater(t, restored.Regions[0].Restore.Version, discarded.Regions[0].Restore.Version, name)
		require.Equal(t, restored.Regions, discarded.Merge(restored).Regions, name)
	}
	twiceRestored := restoreRegions(restoreRegions(atBackup, false, 1, 50), false, 60, 100)
	require.True(t, isTokenLost(t, restored, formatWriteToken(twiceRestored, 105), formatWriteToken(restored, 120)), "a merged token")
}

func TestTokensOfSurvivingWritesStayValidAcrossHistories(t *testing.T) {
	clusters := []*config.Cluster{configtest.NewCluster(1, 3, 3, "us", "eu")}
	for index, restoresAll := range []bool{true, false, true, true, false} {
		clusters = append(clusters, restoreRegions(clusters[index], restoresAll, 100*index+50, 100*index+90))
	}
	for index, issuer := range clusters {
		for laterIndex, later := range clusters[index:] {
			require.False(t, isTokenLost(t, later, formatWriteToken(issuer, 100*index+10)), "history %d, read in %d", index, index+laterIndex)
			require.Equal(t, laterIndex > 0, isTokenLost(t, later, formatWriteToken(issuer, 100*index+60)), "history %d, read in %d", index, index+laterIndex)
		}
	}
}

func newClusterWithRegions(regionCount int) *config.Cluster {
	var regionNames []string
	for index := range regionCount {
		regionNames = append(regionNames, string([]rune{'r', 'a' + rune(index)}))
	}
	return configtest.NewCluster(1, 3, 3, regionNames...)
}

func TestTokenOfADiscardedHistoryIsLostWithManyRegions(t *testing.T) {
	for _, regionCount := range []int{config.MaxRegions - 1, config.MaxRegions} {
		atBackup := newClusterWithRegions(regionCount)
		restored := restoreRegions(atBackup, true, 0, 110)
		for _, discarded := range []*config.Cluster{
			restoreRegions(atBackup, false, 1, 100), restoreRegions(atBackup, true, 0, 100), restoreRegions(atBackup, true, -1000, 100),
		} {
			require.True(t, isTokenLost(t, restored, formatWriteToken(discarded, 105)), "%d regions", regionCount)
		}
		// The write at second 0 is the last that has survived.
		for _, text := range []string{formatWriteToken(atBackup, 0), formatWriteToken(restored, 0), formatWriteToken(restored, 120)} {
			require.False(t, isTokenLost(t, restored, text), "%d regions", regionCount)
		}
	}
}
