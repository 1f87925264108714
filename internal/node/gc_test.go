package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCHeadroomGrowsWithStacksAndIsBounded(t *testing.T) {
	require.Equal(t, minGCPercent, computeGCPercent(0, 0), "before the first collection")
	require.Equal(t, minGCPercent, computeGCPercent(ballastSize, 200<<10), "a few streams")
	for _, liveHeapSize := range []uint64{ballastSize, 3 << 30} {
		const stackSize = 100 << 20
		extraPercent := uint64(computeGCPercent(liveHeapSize, stackSize) - minGCPercent)
		require.InEpsilon(t, maxStackHeadroom, (liveHeapSize+stackSize)*extraPercent/100, 0.1)
	}
}
