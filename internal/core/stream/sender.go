package stream

import (
	"slices"
	"time"
)

// Limits configures a Sender.
type Limits struct {
	// BatchSize and WindowSize bound the bytes in one batch, and in flight.
	BatchSize, WindowSize int
	// ResendTimeout is how long batches may stay in flight without any acknowledged progress before the sender probes.
	ResendTimeout time.Duration
	// AreInseparable, if set, reports whether two consecutive records must share a batch, which may then exceed its size.
	AreInseparable func(first, second []byte) bool
}

// probeSize bounds the records that a timeout repeats.
const probeSize = 256

// Sender decides which records to send to one receiver: a window of batches, resent from the receiver's cursor.
// Its state is volatile; a new leader starts from a cursor that the receiver is known to have committed.
//
// Silence is no evidence of loss, since batches may only be queued on a slow link. A timeout therefore sends two small
// probes: the first unacknowledged records, and an empty batch after the last one sent. Only a receiver that has lost
// something finds a gap before a batch, and only that starts a new pass over the window.
type Sender struct {
	acknowledged uint64
	next         uint64
	progressTime time.Duration
	rewindCount  uint32
	// isProbing means that the second probe is due.
	isProbing bool
}

// NewSender returns a Sender for a receiver that has committed everything before offset.
func NewSender(offset uint64) Sender { return Sender{acknowledged: offset, next: offset} }

// GetAcknowledged returns the offset before which the receiver has committed everything.
func (s *Sender) GetAcknowledged() uint64 { return s.acknowledged }

// HasSentAll reports whether every record of source is acknowledged or in flight.
func (s *Sender) HasSentAll(source Source) bool { return s.next >= source.GetEnd().Offset }

// Acknowledge records the receiver's committed cursor. A cursor past the end of source cannot be verified, and is
// ignored. It returns ErrFork if the cursor does not belong to source.
func (s *Sender) Acknowledge(source Source, cursor Cursor, now time.Duration) error {
	if cursor.Offset <= s.acknowledged || cursor.Offset > source.GetEnd().Offset {
		return nil
	}
	expected, err := ReadCursor(source, cursor.Offset)
	if err != nil {
		return err
	}
	if expected != cursor {
		return ErrFork
	}
	s.acknowledged, s.next, s.progressTime = cursor.Offset, max(s.next, cursor.Offset), now
	return nil
}

// CountBytesInFlight returns the size of the records that are sent and not acknowledged.
func (s *Sender) CountBytesInFlight() int { return int(s.next - s.acknowledged) }

// GetPass returns the positive number that each batch carries, and that the receiver repeats to report a gap before it.
func (s *Sender) GetPass() uint32 { return s.rewindCount + 1 }

// Rewind treats all batches in flight as lost.
func (s *Sender) Rewind() {
	s.next, s.rewindCount, s.isProbing = s.acknowledged, s.rewindCount+1, false
}

// ReportGap rewinds, unless the gap belongs to an earlier pass.
func (s *Sender) ReportGap(pass uint32) {
	if pass == s.GetPass() {
		s.Rewind()
	}
}

func (s *Sender) isTimedOut(limits Limits, now time.Duration) bool {
	return s.next > s.acknowledged && now-s.progressTime >= limits.ResendTimeout
}

// IsDue reports whether NextBatch has a batch to send.
func (s *Sender) IsDue(source Source, limits Limits, now time.Duration) bool {
	if s.isProbing || s.acknowledged >= source.GetEnd().Offset {
		return s.isProbing
	}
	return s.isTimedOut(limits, now) || (!s.HasSentAll(source) && s.CountBytesInFlight() < limits.WindowSize)
}

// NextBatch returns the next batch to send, or false if none is due.
func (s *Sender) NextBatch(source Source, limits Limits, now time.Duration) (batch Batch, isDue bool, err error) {
	switch {
	case !s.IsDue(source, limits, now):
		return Batch{}, false, nil
	case s.isProbing:
		s.isProbing = false
		batch.Start, err = ReadCursor(source, min(s.next, source.GetEnd().Offset))
	case s.isTimedOut(limits, now):
		batch, err = readBatch(source, s.acknowledged, min(probeSize, limits.BatchSize), limits)
		end := s.acknowledged + uint64(len(batch.Records))
		s.progressTime, s.isProbing, s.next = now, end < s.next, max(s.next, end)
	default:
		if batch, err = readBatch(source, s.next, limits.BatchSize, limits); s.next == s.acknowledged {
			s.progressTime = now
		}
		s.next += uint64(len(batch.Records))
	}
	return batch, err == nil, err
}

func readBatch(source Source, offset uint64, sizeLimit int, limits Limits) (batch Batch, err error) {
	if batch.Start, err = ReadCursor(source, offset); err == nil {
		batch.Records, err = ReadRecords(source, offset, sizeLimit)
	}
	if err != nil || limits.AreInseparable == nil || offset+uint64(len(batch.Records)) == source.GetEnd().Offset {
		return batch, err
	}
	var last []byte
	for records, size := batch.Records, 0; len(records) > 0; records = records[size:] {
		last, size = SplitRecord(records)
	}
	for end := offset + uint64(len(batch.Records)); end < source.GetEnd().Offset; {
		record, err := ReadRecords(source, end, min(probeSize, sizeLimit))
		next, size := SplitRecord(record)
		if err != nil || !limits.AreInseparable(last, next) {
			return batch, err
		}
		batch.Records, end = append(slices.Clip(batch.Records), record[:size]...), end+uint64(size)
	}
	return batch, nil
}
