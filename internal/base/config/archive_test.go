package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func addArchive(cluster *config.Cluster) *config.Cluster {
	next := cluster.NewSuccessor()
	archive := next.EditArchive()
	archive.URLs["us"], archive.URLs["eu"], archive.KeySHA256 = "s3://bucket?region=us-east-1", "file:///archive", strings.Repeat("a", 64)
	return next.Clone()
}

func TestArchiveSurvivesConcurrentChanges(t *testing.T) {
	base := configtest.NewCluster(1, 3, 3, "us", "eu").Clone()
	require.NotContains(t, string(base.Encode()), "archive", "earlier releases reject unknown fields")
	archived, concurrent := addArchive(base), base.NewSuccessor().NewSuccessor()
	resized := archived.NewSuccessor()
	resized.EditArchive().LocalHistory *= 2
	require.NoError(t, archived.CheckEdit(resized))
	require.EqualValues(t, config.DefaultLocalHistory, archived.GetLocalHistory())
	for expected, other := range map[*config.Cluster]*config.Cluster{archived: concurrent, resized: archived} {
		require.Equal(t, expected.Archive, expected.Merge(other).Archive)
		require.Equal(t, expected.Archive, other.Merge(expected).Archive)
	}
	require.ErrorContains(t, archived.CheckEdit(concurrent), "archive cannot be removed")
	require.ErrorContains(t, resized.CheckEdit(archived.NewSuccessor().NewSuccessor()), "archive is outdated")
	resized.EditArchive().KeySHA256 = strings.Repeat("b", 64)
	require.ErrorContains(t, archived.CheckEdit(resized), "key_sha256 cannot change")
}

func TestInvalidArchiveIsRejected(t *testing.T) {
	valid := addArchive(configtest.NewCluster(1, 3, 3, "us", "eu"))
	require.NoError(t, valid.Validate())
	for expected, editCluster := range map[string]func(*config.Cluster){
		"cannot be removed":        func(c *config.Cluster) { c.Archive = nil },
		"local_history is 1 bytes": func(c *config.Cluster) { c.EditArchive().LocalHistory = 1 },
		"key_sha256 must be":       func(c *config.Cluster) { c.EditArchive().KeySHA256 = "" },
		`unknown region "ap"`:      func(c *config.Cluster) { c.EditArchive().URLs["ap"] = "s3://bucket" },
	} {
		edited := valid.Clone()
		editCluster(edited)
		require.ErrorContains(t, edited.Validate(), expected)
	}
	for _, url := range []string{"", "/archive", "file://archive", "gs://bucket", "s3://", "s3://bucket/path", "s3://id:secret@bucket"} {
		edited := valid.Clone()
		edited.EditArchive().URLs["eu"] = url
		require.ErrorContains(t, edited.Validate(), "URL of region eu is missing or invalid", url)
	}
}
