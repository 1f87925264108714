package sim

import (
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// lossVariant changes the sources or the number of the restores of a regionLoss. Its checks stay the same.
type lossVariant string

const (
	// lossAtAnyRecord ends each salvaged stream at a random record, also inside a write.
	lossAtAnyRecord lossVariant = "any_record"
	// lossOfDeposedLeader leaves only the disk of a deposed leader of shard 0.
	lossOfDeposedLeader lossVariant = "deposed_leader"
	// lossWithoutAgreedTime restarts the region while the others have wrong clocks, and repairs those once it is isolated.
	lossWithoutAgreedTime lossVariant = "without_agreed_time"
	// lossWithClocksAhead restarts the isolated region with clocks by which all its holds are overdue.
	lossWithClocksAhead lossVariant = "clocks_ahead"
	// lossTwice loses the region again, before or just after its replay.
	lossTwice lossVariant = "twice"
	// lossTwiceWithOldBackup is lossTwice, and only the second restore gets the salvaged streams, which the first has discarded.
	lossTwiceWithOldBackup lossVariant = "old_backup"
	// lossDuringSplit commits a split in a random round, so that the shards are salvaged before, during and after it.
	lossDuringSplit lossVariant = "during_split"
)

// maxDroppedRecordCount covers a few writes.
const maxDroppedRecordCount = 12

func (l *regionLoss) dropLastRecords(archive *backup.Archive, shard int) {
	prefixes := []history.StreamSummary{{}}
	requireRestoreStep(archive.VisitRecords(shard, l.region, func(records []byte) error {
		for ; len(records) > 0; records = records[stream.GetRecordSize(records):] {
			next := prefixes[len(prefixes)-1]
			if _, err := next.Extend(records[:stream.GetRecordSize(records)], len(l.s.regions)); err != nil {
				return err
			}
			prefixes = append(prefixes, next)
		}
		return nil
	}))
	archive.Shards[shard].Streams[l.region] = prefixes[max(0, len(prefixes)-1-l.s.random.IntN(maxDroppedRecordCount))]
}

// runRoundWithDeposedLeader cuts the leader of shard 0 off from its followers, and salvages its disk while it still has the attempts of
// the round. Its successor decides their retries.
func (l *regionLoss) runRoundWithDeposedLeader(archive *backup.Archive) {
	s, home := l.s, l.s.regions[l.region]
	s.runFor(2 * time.Second)
	name := s.callNode(s.drawServer(l.region), &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetShardLeaders()[0]
	leader := home.nodes[slices.IndexFunc(home.nodes, func(candidate *node) bool { return candidate.name == name })]
	changeLinks := func(change int) {
		for _, id := range home.placement[0][:config.ReplicaCount] {
			if follower := home.nodes[id.Index()]; follower != leader {
				s.network.links[leader.index][follower.index].blocked += change
				s.network.links[follower.index][leader.index].blocked += change
			}
		}
	}
	changeLinks(1)
	duration, endTime := s.random.drawUniform(500*time.Millisecond), s.now+time.Second
	var disk *memfs.FS
	s.scheduleAfter(duration, func() { disk = leader.disk.Clone() })
	s.scheduleAfter(time.Second, func() { changeLinks(-1) })
	l.runRound(l.drawRound())
	s.runFor(max(0, endTime-s.now) + time.Millisecond)
	requireRestoreStep(archive.Salvage(disk, s.cluster, leader.name, s.getObjectReader(), false))
}

// restoreFromSources sets l.report.
func (l *regionLoss) restoreFromSources(salvaged, deposed *backup.Archive) {
	s, sources := l.s, []*backup.Archive{salvaged, deposed}
	var warnings []string
	var lines []*pb.AnsweredWrite
	for _, write := range slices.Concat(l.rounds...) {
		lines = append(lines, write.getAnsweredWrite())
	}
	if l.variant == lossTwiceWithOldBackup {
		l.report, warnings = s.restoreRegion(l.region, nil)
	} else {
		l.report, warnings = s.restoreWithAnswers(l.region, sources, lines)
	}
	if l.variant == lossTwice || l.variant == lossTwiceWithOldBackup {
		l.waitForEqualAudits()
		if s.waitUntilRecovered(); s.random.drawChance(0.7) {
			l.replayRecord()
		}
		for _, lost := range s.regions[l.region].nodes {
			lost.cutPower()
		}
		summarized := l.report.SummarizedPeriods
		l.report, warnings = s.restoreRegion(l.region, sources)
		l.report.SummarizedPeriods = append(l.report.SummarizedPeriods, summarized...)
	}
	s.counters["sim_restore_ignored_copies"] += uint64(len(warnings))
}

// restartWithoutAgreedTime sets the other regions' clocks back, and then restarts the region.
func (l *regionLoss) restartWithoutAgreedTime() {
	for _, target := range l.s.nodes {
		if target.id.Region() != l.region {
			target.clockOffset = -time.Hour
			l.s.clockMonitor.steppedNodes = append(l.s.clockMonitor.steppedNodes, target)
		}
	}
	for _, target := range l.s.regions[l.region].nodes {
		target.killProcess()
		l.s.scheduleAfter(time.Second, target.startProcess)
	}
	l.s.runFor(2 * time.Second)
	l.s.waitUntilRecovered()
}

func (l *regionLoss) setClockOffset(offset time.Duration) {
	for _, target := range l.s.regions[l.region].nodes {
		target.clockOffset = offset
		l.s.clockMonitor.steppedNodes = append(l.s.clockMonitor.steppedNodes, target)
	}
}
