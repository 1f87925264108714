// Package money defines 128-bit sums of amounts, and currencies.
package money

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// Sum is a signed 128-bit integer. One amount is at most 2^63-1, so no feasible number of them overflows it.
type Sum struct {
	High int64
	Low  uint64
}

// NewSum returns amount as a Sum.
func NewSum(amount int64) Sum { return Sum{High: amount >> 63, Low: uint64(amount)} }

// Add returns s + other.
func (s Sum) Add(other Sum) Sum {
	low, carry := bits.Add64(s.Low, other.Low, 0)
	return Sum{High: s.High + other.High + int64(carry), Low: low}
}

// AddAmount returns s + amount.
func (s Sum) AddAmount(amount int64) Sum { return s.Add(NewSum(amount)) }

// FitsInt64 reports whether s is in the range of int64.
func (s Sum) FitsInt64() bool { return s.High == int64(s.Low)>>63 }

// Clamp returns the int64 nearest to s.
func (s Sum) Clamp() int64 {
	switch {
	case s.FitsInt64():
		return int64(s.Low)
	case s.High < 0:
		return math.MinInt64
	default:
		return math.MaxInt64
	}
}

// String returns s in decimal.
func (s Sum) String() string {
	var buffer [MaxDecimalLength]byte
	return string(s.AppendDecimal(buffer[:0]))
}

// MaxDecimalLength is the limit on the length of Sum.String.
const MaxDecimalLength = 40

// AppendDecimal appends s.String() to destination.
func (s Sum) AppendDecimal(destination []byte) []byte {
	if s.FitsInt64() {
		return strconv.AppendInt(destination, int64(s.Low), 10)
	}
	value := big.NewInt(s.High)
	return value.Lsh(value, 64).Add(value, new(big.Int).SetUint64(s.Low)).Append(destination, 10)
}

// ParseSum is the inverse of Sum.String.
func ParseSum(text string) (Sum, error) {
	if amount, err := strconv.ParseInt(text, 10, 64); err == nil {
		return NewSum(amount), nil
	}
	value, ok := new(big.Int).SetString(text, 10)
	if !ok || value.BitLen() > 127 {
		return Sum{}, fmt.Errorf("sum %q is not a 128-bit decimal integer", text)
	}
	low := new(big.Int).And(value, new(big.Int).SetUint64(math.MaxUint64))
	return Sum{High: value.Rsh(value, 64).Int64(), Low: low.Uint64()}, nil
}

// AddSaturating returns a + b for non-negative amounts, or the largest int64 if that overflows.
func AddSaturating(a, b int64) int64 { return NewSum(a).AddAmount(b).Clamp() }
