package netchange

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
)

func TestRunKeepsAdditionsOfEveryWidth(t *testing.T) {
	random, writer := rand.New(rand.NewPCG(1, 0)), runWriter{columnCount: 10}
	var expected, actual []CellAddition
	var target Cell
	for index := range 20_000 {
		// Widths stay the same for two blocks, or are drawn for each addition.
		shift := []int{index / 256 % 64, random.IntN(64)}[index/128%2]
		addition := money.NewSum(int64(random.Uint64()) >> shift)
		if random.IntN(50) == 0 {
			addition.High = int64(random.Uint64())
		}
		target += (1 + random.Uint64()>>(28+random.IntN(36))) * []Cell{1, 10}[random.IntN(2)]
		if writer.writeAddition(target, addition); addition != (money.Sum{}) {
			expected = append(expected, CellAddition{target, addition})
		}
	}
	writer.finishBlock()
	reader := RunReader{unread: writer.run}
	for reader.ReadAddition() {
		actual = append(actual, reader.CellAddition)
	}
	require.NoError(t, reader.Err())
	require.Equal(t, expected, actual)
}
