package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/money"
)

func TestSortAdditionsMatchesAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 65 {
		for _, length := range []int{0, 1, 2, 1000} {
			additions := make([]cellAddition, length)
			for index := range additions {
				additions[index] = cellAddition{random.Uint64() >> shift, money.NewSum(int64(index))}
			}
			expected := slices.Clone(additions)
			slices.SortStableFunc(expected, func(a, b cellAddition) int { return cmp.Compare(a.target, b.target) })
			require.Equal(t, expected, sortAdditions(additions), "shift %d, length %d", shift, length)
		}
	}
}
