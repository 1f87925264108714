package ids

import "time"

// A time-ordered name is 8 base-62 digits of Unix milliseconds, a hyphen, and 13 random base-62 digits (77 bits).
// The idempotency index skips files whose time range excludes such a name.
const (
	timeDigitCount   = 8
	randomDigitCount = 13
	orderedLength    = timeDigitCount + 1 + randomDigitCount
	base62Digits     = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
)

// MintOrdered returns a time-ordered payment ID owned by region. random must return uniform 64-bit values.
func MintOrdered(region string, now time.Time, random func() uint64) string {
	var name [orderedLength]byte
	putBase62(name[:timeDigitCount], uint64(now.UnixMilli()))
	name[timeDigitCount] = '-'
	randomDigits := name[timeDigitCount+1:]
	putBase62(randomDigits[:randomDigitCount/2], random())
	putBase62(randomDigits[randomDigitCount/2:], random())
	return region + "." + string(name[:])
}

func putBase62(digits []byte, value uint64) {
	for index := len(digits) - 1; index >= 0; index-- {
		digits[index] = base62Digits[value%62]
		value /= 62
	}
}

// GetOrder returns a value that rises with the time in a time-ordered name, and 0 for any other name.
func GetOrder(name []byte) uint64 {
	if len(name) != orderedLength || name[timeDigitCount] != '-' {
		return 0
	}
	var order uint64
	for _, digit := range name[:timeDigitCount] {
		order = order<<8 | uint64(digit)
	}
	return order
}
