package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSalvageFailsWithoutHistory(t *testing.T) {
	t.Chdir(t.TempDir())
	initializeCluster(t)
	_, err := runCommandLine(t, "node --config cluster/cluster.json --name us-witness --data-dir disks/us-witness --format")
	require.NoError(t, err)

	_, err = runCommandLine(t, "salvage --config cluster/cluster.json disks/us-witness archive")
	require.ErrorContains(t, err, "disks/us-witness has no history")
	_, err = runCommandLine(t, "salvage --config cluster/cluster.json disks archive")
	require.ErrorContains(t, err, "expected the node's --data-dir")
}
