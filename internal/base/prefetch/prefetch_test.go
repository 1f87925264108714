package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchTakesMoreValuesThanItsCapacityWithoutAllocating(t *testing.T) {
	values := make([]uint64, 3*batchCapacity+1)
	require.Zero(t, testing.AllocsPerRun(1, func() {
		var batch Batch
		for index := range values {
			AddValue(&batch, &values[index])
		}
		batch.LoadValues()
	}))
}
