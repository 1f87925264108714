package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// comparisonInterval is the time between two fingerprints, in the timestamps of the region's cuts.
	comparisonInterval = time.Second
	// maxFingerprints bounds how far apart two replicas may be and still compare.
	maxFingerprints = 32
	maxMismatches   = 64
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
}

type nodeFingerprint struct {
	*wire.Fingerprint
	node config.NodeID
}

type mismatch struct {
	node   config.NodeID
	window uint32
}

func (s *shardReplica) getComparisonRound() uint64 {
	return s.GetCut().Vector[s.host.region] / uint64(comparisonInterval)
}

// publishFingerprint must be called right after the entry that began a round.
func (s *shardReplica) publishFingerprint() {
	status := s.group.GetStatus()
	fingerprint := &wire.Fingerprint{Shard: uint32(s.shard), AppliedIndex: status.AppliedIndex, SnapshotIndex: status.SnapshotIndex}
	s.comparison.agreedIndex = cmp.Or(s.comparison.agreedIndex, status.AppliedIndex)
	fingerprint.Window, fingerprint.Hash = s.ComputeFingerprint(s.getComparisonRound())
	s.compareFingerprint(nodeFingerprint{fingerprint, s.host.Node})
	for _, node := range s.group.Placement {
		if node != s.host.Node {
			envelope := s.host.getEnvelope(node, false)
			envelope.Fingerprints = append(envelope.Fingerprints, fingerprint)
		}
	}
}

func (h *Host) receiveFingerprints(from config.NodeID, fingerprints []*wire.Fingerprint) {
	for _, fingerprint := range fingerprints {
		if int(fingerprint.Shard) < len(h.shards) && h.shards[fingerprint.Shard] != nil {
			h.shards[fingerprint.Shard].compareFingerprint(nodeFingerprint{fingerprint, from})
		}
	}
}

// compareFingerprint compares added with the earlier fingerprints of its index, where one of the two is this replica's.
func (s *shardReplica) compareFingerprint(added nodeFingerprint) {
	c, self := &s.comparison, s.host.Node
	for _, earlier := range c.fingerprints {
		own, other := earlier, added
		if added.node == self {
			own, other = added, earlier
		}
		if own.node != self || other.node == self || own.AppliedIndex != other.AppliedIndex {
			continue
		}
		s.host.counters["replica_comparisons"]++
		compared := mismatch{other.node, own.Window}
		c.mismatches = slices.DeleteFunc(c.mismatches, func(known mismatch) bool { return known == compared })
		if own.Hash != other.Hash && len(c.mismatches) < maxMismatches {
			c.mismatches = append(c.mismatches, compared)
			s.host.counters["replica_differences"]++
		}
		if len(c.mismatches) == 0 {
			c.agreedIndex = max(c.agreedIndex, own.AppliedIndex)
		}
	}
	if len(c.fingerprints) == maxFingerprints {
		c.fingerprints = slices.Delete(c.fingerprints, 0, 1)
	}
	c.fingerprints = append(c.fingerprints, added)
	placement, _ := s.host.getTargetPlacement(s.shard)
	c.isOutvoted = c.isOutvoted || c.isOutvotedAt(added.AppliedIndex, self, placement)

	c.mismatches = slices.DeleteFunc(c.mismatches, func(known mismatch) bool { return !slices.Contains(placement, known.node) })
	for _, known := range c.mismatches {
		s.host.raiseAlarm(fmt.Sprintf("shard %d: this replica differs from the one on node %s", s.shard,
			s.host.Cluster.GetNode(known.node).Name))
	}
}

// isOutvotedAt reports whether two other nodes of placement agree on a fingerprint at index that differs from that of self.
//
// A replica that has installed a snapshot since agreedIndex has no vote: it may be a copy of the replica that diverged.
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

func (h *Host) countMismatches() (count uint64) {
	for _, shard := range h.shards {
		if shard != nil {
			count += uint64(len(shard.comparison.mismatches))
		}
	}
	return count
}
