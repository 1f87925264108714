package money

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSumMatchesBigInteger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sum, expected := Sum{}, new(big.Int)
		amounts := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64}))
		for _, amount := range rapid.SliceOf(amounts).Draw(t, "amounts") {
			sum = sum.AddAmount(amount)
			expected.Add(expected, big.NewInt(amount))
			require.Equal(t, expected.String(), sum.String())
			require.Equal(t, expected.IsInt64(), sum.FitsInt64())
			require.Equal(t, expected.Sign() < 0, sum.Clamp() < 0)
			parsed, err := ParseSum(sum.String())
			require.NoError(t, err)
			require.Equal(t, sum, parsed)
		}
	})
}

func TestSaturation(t *testing.T) {
	require.Equal(t, int64(5), AddSaturating(2, 3))
	require.Equal(t, int64(math.MaxInt64), AddSaturating(math.MaxInt64, 1))
	require.Equal(t, int64(math.MinInt64), NewSum(math.MinInt64).AddAmount(-1).Clamp())
}

func TestCurrencyKeepsCodeAndOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codes := rapid.StringMatching("[A-Z]{3}")
		first, second := codes.Draw(t, "first"), codes.Draw(t, "second")
		require.Equal(t, first, PackCurrency(first).String())
		require.Equal(t, first < second, PackCurrency(first) < PackCurrency(second))
	})
}

func FuzzParseSum(f *testing.F) {
	for _, text := range []string{"", "-1", "1.5", "170141183460469231731687303715884105727", "170141183460469231731687303715884105728"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		sum, err := ParseSum(text)
		expected, isInteger := new(big.Int).SetString(text, 10)
		require.Equal(t, isInteger && expected.BitLen() < 128, err == nil)
		if err == nil {
			require.Equal(t, expected.String(), sum.String())
		}
	})
}
