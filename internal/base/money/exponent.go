package money

import (
	"strings"

	"github.com/moov-io/iso4217"
)

// GetExponent returns the number of decimal places of a currency in ISO 4217. It is 0 for a code that ISO 4217 does not
// list or gives no minor unit, so that such an amount is shown as it is stored.
func GetExponent(code string) int {
	currency, _ := iso4217.Lookup(code)
	return int(currency.DecimalPlaces)
}

// IsISOCurrency reports whether ISO 4217 lists code, which must be three upper-case letters.
func IsISOCurrency(code string) bool {
	_, isListed := iso4217.Lookup(code)
	return isListed
}

// ListExponents returns the result of GetExponent for every code where it is not 0.
func ListExponents() map[string]int {
	exponents := map[string]int{}
	// The library exports no list of its codes.
	for currency := PackCurrency("AAA"); currency <= PackCurrency("ZZZ"); currency++ {
		if code := currency.String(); IsCurrencyCode(code) && GetExponent(code) > 0 {
			exponents[code] = GetExponent(code)
		}
	}
	return exponents
}

// FormatMajorUnits returns s, which is in minor units of the currency code, as a decimal number such as 1234.56.
func (s Sum) FormatMajorUnits(code string) string {
	exponent := GetExponent(code)
	if exponent == 0 {
		return s.String()
	}
	digits, isNegative := strings.CutPrefix(s.String(), "-")
	digits = strings.Repeat("0", max(0, exponent+1-len(digits))) + digits
	if isNegative {
		digits = "-" + digits
	}
	return digits[:len(digits)-exponent] + "." + digits[len(digits)-exponent:]
}
