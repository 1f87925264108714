package money

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// ParseAmount parses the decimal digits of an amount that is at least minimum. An error names field and text.
func ParseAmount(field, text string, minimum int64) (int64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	switch {
	case err == nil && int64(amount) >= minimum:
		return int64(amount), nil
	case strings.ContainsAny(text, ".,"):
		return 0, fmt.Errorf("%s is %q, expected a whole number of minor units without separators, such as 1250 for USD 12.50", field, text)
	default:
		return 0, fmt.Errorf("%s is %q, expected a whole number of minor units from %d to %d", field, text, minimum, int64(math.MaxInt64))
	}
}

// IsCurrencyCode reports whether code is three upper-case letters.
func IsCurrencyCode(code string) bool {
	return len(code) == 3 && strings.Trim(code, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}
