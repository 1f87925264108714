package config_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func newArchivedCluster() *config.Cluster {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu")
	cluster.ClusterVersion = version.V5
	archive := cluster.EditArchive()
	archive.URLs["us"], archive.URLs["eu"], archive.KeySHA256 = "s3://old", "s3://old", strings.Repeat("0", 64)
	return cluster.Clone()
}

func TestConcurrentArchiveSettingsBothSurvive(t *testing.T) {
	upgraded := newArchivedCluster().NewSuccessor()
	moved, resized := upgraded.NewSuccessor(), upgraded.NewSuccessor().NewSuccessor()
	moved.EditArchive().URLs["us"], resized.EditArchive().LocalHistory = "s3://new", 1<<20
	for _, merged := range []*config.Cluster{moved.Merge(resized), resized.Merge(moved)} {
		require.Equal(t, map[string]string{"us": "s3://new", "eu": "s3://old"}, merged.Archive.URLs)
		require.EqualValues(t, 1<<20, merged.Archive.LocalHistory)
	}
}

func TestArchiveSettingsConvergeAcrossTheUpgrade(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		initial := newArchivedCluster()
		nodes := []*config.Cluster{initial, initial, initial}
		for step := range rapid.IntRange(1, 12).Draw(t, "step count") {
			index := rapid.IntRange(0, 2).Draw(t, "node")
			next := nodes[index].NewSuccessor()
			switch rapid.IntRange(0, 3).Draw(t, "action") {
			case 0:
				next.ClusterVersion = version.Latest
			case 1:
				next.EditArchive().URLs["us"] = fmt.Sprint("s3://store-", step)
			case 2:
				next.EditArchive().LocalHistory = uint64(step+1) << 20
			case 3:
				next = nodes[index].Merge(nodes[rapid.IntRange(0, 2).Draw(t, "peer")]).NewSuccessor()
			}
			parsed, err := config.Parse(next.Encode())
			require.NoError(t, err)
			require.Equal(t, next.ComputeDigest(), parsed.ComputeDigest())
			if parsed.Version == nodes[index].Version+1 {
				require.NoError(t, nodes[index].CheckEdit(parsed))
			}
			nodes[index] = parsed
		}
		require.Equal(t, nodes[0].Merge(nodes[1]).ComputeDigest(), nodes[1].Merge(nodes[0]).ComputeDigest())
		merged := nodes[0].Merge(nodes[1]).Merge(nodes[2]).Merge(nodes[0]).Merge(nodes[1])
		for _, node := range nodes {
			require.Equal(t, merged.ComputeDigest(), node.Merge(merged).ComputeDigest())
		}
	})
}

func TestNoChangeRemovesTheLastAdminToken(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	cluster.AddToken("admin", config.ScopeAdmin)
	deleted, limited := cluster.NewSuccessor(), cluster.NewSuccessor()
	deleted.Tokens, limited.Tokens[0].Scope = nil, config.ScopeWrite
	for _, next := range []*config.Cluster{deleted, limited} {
		require.ErrorContains(t, cluster.CheckEdit(next), "last admin token")
		_, err := cluster.CheckRequest(next, 0)
		require.ErrorContains(t, err, "last admin token")
		next.AddToken("successor", config.ScopeAdmin)
		require.NoError(t, cluster.CheckEdit(next))
	}
}

func TestNodeAtVersion4RevertsNoURL(t *testing.T) {
	cutOff := newArchivedCluster()
	upgraded := cutOff.NewSuccessor()
	upgraded.ClusterVersion = version.V5
	moved := upgraded.NewSuccessor()
	moved.EditArchive().URLs["us"] = "s3://new"
	for range 3 {
		cutOff = cutOff.NewSuccessor()
	}
	cutOff.EditArchive().LocalHistory = 1 << 20
	for _, merged := range []*config.Cluster{moved.Merge(cutOff), cutOff.Merge(moved)} {
		require.Equal(t, "s3://new", merged.Archive.URLs["us"])
		require.EqualValues(t, 1<<20, merged.Archive.LocalHistory)
	}
}
