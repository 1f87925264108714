package config_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func newRestoredCluster(base *config.Cluster) *config.Cluster {
	next := base.NewSuccessor()
	next.MarkRestored(0)
	return next
}

func TestOpeningAppliesToOneRestoreAndSurvivesMembershipChanges(t *testing.T) {
	first := configtest.NewCluster(1, 3, 3, "us", "eu")
	closed := newRestoredCluster(first)
	opened, moved := closed.NewRestoreSuccessor(config.RestoreOpen, 0), closed.NewRegionSuccessor(0)
	require.True(t, first.Merge(closed).IsClosed(0))
	require.False(t, closed.IsClosed(1))
	require.True(t, closed.Merge(moved).IsClosed(0))
	require.False(t, opened.Merge(moved).IsClosed(0))
	require.False(t, moved.MergeSettings(opened).IsClosed(0))
	require.True(t, newRestoredCluster(closed).Merge(opened).IsClosed(0))
	require.True(t, newRestoredCluster(opened).IsClosed(0))
	needsCommit, err := closed.CheckRequest(opened, 0)
	require.NoError(t, err)
	require.False(t, needsCommit)
}

func TestOnlyTheLastReplayMarksARegion(t *testing.T) {
	closed := newRestoredCluster(configtest.NewCluster(1, 3, 3, "us", "eu"))
	replayed := closed.NewRestoreSuccessor(config.RestoreReplayed, 0)
	withdrawn := replayed.NewSuccessor()
	require.True(t, withdrawn.Regions[0].Restore.StartReplayRound())
	require.False(t, withdrawn.Regions[0].Restore.StartReplayRound())
	require.NoError(t, withdrawn.Validate())
	require.True(t, withdrawn.Regions[0].HasSameMembership(&closed.Regions[0]))
	// The opening is concurrent with the second replay.
	steps := []*config.Cluster{
		closed, replayed, withdrawn, withdrawn.NewRestoreSuccessor(config.RestoreReplayed, 0), replayed.NewRestoreSuccessor(config.RestoreOpen, 0),
	}
	for index, later := range steps {
		for _, earlier := range steps[:index] {
			require.Equal(t, later.Regions[0].Restore.State, earlier.Merge(later).Regions[0].Restore.State)
			require.Equal(t, earlier.Merge(later).ComputeDigest(), later.Merge(earlier).ComputeDigest())
		}
	}
}

func TestEditThatDropsTheRestoreStateOpensNothing(t *testing.T) {
	closed := newRestoredCluster(configtest.NewCluster(1, 3, 3, "us", "eu"))
	require.True(t, closed.Merge(editFile(t, closed, func(map[string]any) {}, `"state": "closed"`, `"state": ""`)).IsClosed(0))
	closed.Regions[0].Restore.State = "shut"
	require.ErrorContains(t, closed.Validate(), `restore.state is "shut"`)
}

func TestTokensOfEveryRestoreDecodeUntilTheirWriteMayBeLost(t *testing.T) {
	type issuedToken struct {
		timestamp, component uint64
		isLost               bool
	}
	rapid.Check(t, func(t *rapid.T) {
		cluster := configtest.NewCluster(1, 3, 3, "us")
		restore, timestamps := &cluster.Regions[0].Restore, rapid.Uint64Range(1, 40)
		var tokens []issuedToken
		for range 4 {
			for range 4 {
				timestamp := timestamps.Draw(t, "timestamp")
				tokens = append(tokens, issuedToken{timestamp: timestamp, component: restore.EncodeToken(timestamp)})
			}
			after := timestamps.Draw(t, "after")
			cluster.AddLostPeriod(0, config.LostPeriod{After: after, Until: after + rapid.Uint64Range(0, 3).Draw(t, "length")}, time.Unix(0, 0))
			for index := range tokens {
				issued := &tokens[index]
				issued.isLost = issued.isLost || issued.timestamp > after
				timestamp, isLost := restore.DecodeToken(issued.component)
				require.Equal(t, issued.isLost, isLost)
				if isLost {
					require.Greater(t, restore.EncodeToken(timestamp), issued.component)
				} else {
					require.Equal(t, issued.timestamp, timestamp)
				}
			}
		}
	})
}

func TestPeriodOfAnEarlierReleaseKeepsItsTokens(t *testing.T) {
	restore := config.Restore{LostPeriods: []config.LostPeriod{{After: 10, Until: 20}}}
	for component, expected := range map[uint64]uint64{10: 10, 11: 21, 20: 21, 21: 21, 30: 30} {
		timestamp, isLost := restore.DecodeToken(component)
		require.Equal(t, expected, timestamp)
		require.Equal(t, expected != component, isLost)
	}
}

func TestConfigurationFromBeforeARestoreOfAllRegionsAddsNoToken(t *testing.T) {
	restored := configtest.NewCluster(1, 3, 3, "us")
	stored := restored.NewSuccessor()
	token := config.Token{Name: "leaked", SHA256: strings.Repeat("a", 64), Scope: config.ScopeAdmin}
	stored.Tokens = append(stored.Tokens, token)
	hasToken := func(cluster *config.Cluster) bool {
		return slices.ContainsFunc(cluster.Tokens, func(other config.Token) bool { return other.Name == token.Name })
	}
	require.True(t, hasToken(restored.MergeStoredCredentials(stored)))

	restored.Regions[0].Restore.AuthoritySHA256 = strings.Repeat("b", 64)
	require.False(t, hasToken(restored.MergeStoredCredentials(stored)))
	require.False(t, hasToken(restored.MergeStoredCredentials(stored).Merge(stored)))
}
