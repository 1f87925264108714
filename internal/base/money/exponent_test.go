package money

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMajorUnitsFollowISO4217(t *testing.T) {
	exponents := ListExponents()
	for code, expected := range map[string]string{
		"USD": "1234.56", "HUF": "1234.56", "IDR": "1234.56", "COP": "1234.56", "AED": "1234.56", "ZWG": "1234.56",
		"IQD": "123.456", "KWD": "123.456", "CLF": "12.3456", "JPY": "123456", "ISK": "123456", "XAU": "123456", "PTS": "123456",
	} {
		require.Equal(t, expected, NewSum(123456).FormatMajorUnits(code), code)
		require.Equal(t, GetExponent(code), exponents[code], code)
	}
	require.Equal(t, "0.00", Sum{}.FormatMajorUnits("USD"))
	require.Equal(t, "-0.005", NewSum(-5).FormatMajorUnits("IQD"))
	require.Equal(t, "184467440737095516.14", NewSum(math.MaxInt64).AddAmount(math.MaxInt64).FormatMajorUnits("USD"))
}
