package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/google/btree"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
)

// OpenHold is all that memory holds of an open hold: when it expires, and where it is in its origin's stream.
type OpenHold struct {
	Deadline cut.Timestamp
	Offset   uint64
}

func (h OpenHold) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, h.Deadline), h.Offset)
}

func readOpenHold(reader *codec.Reader) OpenHold {
	return OpenHold{Deadline: reader.ReadUvarint(math.MaxUint64), Offset: reader.ReadUvarint(math.MaxUint64)}
}

// openHoldsDegree puts 63 to 127 holds in a node, so the garbage collector sees few pointers.
const openHoldsDegree = 64

func newOpenHolds() *btree.BTreeG[OpenHold] {
	return btree.NewG(openHoldsDegree, func(a, b OpenHold) bool {
		return a.Deadline < b.Deadline || (a.Deadline == b.Deadline && a.Offset < b.Offset)
	})
}

// AppendHoldDetail appends the Detail of a hold for one payee.
func AppendHoldDetail(buffer []byte, timeout time.Duration, payees []*pb.Payee) []byte {
	return AppendPayeeList(binary.AppendUvarint(buffer, uint64(timeout)), payees)
}

// AppendVoidDetail appends the Detail of a void.
func AppendVoidDetail(buffer []byte, holdName string) []byte {
	return codec.AppendBytes(buffer, holdName)
}

// AppendCaptureDetail appends the Detail of a capture.
func AppendCaptureDetail(buffer []byte, holdName string, keepOpen bool) []byte {
	if keepOpen {
		return append(codec.AppendBytes(buffer, holdName), 1)
	}
	return append(codec.AppendBytes(buffer, holdName), 0)
}

func (p *Posting) keepsHoldOpen() bool {
	return p.Kind == KindCapture && p.Detail[len(p.Detail)-1] == 1
}

func (p *Posting) getHoldTimeout() uint64 {
	timeout, _ := binary.Uvarint(p.Detail)
	return timeout
}

// GetReleased returns what a capture, void or expiry moves from the held amount to the share.
func (p *Posting) GetReleased() int64 {
	if p.Role == RoleUnreserved {
		return -p.Amount
	}
	return p.GetProgress().Released
}

// CountOpenHolds returns the number of this region's open holds.
func (l *Ledger) CountOpenHolds() int { return l.openHolds.Len() }

// Hold is a confirmed hold, and the posting that last changed it.
type Hold struct {
	Record
	// Last is the hold itself if it has no follow-up.
	Last Record
}

// FindHold reads into hold the confirmed hold that origin made under the given name on an account.
func (l *Ledger) FindHold(accountID []byte, origin int, holdName []byte, hold *Hold) (bool, error) {
	found, err := l.FindPayment(accountID, origin, holdName, &hold.Record)
	if !found || hold.Kind != KindHold || hold.IsRefused() {
		return false, err
	}
	return true, l.loadLastChange(hold)
}

func (l *Ledger) loadLastChange(hold *Hold) error {
	var detail [1 + ids.MaxNameLength]byte
	sibling := Posting{Kind: KindVoid, Account: hold.Account, Detail: codec.AppendBytes(detail[:0], hold.PaymentName.String())}
	if hold.Last = hold.Record; hold.Role == RoleRecorded {
		return nil // The restore has released it, whatever its surviving follow-ups say.
	}
	// After a restore, a part of a hold can be newer than its captures.
	_, err := l.findLastFollowUp(&sibling, hold.origin, hold.GetProgress().Sequence, &hold.Last)
	return err
}

// prepareHold is checkWrite for a hold. It also sets the hold's Progress.
func (l *Ledger) prepareHold(write *Write, exists bool) Result {
	result := l.checkWrite(write, write.Account, exists)
	if result.Outcome == Decided && result.Refusal == pb.Reason_none {
		open := l.newOpenHold(write)
		l.setProgress(&write.Posting, &Progress{Remaining: write.Amount, Hold: open, PayeeKey: write.Payees[0].Key})
		l.expiry.observeHold(open)
	}
	return result
}

