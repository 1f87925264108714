package cut

import "woodhaven.example/escrowdb/internal/wire"

// GetShardCount returns the region's shard count after the last split in the log, or 0.
func (l *Log) GetShardCount() int { return int(l.state.ShardCount) }

// GetPausedShardCount returns that of the newest cut. It stays set after a split, until the first cut of the doubled shards.
func (l *Log) GetPausedShardCount() int {
	if len(l.state.Cuts) == 0 {
		return 0
	}
	return int(l.state.Cuts[len(l.state.Cuts)-1].PausedShardCount)
}

// applySplit doubles the shards, unless a later cut has resumed them, or a later membership may have removed their children.
func (l *Log) applySplit(decision *wire.SplitDecision) {
	if count := l.GetPausedShardCount(); count > 0 && decision.CutNumber == l.GetLatest().Number && decision.MembershipVersion == l.state.Membership.GetVersion() {
		l.state.ShardCount = uint32(2 * count)
	}
}
