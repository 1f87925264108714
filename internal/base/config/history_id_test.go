package config_test

import (
	"errors"
	"strings"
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

// formatWriteTokens returns the tokens of a write in region 0, in the formats 1 and 2.
func formatWriteTokens(cluster *config.Cluster, seconds int) [2]string {
	position := token.Position{Origin: cluster.GetTokenOrigin(0), ShardCount: 1, Timestamp: getTimestamp(seconds)}
	return [2]string{cluster.EncodeVector(token.Vector{getTimestamp(seconds)}).String(), position.String()}
}

func resolveToken(t *testing.T, cluster *config.Cluster, text string) ([]token.Position, error) {
	parsed, err := token.Parse(text)
	require.NoError(t, err)
	return cluster.ResolveToken(nil, parsed, getTimestamp(3600))
}

// isTokenLost requires the same answer for both formats.
func isTokenLost(t *testing.T, cluster *config.Cluster, texts [2]string) bool {
	var verdicts [2]bool
	for index, text := range texts {
		_, err := resolveToken(t, cluster, text)
		if lost, isLost := errors.AsType[*config.LostTokenError](err); isLost {
			verdicts[index] = true
			_, err = resolveToken(t, cluster, lost.Replacement)
		}
		require.NoError(t, err)
	}
	require.Equal(t, verdicts[0], verdicts[1], texts)
	return verdicts[0]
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
		require.True(t, isTokenLost(t, restored, formatWriteTokens(discarded, 105)), name)
		require.Greater(t, restored.Regions[0].Restore.Version, discarded.Regions[0].Restore.Version, name)
		require.Equal(t, restored.Regions, discarded.Merge(restored).Regions, name)
	}
	twiceRestored := restoreRegions(restoreRegions(atBackup, false, 1, 50), false, 60, 100)
	// A client of an earlier release has merged two tokens by their maximum.
	merged := twiceRestored.EncodeVector(token.Vector{getTimestamp(105)})
	merged[len(restored.Regions)] = restored.GetHistoryID()
	requireReplacement(t, restored, merged.String(), 110)
}

func TestTokensOfSurvivingWritesStayValidAcrossHistories(t *testing.T) {
	clusters := []*config.Cluster{configtest.NewCluster(1, 3, 3, "us", "eu")}
	for index, restoresAll := range []bool{true, false, true, true, false} {
		clusters = append(clusters, restoreRegions(clusters[index], restoresAll, 100*index+50, 100*index+90))
	}
	for index, issuer := range clusters {
		for laterIndex, later := range clusters[index:] {
			require.False(t, isTokenLost(t, later, formatWriteTokens(issuer, 100*index+10)), "history %d, read in %d", index, index+laterIndex)
			require.Equal(t, laterIndex > 0, isTokenLost(t, later, formatWriteTokens(issuer, 100*index+60)), "history %d, read in %d", index, index+laterIndex)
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
			require.True(t, isTokenLost(t, restored, formatWriteTokens(discarded, 105)), "%d regions", regionCount)
		}
		// The write at second 0 is the last that has survived.
		for _, text := range [][2]string{formatWriteTokens(atBackup, 0), formatWriteTokens(restored, 0), formatWriteTokens(restored, 120)} {
			require.False(t, isTokenLost(t, restored, text), "%d regions", regionCount)
		}
	}
}

func TestTokenOfARegionThatRetiredBeforeTheBackupStaysValid(t *testing.T) {
	initial := configtest.NewCluster(1, 3, 3, "us", "eu")
	retired := initial.NewSuccessor()
	require.NoError(t, retired.StartRetirement(1, 0))
	retired.FinishRetirement(1, getTimestamp(-10))
	restored := restoreRegions(retired, true, 0, 100)
	restored.Regions[1] = retired.Regions[1]
	for seconds, isLost := range map[int]bool{-20: false, 20: true} {
		position := token.Position{Origin: initial.GetTokenOrigin(1), ShardCount: 1, Timestamp: getTimestamp(seconds)}
		resolved, err := resolveToken(t, restored, position.String())
		if require.Equal(t, isLost, err != nil, "%v", err); !isLost {
			require.Equal(t, []token.Position{{Origin: restored.GetTokenOrigin(1), Timestamp: position.Timestamp}}, resolved)
		}
	}
}

// A gateway has no disk that the restore replaces, and so can start with the file of the discarded history.
func TestMergeTakesOnlyRevocationsFromADiscardedHistory(t *testing.T) {
	atBackup := configtest.NewCluster(1, 3, 3, "us", "eu")
	atBackup.AddToken("revoked", config.ScopeRead)
	restored := restoreRegions(atBackup.Clone(), true, 0, 100)
	for region := range restored.Regions {
		restored.Regions[region].Restore.AuthoritySHA256 = strings.Repeat("a", 64)
	}
	restored = restored.Clone()
	for name, change := range map[string]func(next *config.Cluster){
		"retirement": func(next *config.Cluster) {
			require.NoError(t, next.StartRetirement(1, 0))
			next.FinishRetirement(1, getTimestamp(10))
		},
		"addition": func(next *config.Cluster) {
			_, err := next.AppendRegion(configtest.NewCluster(1, 3, 3, "us", "eu", "sa").Regions[2], "")
			require.NoError(t, err)
		},
		"split": func(next *config.Cluster) { next.CommitSplit(2) },
		"token": func(next *config.Cluster) { next.AddToken("later", config.ScopeAdmin) },
	} {
		discarded := atBackup.Clone().NewSuccessor()
		discarded.Tokens = nil
		change(discarded)
		discarded = discarded.Clone()
		merged := restored.Merge(discarded)
		require.Equal(t, restored.Regions, merged.Regions, name)
		require.Equal(t, restored.ShardCount, merged.ShardCount, name)
		require.Empty(t, merged.Tokens, name)
		require.Equal(t, string(merged.Encode()), string(discarded.Merge(restored).Encode()), name)
		require.Same(t, merged, merged.Merge(discarded), name)
		atGateway, err := discarded.MergeAtNode(restored, 0)
		require.NoError(t, err, name)
		require.Equal(t, restored.Regions, atGateway.Regions, name)
	}
}
