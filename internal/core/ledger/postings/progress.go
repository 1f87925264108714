package postings

import (
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// Progress is the state of a hold, or of a payment's refunds, after one posting.
//
// Adjustments, captures, voids, expiries and refunds are follow-ups of an earlier payment. Each stores the state that it
// leaves, and is indexed under that payment and its own sequence number. The current state is therefore the Progress of
// the last follow-up, which takes a logarithmic number of index lookups to find, and no memory.
type Progress struct {
	// Sequence counts a payment's follow-ups from 1. It is 0 in the hold itself, and in a follow-up that does not change it.
	Sequence uint64
	// Remaining is what can still be captured or refunded.
	Remaining int64

	// The other fields are not used by refunds.

	// Released is what this posting returned from the held amount to the share.
	Released int64
	Hold     OpenHold
	PayeeKey AccountKey
	// PayeeID is stored in captures without a payee list only.
	PayeeID []byte

	// The other fields are stored from version.V4.

	// HasAgreedDate is stored in holds and adjustments only. Without it, the date and deadline may be behind by any amount.
	HasAgreedDate bool
	// Drawn is what this posting moved from the share to the held amount, before it captured. It may be negative.
	Drawn int64
	// Replaced is the Hold before an adjustment that changed it.
	Replaced OpenHold
	// UnpaidPayees is the payee list of the completion of a capture.
	UnpaidPayees []byte
	Totals       HoldTotals

	// The other fields are stored from version.V5.

	// Closure is stored in a part of a hold that leaves nothing to capture.
	Closure Closure
	// IsRestatement marks a part of a hold that replaces its state, and is no part of the write; see Ledger.settleHold.
	IsRestatement bool
	// AnswerDeadline is the hold_deadline in the recorded answer of a replayed hold or adjustment.
	AnswerDeadline cut.Timestamp
}

// Closure is the state of a hold whose last posting is a part of the hold itself. The values are stored.
type Closure uint8

const (
	// ClosureNone is for an open hold. One of version.V4 that has nothing left counts as ClosureCaptured.
	ClosureNone Closure = iota
	// ClosureExhausted means that captures with KeepOpen or an adjustment came last. The hold has not ended.
	ClosureExhausted
	// ClosureExpired means that the expiry came last. The hold has not ended.
	ClosureExpired
	// ClosureCaptured means that a capture without KeepOpen has ended the hold.
	ClosureCaptured
	// ClosureVoided means that a void has ended the hold.
	ClosureVoided
)

// IsEnded reports whether c rules out a capture with AllowExcess.
func (c Closure) IsEnded() bool { return c >= ClosureCaptured }

// Accuracy tells how a hold's Progress can differ from the one without a restore. The values are stored.
type Accuracy uint8

const (
	// AccuracyExact means that no restore has affected the hold, or that a restatement has corrected it.
	AccuracyExact Accuracy = iota
	// AccuracyReplayed means that the hold has every follow-up, but that its expiry may be missing or out of order.
	AccuracyReplayed
	// AccuracyReleased means that a restore has closed the hold, whose totals may lack follow-ups.
	AccuracyReleased
)

// HoldTotals is the part of a Progress that passes to the next follow-up. It is zero without adjustments and excess captures.
type HoldTotals struct {
	// Amount is the hold's total after its last adjustment.
	Amount int64
	// Excess is what the captures took beyond the hold.
	Excess int64
	// EarlierReleased is what the follow-ups before this one released.
	EarlierReleased int64
	// AmountTime and DeadlineTime are the timestamps with which the adjustments that set Amount and the deadline were first
	// confirmed. A replay does not undo a later adjustment.
	AmountTime, DeadlineTime cut.Timestamp
	// Accuracy is stored from version.V5.
	Accuracy Accuracy
}

// Flags of an encoded Progress, which are omitted if there is none.
const (
	progressHasAgreedDate = 1 << iota
	progressHasTotals
	progressHasRestoreFields
	progressIsRestatement
)

// AppendTo appends the encoding that Posting.GetProgress decodes.
func (p *Progress) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, p.Sequence), uint64(p.Remaining))
	buffer = p.Hold.AppendTo(binary.AppendUvarint(buffer, uint64(p.Released)))
	buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(p.PayeeKey)), p.PayeeID)
	var flags uint8
	if p.HasAgreedDate {
		flags |= progressHasAgreedDate
	}
	if p.IsRestatement {
		flags |= progressIsRestatement
	}
	hasRestoreFields := p.Totals.Accuracy != AccuracyExact || p.Closure != ClosureNone || p.AnswerDeadline != 0
	if hasRestoreFields {
		flags |= progressHasRestoreFields
	}
	if p.Drawn == 0 && p.Totals == (HoldTotals{}) && len(p.UnpaidPayees) == 0 && !hasRestoreFields {
		if flags == 0 {
			return buffer
		}
		return append(buffer, flags)
	}
	buffer = p.Replaced.AppendTo(binary.AppendVarint(append(buffer, flags|progressHasTotals), p.Drawn))
	buffer = codec.AppendBytes(buffer, p.UnpaidPayees)
	totals := &p.Totals
	for _, value := range [...]uint64{
		uint64(totals.Amount), uint64(totals.Excess), uint64(totals.EarlierReleased), totals.AmountTime, totals.DeadlineTime,
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if hasRestoreFields {
		buffer = binary.AppendUvarint(append(buffer, byte(totals.Accuracy), byte(p.Closure)), p.AnswerDeadline)
	}
	return buffer
}

