package config_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/config"
)

func TestZoneOrderStartsWithOneNodeOfEachZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var region config.Region
		var expected []int
		for index, zone := range rapid.SliceOfN(rapid.IntRange(0, 4), 1, 200).Draw(t, "zones") {
			if region.Nodes = append(region.Nodes, config.Node{Zone: fmt.Sprint(zone), Gateway: index > 0 && zone == 0}); index == 0 || zone != 0 {
				expected = append(expected, index)
			}
		}
		zones, start := region.GetZones(), rapid.SampledFrom(expected).Draw(t, "start")
		position, found := zones.FindPosition(start)
		require.True(t, found)
		indexes := slices.Collect(zones.IterateNodeIndexes(position))
		require.Equal(t, start, indexes[0])
		require.Equal(t, expected, slices.Sorted(slices.Values(indexes)))
		firstZones := map[string]bool{}
		for _, index := range indexes[:len(zones)] {
			firstZones[region.Nodes[index].Zone] = true
		}
		require.Len(t, firstZones, len(zones))
	})
}
