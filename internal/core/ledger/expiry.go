package ledger

import (
	"cmp"
	"encoding/binary"

	"woodhaven.example/escrowdb/internal/core/cut"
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
	return cmp.Or(reading.Agreed, l.Holds.Clock.GetTime(l.clock)+uint64(reading.Elapsed))
}

// maxExpiryBytes is the size from which an entry takes no further expiry. Each carries the archived postings of its hold.
const maxExpiryBytes = 64 << 10

// AppendDueExpiries appends the commands to expire the holds of this region that are due at the expiry time now, at
// most limit of them and about maxExpiryBytes. Applying one has no result, and no effect if the hold has been closed meanwhile. horizon is
// that of CollectEvidence. After an archive.Miss, the result has the expiries of the other holds.
func (l *Ledger) AppendDueExpiries(entry []byte, now cut.Timestamp, limit, horizon int) (_ []byte, err error) {
	appended := map[uint64]bool{}
	appendExpiry := func(offset uint64) bool {
		if len(entry) >= maxExpiryBytes {
			return false
		}
		extended, lookupErr := l.Index.AppendEvidence(entry, commandEvidence, horizon, func() error {
			_, err := l.Index.ReadOwnHold(offset)
			return err
		})
		if lookupErr == nil {
			entry, appended[offset] = binary.AppendUvarint(append(extended, commandExpire), offset), true
		}
		err = cmp.Or(archive.IgnoreMiss(lookupErr), err, lookupErr)
		return lookupErr == nil
	}
	if l.Holds.VisitDueHolds(now, l.clock, limit, appendExpiry); err == nil {
		return entry, nil
	}
	// The holds that wait for the store must not delay the retained ones.
	l.Holds.VisitNextDueHolds(now, func(offset uint64) bool {
		hasRoom := len(appended) < limit && len(entry) < maxExpiryBytes
		if hasRoom && !appended[offset] && l.Index.RetainedHolds.FindByOffset(offset) != nil {
			appendExpiry(offset)
		}
		return hasRoom
	})
	return entry, err
}

// HasDueHold reports whether AppendDueExpiries has a hold to expire.
func (l *Ledger) HasDueHold(now cut.Timestamp) (isDue bool) {
	l.Holds.VisitDueHolds(now, l.clock, 1, func(uint64) bool {
		isDue = true
		return true
	})
	return isDue
}
