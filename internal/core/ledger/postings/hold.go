package postings

import (
	"encoding/binary"
	"math"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// GetReleased returns what a capture, void or expiry moves from the held amount to the share.
func (p *Posting) GetReleased() int64 {
	if p.Role == RoleUnreserved {
		return -p.Amount
	}
	progress := p.GetProgress()
	return progress.Released - min(0, progress.Drawn)
}

// getNetReleased returns what an adjustment, capture, void or expiry adds to the share.
func (p *Posting) getNetReleased() int64 {
	if p.Role == RoleUnreserved {
		return -p.Amount
	}
	progress := p.GetProgress()
	return progress.Released - progress.Drawn
}

// OpenHold is all that memory holds of an open hold: when it expires, and where the hold or adjustment that set that deadline is
// in its origin's stream.
type OpenHold struct {
	Deadline cut.Timestamp
	Offset   uint64
}

// AppendTo appends the encoding of h.
func (h OpenHold) AppendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, h.Deadline), h.Offset)
}

// ReadOpenHold is the inverse of OpenHold.AppendTo.
func ReadOpenHold(reader *codec.Reader) OpenHold {
	return OpenHold{Deadline: reader.ReadUvarint(math.MaxUint64), Offset: reader.ReadUvarint(math.MaxUint64)}
}

// AppendHoldDetail appends the Detail of a hold for one payee.
func AppendHoldDetail(buffer []byte, timeout time.Duration, payees []*pb.Payee) []byte {
	return AppendPayeeList(binary.AppendUvarint(buffer, uint64(timeout)), payees)
}

// AppendVoidDetail appends the Detail of a void.
func AppendVoidDetail(buffer []byte, holdName string, options HoldOptions) []byte {
	if buffer = codec.AppendBytes(buffer, holdName); options == 0 {
		return buffer
	}
	return append(buffer, byte(options))
}

// AppendAdjustmentDetail appends the Detail of an adjustment. With a timeout of 0, the hold keeps its deadline.
func AppendAdjustmentDetail(buffer []byte, holdName string, timeout time.Duration) []byte {
	return binary.AppendUvarint(codec.AppendBytes(buffer, holdName), uint64(timeout))
}

// GetHoldTimeout returns the timeout of a hold or adjustment.
func (p *Posting) GetHoldTimeout() uint64 {
	reader := codec.NewReader(p.Detail)
	if p.Kind == KindAdjustment {
		reader.ReadBytes()
	}
	return reader.ReadUvarint(math.MaxUint64)
}

// GetAgreedDeadline returns the deadline that a confirmed hold or adjustment has set if its date cannot lag, and otherwise 0.
func (p *Posting) GetAgreedDeadline() cut.Timestamp {
	if p.Kind != KindHold && (p.Kind != KindAdjustment || p.GetHoldTimeout() == 0) {
		return 0
	}
	progress := p.GetProgress()
	if progress.AnswerDeadline == 0 && progress.HasAgreedDate && p.Role != RoleRecorded {
		return progress.Hold.Deadline
	}
	return progress.AnswerDeadline
}

// IsRestatement reports whether p is a part of a hold with Progress.IsRestatement.
func (p *Posting) IsRestatement() bool {
	return p.Kind == KindHold && p.Role == RoleCompletion && p.GetProgress().IsRestatement
}

// IsTombstone reports whether p stands for a hold that was voided before it arrived.
//
// A tombstone is a refusal without a body under the hold's ID. The lookup that every write makes for its own ID finds it, so
// holds need no further one. The late hold then stores its own refusal, which hides the tombstone; see mergeParts.
func (p *Posting) IsTombstone() bool {
	return p.Kind == KindHold && p.IsRefused() && len(p.Detail) == 0
}

// IsRestoreVoid reports whether p is a void that a restore or a replay has posted, and no client.
func (p *Posting) IsRestoreVoid() bool {
	return p.Kind == KindVoid && strings.HasPrefix(p.PaymentName.String(), "restore-")
}
