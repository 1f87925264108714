package lookup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/annotation"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

const (
	measuredHoldCount = 100
	holdMetadataSize  = 1000
)

// createHoldsWithMetadata returns the memory per hold that the retained postings have, and that which the ledger estimates.
func createHoldsWithMetadata(c *ArchivingCluster) (retainedSize, estimatedSize int) {
	target := c.GetShard(US)
	firstEstimate := target.EstimateMemorySize()
	for index := range measuredHoldCount {
		hold := NewHold(Alice, fmt.Sprint("hold-", index), Shop, 1)
		hold.Annotation = annotation.Encode("", map[string]string{"message": strings.Repeat("m", holdMetadataSize)})
		c.RequireConfirmed(US, hold)
	}
	target.Holds.OpenHolds.Ascend(func(hold postings.OpenHold) bool {
		retainedSize += len(target.Index.RetainedHolds.FindByOffset(hold.Offset))
		return true
	})
	return retainedSize / measuredHoldCount, int(target.EstimateMemorySize()-firstEstimate) / measuredHoldCount
}

func TestMemoryEstimateCountsTheRetainedHoldsWhileTheyAreOpen(t *testing.T) {
	c := NewArchivingCluster(t)
	firstEstimate := c.GetShard(US).EstimateMemorySize()
	retainedSize, estimatedSize := createHoldsWithMetadata(c)
	require.Positive(t, retainedSize)
	require.Greater(t, estimatedSize, retainedSize+160)
	for index := range measuredHoldCount {
		c.RequireConfirmed(US, NewVoid(Alice, fmt.Sprint("void-", index), fmt.Sprint("hold-", index)))
	}
	require.Equal(t, firstEstimate, c.GetShard(US).EstimateMemorySize())
}

func TestMemoryOfAnOpenHoldDoesNotGrowWithItsMetadata(t *testing.T) {
	retainedSize, _ := createHoldsWithMetadata(NewArchivingCluster(t))
	knownbugs.ExpectFailure(t, "open-holds-exceed-memory-estimate", func(t require.TestingT) {
		require.Less(t, retainedSize, holdMetadataSize/2)
	})
}
