package config_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func recordEdit(previous *config.Cluster, tokenName string, second int64, edit func(next *config.Cluster)) *config.Cluster {
	next := previous.NewSuccessor()
	edit(next)
	return next.RecordChanges(previous, next, tokenName, time.Unix(second, 0))
}

func listHistory(cluster *config.Cluster) (lines []string) {
	for _, change := range cluster.History {
		lines = append(lines, change.TokenName+": "+change.Description)
	}
	return lines
}

func TestHistoryKeepsConcurrentChangesAndTheFirstRecordOfEach(t *testing.T) {
	base := configtest.NewCluster(1, 3, 3, "us", "eu").Clone()
	setPolicy := func(policy config.RightsPolicy) func(*config.Cluster) {
		return func(next *config.Cluster) { next.RightsPolicy = policy }
	}
	first := recordEdit(base, "alice", 1, setPolicy(config.RightsHome))
	repeated := recordEdit(base, "forwarder", 2, setPolicy(config.RightsHome))
	concurrent := recordEdit(base, "bob", 3, func(next *config.Cluster) { next.Regions[1].Nodes[0].APITLS = true })
	merged := first.Merge(repeated).Merge(concurrent)
	require.Equal(t, merged.ComputeDigest(), concurrent.Merge(repeated).Merge(first).ComputeDigest())
	merged = recordEdit(recordEdit(merged, "bob", 4, setPolicy(config.RightsEven)), "bob", 5, setPolicy(config.RightsHome))
	parsed, err := config.Parse(merged.Encode())
	require.NoError(t, err)
	require.Equal(t, []string{
		`alice: set rights_policy to "home"`, "bob: change the addresses of node " + base.Regions[1].Nodes[0].Name,
		`bob: set rights_policy to "even"`, `bob: set rights_policy to "home"`,
	}, listHistory(parsed))

	require.Equal(t, merged.History, merged.Merge(merged.NewSuccessor().ReplaceHistory(nil)).History)
}

func TestHistoryIsBounded(t *testing.T) {
	base := configtest.NewCluster(1, 3, 3, "us").Clone()
	addTokens := func(next *config.Cluster) {
		for index := range config.MaxHistoryLength + 1 {
			next.AddToken(fmt.Sprint(index), config.ScopeRead)
		}
	}
	require.Len(t, recordEdit(base, "alice", 1, addTokens).History, config.MaxHistoryLength)
	base.ClusterVersion = version.V5
	upgraded := recordEdit(base, "alice", 1, func(next *config.Cluster) { next.ClusterVersion = version.V6 })
	require.Equal(t, []string{"alice: raise the cluster version to 6"}, listHistory(upgraded))
}
