package ids

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSplitAtFirstDot(t *testing.T) {
	region, name := Split("us.alice.savings")
	require.Equal(t, []string{"us", "alice.savings"}, []string{region, name})
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "Az09._-", strings.Repeat("x", MaxNameLength)} {
		require.NoError(t, ValidateName(name), name)
	}
	for _, name := range []string{"", "a b", "a/b", "é", "\xff", strings.Repeat("x", MaxNameLength+1)} {
		require.Error(t, ValidateName(name), name)
	}
}

// Stored data depends on the mapping, so it must never change.
func TestShardOfAccountIsFixed(t *testing.T) {
	// The 64-bit xxHash of the empty string is 0xef46db3751d8e999.
	require.Equal(t, 0xef46, GetShard("", 1<<16))
}

func TestShardsAreEven(t *testing.T) {
	counts := make([]int, 7)
	for index := range 70_000 {
		counts[GetShard(fmt.Sprintf("us.account-%d", index), len(counts))]++
	}
	for _, count := range counts {
		require.InDelta(t, 10_000, count, 400)
	}
}

func TestMintedNamesAreValidAndOrderedByTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.Int64Range(0, 1<<45)
		firstTime, secondTime := times.Draw(t, "first"), times.Draw(t, "second")
		region, first := Split(MintOrdered("eu", time.UnixMilli(firstTime), random.Uint64))
		_, second := Split(MintOrdered("eu", time.UnixMilli(secondTime), random.Uint64))
		require.Equal(t, "eu", region)
		require.NoError(t, ValidateName(first))
		require.NotEqual(t, first, second)
		require.Equal(t, firstTime < secondTime, GetOrder([]byte(first)) < GetOrder([]byte(second)))
	})
	require.Zero(t, GetOrder([]byte("invoice-17")))
}
