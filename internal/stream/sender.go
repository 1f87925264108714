package stream

import "time"

// Limits configures a Sender.
type Limits struct {
	// BatchSize and WindowSize bound the bytes in one batch, and in flight.
	BatchSize, WindowSize int
	// ResendTimeout is how long batches may stay in flight without any acknowledged progress.
	ResendTimeout time.Duration
}

// Sender decides which records to send to one receiver: a window of batches, resent from the receiver's cursor.
// Its state is volatile; a new leader starts from a cursor that the receiver is known to have committed.
type Sender struct {
	acknowledged uint64
	next         uint64
	progressTime time.Duration
	rewindTime   time.Duration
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

// Rewind treats all batches in flight as lost.
func (s *Sender) Rewind(now time.Duration) { s.next, s.rewindTime = s.acknowledged, now }

// ReportGap rewinds, unless the gap may predate the last rewind.
func (s *Sender) ReportGap(limits Limits, now time.Duration) {
	if now-s.rewindTime >= limits.ResendTimeout/3 {
		s.Rewind(now)
	}
}

// NextBatch returns the next batch to send. It has no records if nothing is due.
func (s *Sender) NextBatch(source Source, limits Limits, now time.Duration) (Batch, error) {
	if s.next > s.acknowledged && now-s.progressTime >= limits.ResendTimeout {
		s.Rewind(now)
	}
	if s.next >= source.GetEnd().Offset || s.next-s.acknowledged >= uint64(limits.WindowSize) {
		return Batch{}, nil
	}
	start, err := ReadCursor(source, s.next)
	if err != nil {
		return Batch{}, err
	}
	records, err := ReadRecords(source, s.next, limits.BatchSize)
	if err != nil {
		return Batch{}, err
	}
	if s.next == s.acknowledged {
		s.progressTime = now
	}
	s.next += uint64(len(records))
	return Batch{start, records}, nil
}
