package ids

import "strings"

const (
	uuidLength = 36
	ulidLength = 26
	// maxTimeOrder makes an order fit in 48 bits.
	maxTimeOrder = 1<<48 - 1
)

var hexValues, crockfordValues = newDigitTable("0123456789ABCDEF"), newDigitTable("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// newDigitTable returns the value of each digit in either case, and invalidDigit for any other byte.
func newDigitTable(digits string) (values [256]byte) {
	for character := range values {
		values[character] = invalidDigit
	}
	for value := range len(digits) {
		values[digits[value]], values[strings.ToLower(digits)[value]] = byte(value), byte(value)
	}
	return values
}

// GetTimeOrder is GetOrder, but also reads the time of a UUIDv7 with hyphens and of a ULID. Stored data depends on it.
func GetTimeOrder(name []byte) uint64 {
	var milliseconds uint64
	var union byte
	addDigits := func(digits []byte, values *[256]byte, bitCount int) {
		for _, digit := range digits {
			milliseconds, union = milliseconds<<bitCount|uint64(values[digit]), union|values[digit]
		}
	}
	switch {
	case len(name) == uuidLength && name[8] == '-' && name[13] == '-' && name[14] == '7':
		addDigits(name[:8], &hexValues, 4)
		addDigits(name[9:13], &hexValues, 4)
	case len(name) == ulidLength:
		addDigits(name[:10], &crockfordValues, 5)
	default:
		return GetOrder(name)
	}
	if union&invalidDigit != 0 || milliseconds >= maxTimeOrder {
		return 0
	}
	return milliseconds + 1
}
