package holds

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestVerificationPassesWhileTheTreeChanges(t *testing.T) {
	random, tree := rand.New(rand.NewPCG(1, 2)), NewSchedule(0).OpenHolds
	drawHold := func() postings.OpenHold {
		return postings.OpenHold{Deadline: random.Uint64N(100), Offset: random.Uint64N(300)}
	}
	for step := range 200 {
		for range 1000 {
			tree.Put(drawHold(), State([]byte{byte(step)}))
			tree.Delete(drawHold())
		}
		if step == 101 {
			tree.Clear()
		}
		require.True(t, tree.VerifyNextHolds(), "step %d", step)
	}
	require.Greater(t, tree.Len(), 2*verifiedHoldsPerStep)
}

func TestVerificationFindsEveryFlippedBit(t *testing.T) {
	const holdCount = 2 * verifiedHoldsPerStep
	intact := NewSchedule(0).OpenHolds
	for index := range uint64(holdCount) {
		intact.Put(postings.OpenHold{Deadline: index, Offset: index}, "\x00")
	}
	for bit := range 136 {
		tree := intact.Clone()
		hold, _ := tree.Items.Delete(Item{OpenHold: postings.OpenHold{Deadline: 5000, Offset: 5000}})
		if bit < 128 {
			*[]*uint64{&hold.Deadline, &hold.Offset}[bit/64] ^= 1 << (bit % 64)
		} else {
			hold.State = State([]byte{1 << (bit % 64)})
		}
		tree.Items.ReplaceOrInsert(hold)
		require.True(t, tree.VerifyNextHolds())
		require.False(t, tree.VerifyNextHolds(), "bit %d", bit)
	}
}
