package ids_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
)

func TestPartitionsDivideTheHashesLikeShards(t *testing.T) {
	for _, count := range []int{1, 2, 3, 7, 8, 195, ids.MaxPartitionCount} {
		var nextHash uint64
		for index := range count {
			partition := ids.Partition{Index: index, Count: count}
			hashes := partition.GetHashes()
			require.Equal(t, nextHash, hashes.First)
			require.Equal(t, partition, ids.FindPartition(hashes.First, count))
			require.Equal(t, partition, ids.FindPartition(hashes.Last, count))
			parsed, err := ids.ParsePartition(partition.String())
			require.NoError(t, err)
			require.Equal(t, partition, parsed)
			nextHash = hashes.Last + 1
		}
		require.Zero(t, nextHash)
	}
	require.Equal(t, ids.HashRange{Last: math.MaxUint64}, ids.Partition{}.GetHashes())
}

func TestMalformedPartitionIsRejected(t *testing.T) {
	for _, text := range []string{"8/8", "0/0", "1", "/8", "1/", "-1/8", "+1/8", "1/8/2", " 1/8", "0/1025", "0x1/8", "1.0/8", "99999999999/8"} {
		_, err := ids.ParsePartition(text)
		require.ErrorContains(t, err, "expected I/N", text)
	}
}
