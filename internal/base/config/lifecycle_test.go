package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLifecycleMergeNeverLowersTheRank(t *testing.T) {
	ascending := []Lifecycle{
		{State: RegionPreparing}, {State: RegionJoining, Version: 1}, {State: RegionAborted, Version: 2}, {State: RegionMember, Version: 2},
		{}, {State: RegionDraining, Successor: 1, Version: 1}, {State: RegionOpen, Version: 2}, {State: RegionRetired, Successor: 1, Version: 2},
	}
	for index, earlier := range ascending {
		for _, later := range ascending[index:] {
			require.Equal(t, later, earlier.Merge(later))
			require.Equal(t, later, later.Merge(earlier))
		}
	}
}
