package shard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// comparisonInterval is the time between two fingerprints, in the timestamps of the region's cuts.
	comparisonInterval = time.Second
	// maxFingerprints bounds how far apart two replicas may be and still compare.
	maxFingerprints = 32
	maxMismatches   = 64
	// keyCheckInterval is the time between two steps of lookup.Index.VerifyKeys.
	keyCheckInterval = 250 * time.Millisecond
)

// comparison detects replicas of a shard that differ although they have applied the same entries.
//
// The entry whose cut crosses a multiple of comparisonInterval is the same on every replica, so no message is needed to
// agree on it. Each replica takes a fingerprint right after that entry and sends it to the others. A replica that
// both others outvote is rebuilt. Any other mismatch is reported until the same window of accounts matches again.
type comparison struct {
	// fingerprints holds this replica's and the others', oldest first.
	fingerprints []nodeFingerprint
	mismatches   []mismatch
	// agreedIndex is the last applied index before any known mismatch.
	agreedIndex uint64
	isOutvoted  bool
	// matchedWindows is nil unless this replica is an unverified copy. It then has the windows that each other replica has matched.
	matchedWindows map[config.NodeID]map[uint32]bool
	// differingIndexes has, for each node whose last fingerprint differed, the applied index since which they do. confirmedIndex is the
	// last at which a replica that is no unverified copy has matched.
	differingIndexes map[config.NodeID]uint64
	confirmedIndex   uint64
	// keyCheckTime is when the index of payment IDs is verified next.
	keyCheckTime time.Duration
}

type nodeFingerprint struct {
	*wire.Fingerprint
	node config.NodeID
}

type mismatch struct {
	node   config.NodeID
	window uint32
}

func (s *Replica) getComparisonRound() uint64 {
	return s.History.GetCut().Vector[s.turn.Region] / uint64(comparisonInterval)
}

// publishFingerprint must be called right after the entry that began a round.
func (s *Replica) publishFingerprint() {
	status := s.group.GetStatus()
	fingerprint := &wire.Fingerprint{Shard: uint32(s.shard), AppliedIndex: status.AppliedIndex, SnapshotIndex: status.SnapshotIndex}
	if s.comparison.matchedWindows != nil {
		fingerprint.SnapshotIndex = math.MaxUint64
	}
	s.comparison.agreedIndex = cmp.Or(s.comparison.agreedIndex, status.AppliedIndex)
	fingerprint.Window, fingerprint.Hash = s.ComputeFingerprint(s.getComparisonRound())
	s.compareFingerprint(nodeFingerprint{fingerprint, s.turn.Node})
	for _, node := range s.group.Placement {
		if node != s.turn.Node {
			envelope := s.services.Outbox.GetEnvelope(node, false)
			envelope.Fingerprints = append(envelope.Fingerprints, fingerprint)
		}
	}
}

// compareFingerprint compares added with the earlier fingerprints of its index, where one of the two is this replica's.
func (s *Replica) compareFingerprint(added nodeFingerprint) {
	c, self := &s.comparison, s.turn.Node
	for _, earlier := range c.fingerprints {
		own, other := earlier, added
		if added.node == self {
			own, other = added, earlier
		}
		if own.node != self || other.node == self || own.AppliedIndex != other.AppliedIndex {
			continue
		}
		s.turn.Counters["replica_comparisons"]++
		compared := mismatch{other.node, own.Window}
		c.mismatches = slices.DeleteFunc(c.mismatches, func(known mismatch) bool { return known == compared })
		if own.Hash != other.Hash && len(c.mismatches) < maxMismatches {
			c.mismatches = append(c.mismatches, compared)
			s.turn.Counters["replica_differences"]++
		}
		c.recordVerdict(other, own.Hash == other.Hash)
		if own.Hash == other.Hash && own.SnapshotIndex == math.MaxUint64 {
			s.recordMatch(compared)
		}
		if len(c.mismatches) == 0 {
			c.agreedIndex = max(c.agreedIndex, own.AppliedIndex)
		}
	}
	if len(c.fingerprints) == maxFingerprints {
		c.fingerprints = slices.Delete(c.fingerprints, 0, 1)
	}
	c.fingerprints = append(c.fingerprints, added)
	placement := s.turn.Placement[s.turn.Region][s.shard][:config.ReplicaCount]
	c.isOutvoted = c.isOutvoted || c.isOutvotedAt(added.AppliedIndex, self, placement)

	c.mismatches = slices.DeleteFunc(c.mismatches, func(known mismatch) bool { return !slices.Contains(placement, known.node) })
	for _, known := range c.mismatches {
		s.turn.RaiseAlarm(fmt.Sprintf("shard %d: this replica differs from the one on node %s", s.shard,
			s.turn.Cluster.GetNode(known.node).Name))
	}
}

