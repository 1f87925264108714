package slab

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlabKeepsEachContentAndReusesFreedSlots(t *testing.T) {
	var s Slab
	random, contents := rand.New(rand.NewPCG(1, 2)), make([][]byte, 2000)
	ids := make([]ID, len(contents))
	for step := range 20_000 {
		index := random.IntN(len(contents))
		require.Equal(t, contents[index], s.Get(ids[index]))
		s.Free(ids[index])
		contents[index] = slices.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(14)))
		ids[index] = s.Add(contents[index])
	}
	require.Greater(t, len(s.classes[0].chunks), 1)
	require.Less(t, s.classes[0].slotCount, uint64(len(contents)))

	last := s.Add([]byte{1})
	for _, id := range ids {
		s.Free(id)
	}
	s.Free(last)
	require.Zero(t, s)
	require.Len(t, s.Get(s.Add(make([]byte, 10_000_000))), 10_000_000)
}
