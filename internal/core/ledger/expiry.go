package ledger

import (
	"cmp"
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/walltime"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// AppendTime appends the commands that set the shard's clocks. Their size does not depend on reading.
func AppendTime(entry []byte, reading walltime.Reading) []byte {
	command, value := uint8(commandElapsedTime), uint64(reading.Elapsed)
	if reading.Agreed != 0 {
		command, value = commandAgreedTime, reading.Agreed
	} else if reading.MayLag {
		command = commandLaggingTime
	}
	return binary.LittleEndian.AppendUint64(append(AppendClock(entry, reading.Timestamp), command), value)
}

// PredictExpiryTime returns the time by which an entry with reading would expire holds.
func (l *Ledger) PredictExpiryTime(reading walltime.Reading) cut.Timestamp {
	return cmp.Or(reading.Agreed, l.GetExpiryTime()+uint64(reading.Elapsed))
}

// AppendDueExpiries appends the commands to expire the holds of this region that are due at the expiry time now, at most limit of them,
// and returns their number. Applying one has no result, and no effect if the hold has been closed or extended meanwhile. It can fail only
// below version.V6, where horizon is that of CollectEvidence. After an archive.Miss, the result has the expiries of the other holds.
func (l *Ledger) AppendDueExpiries(entry []byte, now cut.Timestamp, limit, horizon int) (_ []byte, count int, err error) {
	if l.version < version.V6 {
		return l.appendExpiriesOfV5(entry, now, limit, horizon)
	}
	var due []postings.OpenHold
	l.Holds.VisitDueHolds(now, l.clock, limit, func(hold postings.OpenHold) bool {
		due = append(due, hold)
		return true
	})
	if len(due) > 0 {
		entry = AppendExpireHolds(entry, due)
	}
	return entry, len(due), nil
}

// AppendExpireHolds appends the command that expires those of due that are still open and due. It needs version.V6.
func AppendExpireHolds(entry []byte, due []postings.OpenHold) []byte {
	entry = binary.AppendUvarint(append(entry, commandExpireHolds), uint64(len(due)))
	var previous postings.OpenHold
	for _, hold := range due {
		entry = binary.AppendVarint(binary.AppendVarint(entry, int64(hold.Deadline-previous.Deadline)), int64(hold.Offset-previous.Offset))
		previous = hold
	}
	return entry
}

// GetExpiryTime returns the time by which the last entry has expired holds.
func (l *Ledger) GetExpiryTime() cut.Timestamp { return l.Holds.Clock.GetTime(l.clock) }

// GetOverdueDeadline is holds.Schedule.GetOverdueDeadline at GetExpiryTime. It returns 0 below version.V6, where no expiry is paced.
func (l *Ledger) GetOverdueDeadline() cut.Timestamp {
	if l.version < version.V6 {
		return 0
	}
	return l.Holds.GetOverdueDeadline(l.GetExpiryTime())
}

// applyExpireHolds reads nothing but memory.
func (l *Ledger) applyExpireHolds(reader *codec.Reader) error {
	var hold postings.OpenHold
	for count := reader.ReadUvarint(math.MaxUint32); count > 0; count-- {
		hold.Deadline += uint64(reader.ReadVarint())
		if hold.Offset += uint64(reader.ReadVarint()); reader.Err() != nil {
			break
		}
		state, isOpen := l.Holds.OpenHolds.FindState(hold)
		if !isOpen || !l.isHoldDue(hold) {
			continue
		}
		expiry, progress := state.DecodeExpiry(hold) // Posting it frees the state, but reuses no slot.
		if l.Accounts.IsForeign(expiry.Account) {
			l.Holds.OpenHolds.Delete(hold) // It returns with an older image, and is then deleted again.
			continue
		}
		l.clock++
		expiry.Timestamp = l.clock
		l.setProgress(&expiry, &progress)
		if err := l.AppendPosting(&expiry); err != nil {
			return err
		}
	}
	return reader.Err()
}

func (l *Ledger) isHoldDue(hold postings.OpenHold) bool {
	return l.GetExpiryTime() >= l.Holds.Clock.GetDeadline(hold)
}

// maxExpiryBytes is the size from which an entry takes no further commandExpire.
const maxExpiryBytes = 64 << 10

// appendExpiriesOfV5 appends one commandExpire per hold, which every replica looks up, and the archived postings that this needs.
func (l *Ledger) appendExpiriesOfV5(entry []byte, now cut.Timestamp, limit, horizon int) (_ []byte, count int, err error) {
	l.Holds.VisitDueHolds(now, l.clock, limit, func(hold postings.OpenHold) bool {
		if len(entry) >= maxExpiryBytes {
			return false
		}
		extended, lookupErr := l.Index.AppendEvidence(entry, commandEvidence, horizon, func() error {
			_, err := l.Index.ReadOwnHold(hold.Offset)
			return err
		})
		if lookupErr == nil {
			entry, count = binary.AppendUvarint(append(extended, commandExpire), hold.Offset), count+1
		}
		err = cmp.Or(archive.IgnoreMiss(lookupErr), err, lookupErr)
		return lookupErr == nil
	})
	return entry, count, err
}

// HasDueHold reports whether AppendDueExpiries has a hold to expire.
func (l *Ledger) HasDueHold(now cut.Timestamp) (isDue bool) {
	l.Holds.VisitDueHolds(now, l.clock, 1, func(postings.OpenHold) bool {
		isDue = true
		return true
	})
	return isDue
}

// holdStatesPerStep is the number of holds that LoadHoldStates reads, in about half a millisecond.
const holdStatesPerStep = 128

// LoadHoldStates reads from the history the states of some open holds whose image, of cluster version 5 or earlier, had only their
// deadlines. The ledger must be current. It must be repeated after an archive.Miss.
func (l *Ledger) LoadHoldStates() error {
	return l.History.GetArchive().RunAttempt(&l.holdWorkingSet, func() (err error) {
		for _, open := range l.Holds.OpenHolds.ListStatelessHolds(holdStatesPerStep) {
			state, readErr := l.ReadHoldState(open)
			if err = archive.SelectError(err, readErr); readErr == nil {
				l.Holds.OpenHolds.Put(open, state)
			}
		}
		return err
	})
}

// ReadHoldState returns the state of an open hold of this region according to the history.
func (l *Ledger) ReadHoldState(open postings.OpenHold) (holds.State, error) {
	hold, err := l.Index.ReadOwnHold(open.Offset)
	return holds.AppendState(nil, hold.Account, []byte(hold.PaymentName.String()), new(hold.Last.GetProgress())), err
}