func (c *comparison) recordVerdict(other nodeFingerprint, isMatch bool) {
	switch {
	case isMatch:
		if delete(c.differingIndexes, other.node); other.SnapshotIndex != math.MaxUint64 {
			c.confirmedIndex = max(c.confirmedIndex, other.AppliedIndex)
		}
	case c.differingIndexes[other.node] == 0:
		c.differingIndexes[other.node] = other.AppliedIndex
	}
}

// isDisputed reports whether another replica differs from this one, and no third has confirmed this one since. Either may be wrong.
func (s *Replica) isDisputed() bool {
	c := &s.comparison
	return len(c.differingIndexes) > 0 && slices.ContainsFunc(s.group.Placement, func(node config.NodeID) bool { return c.differingIndexes[node] > c.confirmedIndex })
}

// verifyKeys compares a part of the index of payment IDs with the history, and a part of the schedule of holds with its checksum. A difference
// suspends the replica, which rebuilds its index or its image.
func (s *Replica) verifyKeys() {
	if c := &s.comparison; s.turn.Now >= c.keyCheckTime && s.turn.Err == nil && s.Files.IsCurrent() {
		c.keyCheckTime = s.turn.Now + keyCheckInterval
		s.turn.RecordFailure(s.Index.VerifyKeys(postings.MixHash(uint64(s.turn.Now), s.GetClock())))
		s.turn.RecordFailure(s.Files.VerifyHolds())
	}
}

// MarkUnverifiedCopy takes this replica's vote until it has matched both others. It may be a copy of one that has diverged, and the
// two would outvote the only good replica.
func (s *Replica) MarkUnverifiedCopy() {
	c := &s.comparison
	c.matchedWindows = map[config.NodeID]map[uint32]bool{}
	c.fingerprints = slices.DeleteFunc(c.fingerprints, func(known nodeFingerprint) bool { return known.node == s.turn.Node })
	s.reportUnverifiedCopy(true)
}

func (s *Replica) reportUnverifiedCopy(isUnverified bool) {
	if s.services.StoreUnverifiedCopy != nil {
		s.services.StoreUnverifiedCopy(s.shard, isUnverified)
	}
}

// recordMatch needs one window, since each covers the history from which a copy derives its accounts. With deleted history, the
// accounts may come from the sender's image, and it needs all.
func (s *Replica) recordMatch(matched mismatch) {
	c, windowCount := &s.comparison, 1
	if c.matchedWindows == nil {
		return
	}
	if s.History.Archive.DeletedCount > 0 {
		windowCount = s.CountFingerprintWindows()
	}
	if c.matchedWindows[matched.node] == nil {
		c.matchedWindows[matched.node] = map[uint32]bool{}
	}
	c.matchedWindows[matched.node][matched.window] = true
	if !slices.ContainsFunc(s.group.Placement, func(node config.NodeID) bool { return node != s.turn.Node && len(c.matchedWindows[node]) < windowCount }) {
		c.matchedWindows = nil
		s.reportUnverifiedCopy(false)
	}
}

// isOutvotedAt reports whether two other nodes of placement agree on a fingerprint at index that differs from that of self.
//
// A replica that has installed a snapshot since agreedIndex, or is an unverified copy, has no vote: it may be a copy of the replica that diverged.
func (c *comparison) isOutvotedAt(index uint64, self config.NodeID, placement []config.NodeID) bool {
	hashes := map[config.NodeID]uint64{}
	for _, known := range c.fingerprints {
		hasVote := known.SnapshotIndex <= c.agreedIndex && slices.Contains(placement, known.node)
		if known.AppliedIndex == index && (hasVote || known.node == self) {
			hashes[known.node] = known.Hash
		}
	}
	ownHash, hasOwnHash := hashes[self]
	voteCounts := map[uint64]int{}
	for _, hash := range hashes {
		if voteCounts[hash]++; hasOwnHash && hash != ownHash && voteCounts[hash] > config.ReplicaCount/2 {
			return true
		}
	}
	return false
}

// ReceiveFingerprint compares another replica's fingerprint with this one's.
func (s *Replica) ReceiveFingerprint(from config.NodeID, fingerprint *wire.Fingerprint) {
	s.compareFingerprint(nodeFingerprint{fingerprint, from})
}

// CountMismatches returns the number of known differences from other replicas.
func (s *Replica) CountMismatches() int { return len(s.comparison.mismatches) }

// IsOutvoted reports whether the other replicas agree on a state that differs from this one's.
func (s *Replica) IsOutvoted() bool { return s.comparison.isOutvoted }
