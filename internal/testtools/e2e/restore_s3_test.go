//go:build external

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/s3test"
)

func TestArchiveAndRestoreWithS3(t *testing.T) {
	server := s3test.StartServer(t)
	c := startRecordingCluster(t)
	c.requireSuccess(t, "cluster", "archive", "--archive", server.GetURL(s3test.BucketName), "--local-history", "16KiB")
	accountID, archived := c.loseTwoDisksAfterRestorePoints(t)

	waitForWorkers := c.startRestoreWorkers(t, listNodes("us")...)
	output, err := c.restoreOnNodes(t, "us")
	require.NoError(t, err, output)
	require.Contains(t, output, "2 of 2 shards start from a restore point")
	waitForWorkers()
	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	c.requireConfirmed(t, archived)
	c.requireBalances(t, map[string]int64{accountID: 120})
	require.Positive(t, slices.Max(c.fetchCounter(t, "archive_reads")))
}
