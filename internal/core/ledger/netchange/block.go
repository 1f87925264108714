package netchange

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// A encodedRun is recordBlock records in the order of their cells. It is immutable, and its running hashes are not used.
//
// A block has its first cell, the number of columns and the number of additions, and then a bit stream. An addition is
//
//	1 if the column changes | distance from the last cell, in accounts or else in cells | zigzag amount
//
// with exponential Golomb codes. An amount of 0 is followed by a 128-bit sum.
type encodedRun = []byte

const (
	// AdditionsPerBlock bounds the work of folding one account.
	AdditionsPerBlock = 64
	// wideAmount is the magnitude from which an addition is written as a 128-bit sum.
	wideAmount = 1 << 50
)

// CellAddition is an addition to the cell Target.
type CellAddition struct {
	Target   Cell
	Addition money.Sum
}

// amountWidth is 8 times a moving average of the bit lengths of a block's amounts.
type amountWidth int

const initialAmountWidth amountWidth = 8 * 13

func (w *amountWidth) getOrder() int { return max(0, int(*w)/8-1) }

func (w *amountWidth) observeAmount(zigzag uint64) { *w += amountWidth(bits.Len64(zigzag)) - *w/8 }

// runWriter encodes additions, which must be in the order of their cells.
type runWriter struct {
	run         encodedRun
	columnCount uint64

	payload             []byte
	bits                codec.BitWriter
	additionCount       int
	firstCell, lastCell Cell
	width               amountWidth
}

func (w *runWriter) writeAddition(target Cell, addition money.Sum) {
	if addition == (money.Sum{}) {
		return
	}
	if w.additionCount == 0 {
		w.firstCell, w.lastCell, w.width = target, target, initialAmountWidth
	}
	if distance := target - w.lastCell; distance > 0 && distance%w.columnCount == 0 {
		w.bits.WriteBits(0, 1)
		w.bits.WriteGolomb(distance/w.columnCount-1, 0)
	} else {
		w.bits.WriteBits(1, 1)
		w.bits.WriteGolomb(distance, 0)
	}
	if amount := addition.Clamp(); -wideAmount < amount && amount < wideAmount {
		zigzag := uint64(amount<<1 ^ amount>>63)
		w.bits.WriteGolomb(zigzag, w.width.getOrder())
		w.width.observeAmount(zigzag)
	} else {
		w.bits.WriteGolomb(0, w.width.getOrder())
		for _, part := range [...]uint64{addition.Low, addition.Low >> 32, uint64(addition.High), uint64(addition.High) >> 32} {
			w.bits.WriteBits(part, 32)
		}
	}
	if w.lastCell, w.additionCount = target, w.additionCount+1; w.additionCount == AdditionsPerBlock {
		w.finishBlock()
	}
}

func (w *runWriter) finishBlock() {
	if w.additionCount > 0 {
		w.payload = binary.AppendUvarint(append(w.payload[:0], recordBlock), w.firstCell)
		w.payload = w.bits.FlushTo(append(w.payload, byte(w.columnCount), byte(w.additionCount)))
		w.run, w.additionCount = stream.Cursor{}.AppendRecord(w.run, w.payload), 0
	}
}

// RunReader decodes the additions of a run.
type RunReader struct {
	CellAddition
	// unread holds the records after the current block.
	unread encodedRun

	bits                   codec.BitReader
	columnCount, leftCount uint8
	width                  amountWidth
}

// endCell is the target of a RunReader that has no more additions.
const endCell Cell = math.MaxUint64

// ReadAddition moves to the next addition. It returns false at the end of the run, or if r.bits has an error.
func (r *RunReader) ReadAddition() bool {
	if r.leftCount == 0 {
		payload, size := stream.SplitRecord(r.unread)
		if len(payload) == 0 {
			r.Target = endCell
			return false
		}
		header := codec.NewReader(payload[1:])
		r.Target, r.columnCount, r.leftCount = header.ReadUvarint(math.MaxUint64), header.ReadUint8(), header.ReadUint8()
		r.bits, r.width, r.unread = header.NewBitReader(), initialAmountWidth, r.unread[size:]
	}
	r.leftCount--
	if r.bits.ReadBits(1) == 0 {
		r.Target += (r.bits.ReadGolomb(0) + 1) * Cell(r.columnCount)
	} else {
		r.Target += r.bits.ReadGolomb(0)
	}
	if zigzag := r.bits.ReadGolomb(r.width.getOrder()); zigzag != 0 {
		r.Addition = money.NewSum(int64(zigzag>>1) ^ -int64(zigzag&1))
		r.width.observeAmount(zigzag)
	} else {
		r.Addition.Low = r.bits.ReadBits(32) | r.bits.ReadBits(32)<<32
		r.Addition.High = int64(r.bits.ReadBits(32) | r.bits.ReadBits(32)<<32)
	}
	return r.bits.Err() == nil
}

// Err returns the error of a malformed block.
func (r *RunReader) Err() error { return r.bits.Err() }

// SplitTarget returns the account of the current addition, and its column in a row of columnCount columns. It returns false if such a
// row lacks the region.
func (r *RunReader) SplitTarget(columnCount int) (_ postings.AccountKey, column int, isValid bool) {
	key, column := SplitCell(r.Target, int(r.columnCount))
	if storedRegionCount := int(r.columnCount / 2); column >= storedRegionCount {
		column += columnCount/2 - storedRegionCount
		return key, column, column < columnCount
	}
	return key, column, column < columnCount/2
}

// visitAdditions calls visit with each remaining addition, and its cell among rows of columnCount columns.
func (r *RunReader) visitAdditions(columnCount int, visit func(target Cell, addition money.Sum)) error {
	for r.ReadAddition() {
		key, column, isValid := r.SplitTarget(columnCount)
		if !isValid {
			return fmt.Errorf("%w: a net change has more than %d regions", codec.ErrMalformed, columnCount/2)
		}
		visit(GetFirstCell(key, columnCount)+Cell(column), r.Addition)
	}
	return r.Err()
}
