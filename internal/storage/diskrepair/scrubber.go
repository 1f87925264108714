// Package diskrepair finds damaged blocks in the background, and replaces those of history logs with a peer's copy. It is
// deterministic, and runs on the node's event loop.
package diskrepair

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/storage"
)

const (
	// chunkSize bounds one read of the scrub, and one reply of a peer.
	chunkSize = 256 << 10
	// minPassSteps is the least duration of a pass in steps, so that a small disk is mostly idle.
	minPassSteps = 600
	// fileCheckInterval is how often all files are checked for deletion, replacement and truncation. A pass can take days.
	fileCheckInterval = time.Second
)

// ScrubberOptions configures a Scrubber.
type ScrubberOptions struct {
	FS        storage.FS
	Scheduler storage.Scheduler
	Random    *rand.Rand
	Counters  map[string]uint64
	// StepInterval is the least time between two reads.
	StepInterval time.Duration
	// ListRanges returns, in a new slice, everything that is in use on the disk.
	ListRanges func() []storage.FileRange
	OnDamage   func(damage *storage.DamageError)
}

// Scrubber verifies the disk in passes, by file name and offset, with one read in flight.
//
// It starts at a random byte, so a node that restarts more often than a pass takes still covers all of them.
type Scrubber struct {
	options  ScrubberOptions
	verifier storage.RangeVerifier
	// name and offset are the position up to which this pass has come.
	name   string
	offset int64

	isStarted, isReading, isChecking bool
	stepTime, checkTime              time.Duration
	// nextPassTime is the earliest start of the next pass, or 0 during the partial pass from the random byte.
	nextPassTime time.Duration
}

// NewScrubber returns a Scrubber that has read nothing.
func NewScrubber(options ScrubberOptions) *Scrubber { return &Scrubber{options: options} }

// IsDue reports whether HandleTick has work.
func (s *Scrubber) IsDue(now time.Duration) bool { return s.isCheckDue(now) || s.isReadDue(now) }

func (s *Scrubber) isCheckDue(now time.Duration) bool { return !s.isChecking && now >= s.checkTime }

func (s *Scrubber) isReadDue(now time.Duration) bool { return !s.isReading && now >= s.stepTime }

// HandleTick starts the next check of all files and the next read, if they are due.
func (s *Scrubber) HandleTick(now time.Duration) {
	if s.isCheckDue(now) {
		s.isChecking, s.checkTime = true, now+fileCheckInterval
		files := slices.CompactFunc(s.options.ListRanges(), func(a, b storage.FileRange) bool { return a.Name == b.Name })
		s.verifyRanges(files, storage.FileRange.CheckFile, func() { s.isChecking = false })
	}
	if !s.isReadDue(now) {
		return
	}
	s.stepTime = now + s.options.StepInterval
	ranges := slices.DeleteFunc(s.options.ListRanges(), func(r storage.FileRange) bool { return r.Start == r.End })
	slices.SortFunc(ranges, func(a, b storage.FileRange) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Start, b.Start))
	})
	if !s.isStarted {
		s.isStarted = true
		s.seekToRandomByte(ranges)
	}
	index := slices.IndexFunc(ranges, func(r storage.FileRange) bool { return r.Name > s.name || r.Name == s.name && r.End > s.offset })
	if index < 0 {
		s.finishPass()
		return
	}
	next := ranges[index]
	if next.Name != s.name {
		s.offset = 0
	}
	chunk := next.GetChunk(max(s.offset, next.Start), chunkSize)
	s.name, s.offset = chunk.Name, chunk.End
	s.isReading = true
	s.verifyRanges([]storage.FileRange{chunk}, func(r storage.FileRange, fs storage.FS) error { return s.verifier.VerifyRange(fs, r) }, func() {
		s.isReading = false
		s.options.Counters["scrubbed_bytes"] += uint64(chunk.End - chunk.Start)
	})
}

func (s *Scrubber) seekToRandomByte(ranges []storage.FileRange) {
	var totalSize int64
	for _, r := range ranges {
		totalSize += r.End - r.Start
		if drawn := s.options.Random.Int64N(totalSize); drawn < r.End-r.Start {
			s.name, s.offset = r.Name, r.Start+drawn
		}
	}
}

func (s *Scrubber) finishPass() {
	if s.nextPassTime != 0 {
		s.options.Counters["scrub_passes"]++
	}
	s.name, s.stepTime = "", max(s.stepTime, s.nextPassTime)
	s.nextPassTime = s.stepTime + minPassSteps*s.options.StepInterval
}

// verifyRanges calls verify with each range on LaneBulk. It then calls done, and reports the damage.
func (s *Scrubber) verifyRanges(ranges []storage.FileRange, verify func(storage.FileRange, storage.FS) error, done func()) {
	damages := make([]*storage.DamageError, len(ranges))
	s.options.Scheduler.Schedule(storage.LaneBulk, func() error {
		for index, r := range ranges {
			err := verify(r, s.options.FS)
			if damages[index] = storage.FindDamage(err); err != nil && damages[index] == nil {
				return err
			}
		}
		return nil
	}, func() {
		done()
		for index, damage := range damages {
			confirmsDamage := func(r storage.FileRange) bool { return r.ConfirmsDamage(ranges[index], damage) }
			if damage != nil && slices.ContainsFunc(s.options.ListRanges(), confirmsDamage) {
				s.options.OnDamage(damage)
			}
		}
	})
}
