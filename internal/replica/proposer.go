package replica

import (
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/version"
	"woodhaven.example/escrowdb/internal/walltime"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxEntrySize bounds how long applying one entry blocks the event loop.
	maxEntrySize = 128 << 10
	// maxEntriesInFlight applies to full entries. A partial one waits until none is in flight, and grows meanwhile.
	maxEntriesInFlight = 4
	// maxQueuedWrites bounds the writes that a leader has accepted and not yet applied.
	maxQueuedWrites = 1 << 15
	// Above minOverloadWrites, new writes are turned away while the oldest has been queued for maxQueueDelay.
	minOverloadWrites = 1 << 10
	maxQueueDelay     = 200 * time.Millisecond
	// maxRoundInterval limits how far the spacing of messages slows the Raft rounds.
	maxRoundInterval = 5 * time.Millisecond
	// remoteBatchDelay is the least time between entries that only other regions' postings call for.
	remoteBatchDelay = 8 * time.Millisecond
)

// proposal is one Raft entry, with whoever awaits the result of each of its write and grant commands.
type proposal struct {
	entry            []byte
	writes           []*operation
	grants           []*grant
	openTime         time.Duration
	hasRemoteBatches bool
	// requiredVersion is the cluster version that the commands in entry[:checkedSize] need.
	requiredVersion version.Number
	checkedSize     int
}

// finishCommand adds the command that was appended last, if any, to requiredVersion.
func (p *proposal) finishCommand() {
	if p.checkedSize < len(p.entry) {
		p.requiredVersion, p.checkedSize = max(p.requiredVersion, ledger.GetCommandVersion(p.entry[p.checkedSize])), len(p.entry)
	}
}

// proposer packs a shard's commands into Raft entries.
type proposer struct {
	*shardLeader
	// queued are entries that are not yet proposed; only the last may have room.
	queued, inFlight []proposal
	// remoteBatches are other regions' postings. They join the next entry, or get their own at remoteTime.
	remoteBatches []remoteBatch
	remoteTime    time.Duration
	writeCount    int
	// lastEntrySize predicts the size of the next entry.
	lastEntrySize int
	// roundTime is the earliest time for the next partial entry or ReadIndex round.
	roundTime time.Duration
}

type remoteBatch struct {
	origin int
	batch  stream.Batch
}

// getOpenProposal returns the proposal to which the caller appends one command, which the cluster version must allow.
func (p *proposer) getOpenProposal() *proposal {
	if len(p.queued) == 0 || len(p.queued[len(p.queued)-1].entry) >= maxEntrySize {
		entry := ledger.AppendTime(make([]byte, 0, p.lastEntrySize+64), walltime.Reading{})
		p.queued = append(p.queued, proposal{entry: entry, openTime: p.host.now})
	}
	open := &p.queued[len(p.queued)-1]
	open.finishCommand()
	return open
}

func (p *proposer) addWrite(operation *operation, write *ledger.Write) {
	if required, current := write.Kind.GetVersion(), p.host.disk.getClusterVersion(); required > current {
		p.replyFailure(operation, wire.Code_UNAVAILABLE, "the cluster version is %d, but this write needs %d; run escrowdb cluster upgrade",
			current, required)
		return
	}
	open := p.getOpenProposal()
	open.entry, open.writes = ledger.AppendWrite(open.entry, write), append(open.writes, operation)
	p.writeCount++
}

// isOverloaded reports whether a new write would wait too long. A few writes that wait for a slow disk are no overload.
func (p *proposer) isOverloaded() bool {
	if p.writeCount < minOverloadWrites || len(p.queued) == 0 {
		return false
	}
	return p.writeCount >= maxQueuedWrites || p.host.now-p.queued[0].openTime > maxQueueDelay
}

func (p *proposer) flush() {
	for len(p.inFlight) < maxEntriesInFlight {
		if len(p.queued) == 0 && len(p.remoteBatches) > 0 && (p.group.CanStartReads() || p.host.isDue(p.remoteTime)) {
			p.getOpenProposal()
		}
		if len(p.queued) == 0 {
			if p.group.CanStartReads() && p.beginRound() {
				p.group.StartReads()
			}
			return
		}
		next := &p.queued[0]
		reading := p.replica.readClock(len(next.writes) > 0)
		if reading.Timestamp == 0 && len(next.writes) > 0 {
			return
		}
		if len(next.entry) < maxEntrySize && !p.beginRound() {
			return
		}
		// Only this leader stops. Once committed, the command would stop every replica of an older release.
		if next.finishCommand(); next.requiredVersion > p.host.disk.getClusterVersion() {
			p.host.recordFailure(fmt.Errorf("%w: shard %d has a command of version %d to propose, but the cluster version is %d",
				ledger.ErrInvariant, p.shard, next.requiredVersion, p.host.disk.getClusterVersion()))
			return
		}
		if !next.hasRemoteBatches {
			p.addRemoteBatches(next)
		}
		// The entry starts with a placeholder for the clock.
		reading.Timestamp = max(reading.Timestamp, p.host.observedClock)
		ledger.AppendTime(next.entry[:0], reading)
		if !p.group.Propose(next.entry) {
			return
		}
		p.replica.clock.ObserveProposed(reading, p.host.now)
		p.host.counters["entries_proposed"]++
		p.inFlight, p.lastEntrySize = append(p.inFlight, *next), min(len(next.entry), maxEntrySize)
		p.queued[0], p.queued = proposal{}, p.queued[1:]
	}
}

// addRemoteBatches adds other regions' postings to the next entry. Their room grows with the local commands, so a
// backlog of them delays local payments little, and an overload of local payments cannot starve them.
func (p *proposer) addRemoteBatches(next *proposal) {
	sizeLimit := maxEntrySize + 2*p.host.regionCount*len(next.entry)
	for ; len(p.remoteBatches) > 0 && len(next.entry) < sizeLimit; next.hasRemoteBatches = true {
		next.entry = ledger.AppendReplicate(next.entry, p.remoteBatches[0].origin, p.remoteBatches[0].batch)
		p.remoteBatches[0], p.remoteBatches = remoteBatch{}, p.remoteBatches[1:]
	}
	if len(p.remoteBatches) == 0 && next.hasRemoteBatches {
		p.remoteTime = p.host.now + remoteBatchDelay
	}
}

// beginRound reports whether a round of messages to the followers may start, and if so starts the wait for the next.
func (p *proposer) beginRound() bool {
	if len(p.inFlight) > 0 || !p.host.isDue(p.roundTime) {
		return false
	}
	p.roundTime = p.host.now + max(min(p.host.outbox.spacing, maxRoundInterval), p.host.Tuning.RoundInterval)
	return true
}

func (p *proposer) takeApplied() proposal {
	applied := p.inFlight[0]
	p.inFlight[0], p.inFlight = proposal{}, p.inFlight[1:]
	p.writeCount -= len(applied.writes)
	return applied
}
