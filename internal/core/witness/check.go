package witness

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// gracePeriod is how long a starting node waits for silent witnesses, which may know more than the others.
	gracePeriod = time.Second
	// maxStarts bounds the stored history of starts.
	maxStarts = 64
	// An incarnation is a generation, which orders a node's disks, and random bits, so that none is ever reused.
	incarnationRandomBits = 32
	// openSequence is the end of a start until the next opening of the disk has fixed it.
	openSequence = 1<<64 - 1
)

// Check is a starting node's comparison of its disk with its witnesses' records.
type Check struct {
	// RetainedStarts is that of the disk's NodeRecord.
	RetainedStarts []*wire.DiskPosition

	self      config.NodeID
	witnesses []config.NodeID
	// groups is the placement of each group that the node hosts.
	groups [][]config.NodeID
	random *rand.Rand

	// starts says where each earlier start of this disk ended. An empty disk has none until it picks an incarnation.
	starts []*wire.DiskPosition
	// diskEnd is the last of starts when the check began.
	diskEnd *wire.DiskPosition
	// isNewDisk means that the disk was empty at this start.
	isNewDisk bool
	// highestIncarnation is the highest that any witness has reported.
	highestIncarnation uint64

	nonce     uint64
	startTime time.Duration
	// vouches has an entry for each witness that has answered: true if its record matches the disk.
	vouches map[config.NodeID]bool
	// provisional has the witnesses whose own disk was unproven at their last answer.
	provisional     map[config.NodeID]bool
	hasRemoteAnswer bool
	isStarted       bool
}

// NewCheck starts the check of a disk with the given history of starts, whose log ends at sequence. It fixes the end of the last start
// in starts. The caller must store them in the log's next frame, or a later check would count the frames of this wait for that start.
func NewCheck(self config.NodeID, witnesses []config.NodeID, groups [][]config.NodeID, starts []*wire.DiskPosition,
	sequence uint64, random *rand.Rand, now time.Duration,
) *Check {
	var diskEnd *wire.DiskPosition
	if len(starts) > 0 {
		if diskEnd = starts[len(starts)-1]; diskEnd.Sequence == openSequence {
			diskEnd.Sequence = sequence
		}
	}
	return &Check{
		self: self, witnesses: witnesses, groups: groups, random: random, starts: starts, diskEnd: diskEnd, isNewDisk: len(starts) == 0,
		nonce: random.Uint64(), startTime: now, vouches: map[config.NodeID]bool{}, provisional: map[config.NodeID]bool{},
	}
}

// SetWitnesses follows a change of the configuration. Former witnesses keep their records, so their answers still count.
func (c *Check) SetWitnesses(witnesses []config.NodeID, groups [][]config.NodeID) {
	c.witnesses, c.groups = witnesses, groups
}

// NewQuery returns the question to a witness.
func (c *Check) NewQuery() *wire.WitnessQuery {
	query := &wire.WitnessQuery{Nonce: c.nonce}
	if c.isNewDisk && len(c.starts) > 0 {
		query.NewIncarnation = c.starts[0].Incarnation
	}
	return query
}

// VisitQueries calls send with a query for each witness that has not answered, or whose vouch is still provisional.
func (c *Check) VisitQueries(send func(witness config.NodeID, query *wire.WitnessQuery)) {
	query := c.NewQuery()
	for _, witness := range c.witnesses {
		if hasVouched, answered := c.vouches[witness]; !answered || hasVouched && c.provisional[witness] && !c.isStarted {
			send(witness, query)
		}
	}
}

// ReceiveAnswer returns an error if the answer proves the disk stale. That may happen after the node was vouched for.
func (c *Check) ReceiveAnswer(witness config.NodeID, answer *wire.WitnessAnswer) error {
	if answer.Nonce != c.nonce {
		return nil
	}
	record := answer.Record
	c.provisional[witness] = answer.IsProvisional
	c.hasRemoteAnswer = c.hasRemoteAnswer || witness.Region() != c.self.Region()
	c.highestIncarnation = max(c.highestIncarnation, record.GetIncarnation())
	var err error
	c.vouches[witness], err = c.CompareRecord(record)
	return err
}

// CompareRecord reports whether a witness's record is a position of this disk, and returns an error if it proves the disk stale.
func (c *Check) CompareRecord(record *wire.DiskPosition) (isMatch bool, err error) {
	if len(c.starts) == 0 || record.GetIncarnation() < c.starts[0].Incarnation {
		return false, nil
	}
	if record.Incarnation == c.starts[0].Incarnation {
		isRetained := slices.ContainsFunc(c.RetainedStarts, func(start *wire.DiskPosition) bool { return start.StartNumber == record.StartNumber })
		if record.StartNumber < c.starts[0].StartNumber && !isRetained {
			return false, nil
		}
		for _, start := range slices.Concat(c.RetainedStarts, c.starts) {
			if start.StartNumber == record.StartNumber && start.StartId == record.StartId && start.Sequence >= record.Sequence {
				return true, nil
			}
		}
	}
	return false, fmt.Errorf("a witness has seen this node at {%v}, but its disk ends at {%v}", record, c.starts[len(c.starts)-1])
}

