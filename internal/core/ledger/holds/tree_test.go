package holds

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestVerificationPassesWhileTheTreeChanges(t *testing.T) {
	random, tree := rand.New(rand.NewPCG(1, 2)), NewSchedule(0).OpenHolds
	drawHold := func() postings.OpenHold {
		return postings.OpenHold{Deadline: random.Uint64N(100), Offset: random.Uint64N(300)}
	}
	expected := map[postings.OpenHold]State{}
	for step := range 200 {
		for range 1000 {
			added, deleted, state := drawHold(), drawHold(), slices.Repeat(State{byte(random.Uint32())}, 1+random.IntN(300))
			tree.Put(added, state)
			tree.Delete(deleted)
			expected[added] = state
			delete(expected, deleted)
		}
		if step == 101 {
			tree.Clear()
			clear(expected)
		}
		require.True(t, tree.VerifyNextHolds(), "step %d", step)
	}
	require.Equal(t, len(expected), tree.Len())
	for hold, state := range expected {
		actual, _ := tree.FindState(hold)
		require.Equal(t, state, actual)
	}
	require.Greater(t, tree.Len(), 2*verifiedHoldsPerStep)
}

func TestVerificationFindsEveryFlippedBit(t *testing.T) {
	const holdCount = 2 * verifiedHoldsPerStep
	for bit := range 264 {
		tree := newTree()
		for index := range uint64(holdCount) {
			tree.Put(postings.OpenHold{Deadline: index, Offset: index}, binary.AppendUvarint(nil, index))
		}
		item, _ := tree.Items.Delete(Item{OpenHold: postings.OpenHold{Deadline: 5000, Offset: 5000}})
		if bit < 256 {
			*[]*uint64{&item.Deadline, &item.Offset, (*uint64)(&item.slot), &item.stateHash}[bit/64] ^= 1 << (bit % 64)
		} else {
			tree.states.Get(item.slot)[0] ^= 1 << (bit % 8)
		}
		tree.Items.ReplaceOrInsert(item)
		require.True(t, tree.VerifyNextHolds())
		require.False(t, tree.VerifyNextHolds(), "bit %d", bit)
	}
}
