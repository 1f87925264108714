package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestOnlyUnanimousPollsBoundTheUpgrade(t *testing.T) {
	monitor := newStatusMonitor([]*client.Client{nil}, clock{})
	for index, versions := range [][]version.Number{{4, 4}, {4, 4}, {4, 0}, {4, 5}, {0, 5}, {5, 5}, {5, 5}} {
		monitor.regions[0].addVersions(versions, time.Duration(10*index), time.Duration(10*index+1))
	}
	earliest, latest := monitor.getVersion5Period(0)
	require.Equal(t, []time.Duration{10, 51}, []time.Duration{earliest, latest})
}