// IsAwaitingAnswer reports whether node is a witness that has not answered. It must not be told the disk's position,
// which would overwrite a record that may yet prove the disk stale.
func (c *Check) IsAwaitingAnswer(node config.NodeID) bool {
	_, answered := c.vouches[node]
	return !answered && slices.Contains(c.witnesses, node)
}

// HasRemoteAnswer reports whether a witness in another region has answered.
func (c *Check) HasRemoteAnswer() bool { return c.hasRemoteAnswer }

// GetDiskEnd returns the position at which the disk ended when this check began, or nil if it was empty.
func (c *Check) GetDiskEnd() *wire.DiskPosition { return c.diskEnd }

// GetHighestIncarnation returns the highest incarnation that any witness has reported.
func (c *Check) GetHighestIncarnation() uint64 { return c.highestIncarnation }

// isInGracePeriod counts remote witnesses too: those in the region may have been rolled back together with this node.
func (c *Check) isInGracePeriod(now time.Duration) bool {
	return now-c.startTime < gracePeriod && slices.ContainsFunc(c.witnesses, c.IsAwaitingAnswer)
}

// IsVouched reports whether the node may take part in Raft.
func (c *Check) IsVouched(now time.Duration) bool {
	if c.isInGracePeriod(now) {
		return false
	}
	if len(c.starts) == 0 {
		if len(c.vouches) > 0 {
			c.pickIncarnation(now)
		}
		return false
	}
	final := maps.Clone(c.vouches)
	maps.DeleteFunc(final, func(witness config.NodeID, _ bool) bool { return c.provisional[witness] })
	return c.hasEnoughVouches(final)
}

// CanVouch reports whether this node's records may vouch for others. Unlike IsVouched it counts provisional vouches, so that
// nodes which start together do not wait for each other. A disk that was empty has no records that a rollback could have outdated.
func (c *Check) CanVouch(now time.Duration) bool {
	return c.isStarted || c.isNewDisk || !c.isInGracePeriod(now) && c.hasEnoughVouches(c.vouches)
}

func (c *Check) hasEnoughVouches(vouches map[config.NodeID]bool) bool {
	for _, placement := range c.groups {
		if !isVouchedForGroup(placement, vouches) {
			return false
		}
	}
	// A node without replicas may receive some later, or may have lost them in a rollback.
	return slices.Contains(slices.Collect(maps.Values(vouches)), true)
}

// pickIncarnation starts the second round for an empty disk, in which the witnesses record its incarnation. Without
// those records, no witness could vouch for it after a crash.
func (c *Check) pickIncarnation(now time.Duration) {
	generation := c.highestIncarnation>>incarnationRandomBits + 1
	c.starts = []*wire.DiskPosition{{Incarnation: generation<<incarnationRandomBits | uint64(c.random.Uint32())}}
	c.nonce, c.startTime = c.random.Uint64(), now
	clear(c.vouches)
}

// isVouchedForGroup requires matching records from the group's peers, or from one witness outside the group. One peer is not
// enough, since the node may have formed a majority with the other. During a move, placement has more peers, and one may be
// missing: the others either intersect every majority that includes this node, or include a node that is not a voter.
func isVouchedForGroup(placement []config.NodeID, vouches map[config.NodeID]bool) bool {
	peerCount := 0
	for witness, hasVouched := range vouches {
		if hasVouched {
			if !slices.Contains(placement, witness) {
				return true
			}
			peerCount++
		}
	}
	return peerCount >= max(config.ReplicaCount-1, len(placement)-2)
}

// HasIncarnation reports whether the disk has an identity, which BeginStart needs.
func (c *Check) HasIncarnation() bool { return len(c.starts) > 0 }

// BeginStart adds this start to the history, and returns the history to store. The last position may be announced
// once that is durable.
func (c *Check) BeginStart() []*wire.DiskPosition {
	previous := c.starts[len(c.starts)-1]
	current := &wire.DiskPosition{
		Incarnation: previous.Incarnation, StartNumber: previous.StartNumber + 1, StartId: c.random.Uint64(),
		Sequence: openSequence,
	}
	c.starts, c.isStarted = append(c.starts[max(0, len(c.starts)-maxStarts+1):], current), true
	return c.starts
}
