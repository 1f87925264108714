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

// PackedName is a time-ordered name in binary. The zero value stands for any other name.
type PackedName struct {
	// High is the time in milliseconds plus 1, and then 14 of the random bits. Low is the other random bits.
	High, Low uint64
}

const (
	// The first lowDigitCount random digits take the lowDigitBits low bits of Low.
	lowDigitCount  = 10
	lowDigitBits   = 60
	highRandomBits = 14
	invalidDigit   = 0x80
)

var digitValues = func() (values [256]byte) {
	for character := range values {
		values[character] = invalidDigit
	}
	for value := range len(base62Digits) {
		values[base62Digits[value]] = byte(value)
	}
	return values
}()

func parseBase62(digits []byte) (value uint64, isValid bool) {
	var union byte
	for _, digit := range digits {
		value, union = value*62+uint64(digitValues[digit]), union|digitValues[digit]
	}
	return value, union&invalidDigit == 0
}

// GetPackedTime returns the lowest PackedName.High of a name that was minted at a time in Unix milliseconds.
func GetPackedTime(milliseconds uint64) uint64 { return (milliseconds + 1) << highRandomBits }

// PackName returns the packed form of a time-ordered name, or the zero value.
func PackName(name []byte) PackedName {
	if len(name) != orderedLength || name[timeDigitCount] != '-' {
		return PackedName{}
	}
	randomDigits := name[timeDigitCount+1:]
	milliseconds, isTimeValid := parseBase62(name[:timeDigitCount])
	low, isLowValid := parseBase62(randomDigits[:lowDigitCount])
	high, isHighValid := parseBase62(randomDigits[lowDigitCount:])
	if !isTimeValid || !isLowValid || !isHighValid {
		return PackedName{}
	}
	return PackedName{High: GetPackedTime(milliseconds) | high>>(64-lowDigitBits), Low: high<<lowDigitBits | low}
}

// IsValid reports whether n stands for a time-ordered name.
func (n PackedName) IsValid() bool { return n.High != 0 }

// GetOrder returns a value that rises with the name's time, and 0 for the zero value.
func (n PackedName) GetOrder() uint64 { return n.High >> highRandomBits }

// String is the inverse of PackName.
func (n PackedName) String() string {
	var name [orderedLength]byte
	putBase62(name[:timeDigitCount], n.GetOrder()-1)
	name[timeDigitCount] = '-'
	randomDigits := name[timeDigitCount+1:]
	putBase62(randomDigits[:lowDigitCount], n.Low%(1<<lowDigitBits))
	putBase62(randomDigits[lowDigitCount:], n.High%(1<<highRandomBits)<<(64-lowDigitBits)|n.Low>>lowDigitBits)
	return string(name[:])
}

// GetOrder returns a value that rises with the time in a time-ordered name, and 0 for any other name.
func GetOrder(name []byte) uint64 { return PackName(name).GetOrder() }