// prepareSettlement is checkWrite for a capture or a void. It also sets the write's Progress and payee. A freeze does
// not stop a capture, since the money was promised before it.
func (l *Ledger) prepareSettlement(write *Write, exists bool) (Result, error) {
	var hold Hold
	found, err := l.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	if err != nil || !found || !exists {
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	// The refusal hold_expired promises that the money is available again.
	expired, err := l.expireIfDue(&hold)
	progress := hold.Last.GetProgress()
	switch {
	case expired || hold.Last.Kind == KindExpiry:
		return Result{Refusal: pb.Reason_hold_expired}, err
	case progress.Remaining == 0:
		return Result{Refusal: pb.Reason_hold_closed}, nil
	case write.Amount > progress.Remaining:
		return Result{Refusal: pb.Reason_amount_exceeds_hold, Remaining: progress.Remaining}, nil
	}
	next := progress.getNext(write.Amount, write.keepsHoldOpen())
	if write.Kind == KindCapture {
		hold.visitPayees(func(payeeID []byte, _ int64) { next.PayeeID = payeeID })
		write.Payees = append(write.Payees[:0], Payee{Shard: ids.GetShard(string(next.PayeeID), l.options.ShardCount), Key: next.PayeeKey})
	}
	l.setProgress(&write.Posting, &next)
	return Result{PayeeID: next.PayeeID}, nil
}

// getNext returns a hold's Progress after capturing an amount, which may be 0.
func (p *Progress) getNext(captured int64, keepOpen bool) Progress {
	next := Progress{Sequence: p.Sequence + 1, Remaining: p.Remaining - captured, Hold: p.Hold, PayeeKey: p.PayeeKey}
	if !keepOpen {
		next.Released, next.Remaining = next.Remaining, 0
	}
	return next
}

// readOwnHold returns the hold at offset in this region's stream.
func (l *Ledger) readOwnHold(offset uint64) (hold Hold, err error) {
	hold.origin, hold.offset = l.options.Region, offset
	if l.evidence.isCollecting && offset < l.GetOwnStreamEnd(l.evidence.horizon) {
		if err := l.collectItem(segmentEntry{}, hold.arrival); err != nil {
			return hold, err
		}
	}
	found, err := l.evidence.readItem(&hold.Record, func(item evidenceItem) bool { return item.origin == l.options.Region && item.offset == offset })
	if !found && offset < l.origins[hold.origin].length {
		err = l.readPosting(&hold.Record)
	}
	if err != nil {
		return hold, err
	}
	if hold.Kind != KindHold || hold.IsRefused() {
		return hold, fmt.Errorf("%w: there is no hold at offset %d", ErrInvariant, offset)
	}
	err = l.loadLastChange(&hold)
	return hold, err
}

func (l *Ledger) applyExpire(offset uint64) error {
	hold, err := l.readOwnHold(offset)
	if err == nil {
		_, err = l.expireIfDue(&hold)
	}
	return err
}

// expireIfDue releases a hold of this region that is open at or after its deadline, and reports whether it did.
func (l *Ledger) expireIfDue(hold *Hold) (bool, error) {
	progress := hold.Last.GetProgress()
	if progress.Remaining == 0 || !l.isHoldDue(progress.Hold) {
		return false, nil
	}
	return true, l.expireHold(hold)
}

// expireHold releases an open hold of this region.
func (l *Ledger) expireHold(hold *Hold) error {
	l.clock++
	progress := hold.Last.GetProgress()
	var detail [1 + ids.MaxNameLength]byte
	expiry := Posting{Kind: KindExpiry, Timestamp: l.clock, Account: hold.Account}
	expiry.Detail = codec.AppendBytes(detail[:0], hold.PaymentName.String())
	next := progress.getNext(0, false)
	l.setProgress(&expiry, &next)
	return l.appendPosting(&expiry)
}
