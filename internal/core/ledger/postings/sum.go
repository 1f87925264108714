package postings

import (
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
)

// AppendSum appends the encoding of sum.
func AppendSum(block []byte, sum money.Sum) []byte {
	return binary.AppendUvarint(binary.AppendVarint(block, sum.High), sum.Low)
}

// ReadSum is the inverse of AppendSum.
func ReadSum(reader *codec.Reader) money.Sum {
	return money.Sum{High: reader.ReadVarint(), Low: reader.ReadUvarint(math.MaxUint64)}
}

// NegateSum returns -sum.
func NegateSum(sum money.Sum) money.Sum {
	return money.Sum{High: ^sum.High, Low: ^sum.Low}.AddAmount(1)
}

// SplitSum returns the fewest amounts that add up to sum.
func SplitSum(sum money.Sum) (amounts []int64) {
	for sum != (money.Sum{}) {
		amount := max(sum.Clamp(), -math.MaxInt64)
		amounts, sum = append(amounts, amount), sum.AddAmount(-amount)
	}
	return amounts
}