// GetProgress returns the Progress of a confirmed hold or follow-up.
func (p *Posting) GetProgress() (progress Progress) {
	reader := codec.NewReader(p.Derived)
	readAmount := func() int64 { return int64(reader.ReadUvarint(math.MaxInt64)) }
	progress.Sequence, progress.Remaining, progress.Released = reader.ReadUvarint(math.MaxUint64), readAmount(), readAmount()
	progress.Hold, progress.PayeeKey, progress.PayeeID = ReadOpenHold(&reader), AccountKey(reader.ReadUvarint(math.MaxUint32)), reader.ReadBytes()
	if !reader.HasMore() {
		return progress
	}
	flags := reader.ReadUint8()
	if progress.HasAgreedDate = flags&progressHasAgreedDate != 0; flags&progressHasTotals != 0 {
		progress.Drawn, progress.Replaced, progress.UnpaidPayees = reader.ReadVarint(), ReadOpenHold(&reader), reader.ReadBytes()
		progress.Totals = HoldTotals{
			readAmount(), readAmount(), readAmount(), reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64), AccuracyExact,
		}
	}
	if progress.IsRestatement = flags&progressIsRestatement != 0; flags&progressHasRestoreFields != 0 {
		progress.Totals.Accuracy, progress.Closure = Accuracy(reader.ReadUint8()), Closure(reader.ReadUint8())
		progress.AnswerDeadline = reader.ReadUvarint(math.MaxUint64)
	}
	return progress
}

// GetSequence returns Progress.Sequence, without decoding the other fields.
func (p *Posting) GetSequence() uint64 {
	sequence, _ := binary.Uvarint(p.Derived)
	return sequence
}

// GetNext returns a hold's Progress after capturing at most what remains, which may be 0.
func (p *Progress) GetNext(captured int64, keepOpen bool) Progress {
	next := Progress{Sequence: p.Sequence + 1, Remaining: p.Remaining - captured, Hold: p.Hold, PayeeKey: p.PayeeKey, Totals: p.Totals}
	if next.Totals.EarlierReleased += p.Released; !keepOpen {
		next.Released, next.Remaining = next.Remaining, 0
	}
	return next
}

// GetAmountLimit returns what the amount of a refused posting exceeded, or nil if p does not store that.
func (p *Posting) GetAmountLimit() *int64 {
	if !p.IsRefused() || len(p.Derived) == 0 || p.GetSummarizedTimestamp() != 0 {
		return nil
	}
	return new(p.GetProgress().Remaining)
}
