package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The first restore has lost the period from 100 to 105.
func TestHoldFloorPrecedesARestoreThatAShardHasNotPassed(t *testing.T) {
	require.EqualValues(t, 100, findHoldFloor(newRestoredCluster(100, 103), 103))
	require.EqualValues(t, 105, findHoldFloor(newRestoredCluster(100, 105), 105))
}
