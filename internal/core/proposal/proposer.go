// Package proposal packs a shard leader's commands into Raft entries, and paces the rounds.
package proposal

import (
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/core/walltime"
)

const (
	// maxEntrySize bounds how long applying one entry blocks the event loop.
	maxEntrySize = 128 << 10
	// maxEntriesInFlight applies to full entries. A partial one has the limit of roundSchedule, and grows while it waits.
	maxEntriesInFlight = 4
	// maxRoundInterval limits how far the spacing of messages slows the Raft rounds.
	maxRoundInterval = 5 * time.Millisecond
	// remoteBatchDelay is the least time between entries that only other regions' postings call for.
	remoteBatchDelay = 8 * time.Millisecond
)

// Log is the Raft group of a leader.
type Log interface {
	Propose(entry []byte) bool
	CanStartReads() bool
	StartReads()
}

// Proposal is one Raft entry.
type Proposal struct {
	Entry []byte
	// NetChangeSize is the part of Entry that batches of net changes take.
	NetChangeSize    int
	writeCount       int
	openTime         time.Duration
	proposeTime      time.Duration
	hasRemoteBatches bool
	// requiredVersion is the cluster version that the commands in entry[:checkedSize] need.
	requiredVersion version.Number
	checkedSize     int
}

// finishCommand adds the command that was appended last, if any, to requiredVersion. It decodes nothing at version.Latest.
func (p *Proposal) finishCommand(clusterVersion version.Number) {
	if p.checkedSize < len(p.Entry) && clusterVersion < version.Latest {
		p.requiredVersion = max(p.requiredVersion, ledger.GetCommandVersion(p.Entry[p.checkedSize:]))
	}
	p.checkedSize = len(p.Entry)
}

// Proposer queues commands. They are applied in the order in which they were added.
type Proposer struct {
	turn   Environment
	ledger *ledger.Ledger
	log    Log
	clock  *walltime.ShardClock
	// queued are entries that are not yet proposed; only the last may have room.
	queued, inFlight []Proposal
	// remoteBatches are other regions' postings. They join the next entry, or get their own at remoteTime.
	remoteBatches []remoteBatch
	remoteTime    time.Duration
	// lastEntrySize predicts the size of the next entry.
	lastEntrySize int
	rounds        roundSchedule
}

type remoteBatch struct {
	origin int
	batch  stream.Batch
}

// New returns the Proposer of one term. clock belongs to the replica.
func New(environment Environment, state *ledger.Ledger, log Log, clock *walltime.ShardClock) *Proposer {
	return &Proposer{turn: environment, ledger: state, log: log, clock: clock}
}

// ReadClock returns the time for the next entry.
func (p *Proposer) ReadClock(hasWrites bool) walltime.Reading {
	return p.clock.GetReading(p.turn.WallTime, p.ledger.GetClock(), hasWrites, p.turn.Now)
}

// CountEntries returns the number of entries that are not applied yet.
func (p *Proposer) CountEntries() int { return len(p.queued) + len(p.inFlight) }

// HasLongQueue reports whether more entries wait than can be in flight.
func (p *Proposer) HasLongQueue() bool { return len(p.queued) > maxEntriesInFlight }

// AddRemoteBatch queues postings of another region, which wait for an entry to share.
func (p *Proposer) AddRemoteBatch(origin int, batch stream.Batch) {
	p.remoteBatches = append(p.remoteBatches, remoteBatch{origin, batch})
}

// OpenCommand returns the proposal to which the caller appends one command, which the cluster version must allow.
func (p *Proposer) OpenCommand() *Proposal {
	if len(p.queued) == 0 || len(p.queued[len(p.queued)-1].Entry) >= maxEntrySize {
		entry := ledger.AppendTime(make([]byte, 0, p.lastEntrySize+64), walltime.Reading{})
		if number := p.turn.ClusterVersion; number > p.ledger.GetVersion() {
			entry = ledger.AppendVersion(entry, number)
		}
		if p.turn.ClusterVersion >= version.V6 {
			entry = p.ledger.AppendMissingLayout(entry, &p.turn.Lifecycles)
		}
		p.queued = append(p.queued, Proposal{Entry: entry, openTime: p.turn.Now})
	}
	open := &p.queued[len(p.queued)-1]
	open.finishCommand(p.turn.ClusterVersion)
	return open
}

// AddWrite queues a write command, unless the cluster version does not allow it.
func (p *Proposer) AddWrite(write *ledger.Write) error {
	if current := p.turn.ClusterVersion; current < version.Latest {
		if err := version.Require(current, ledger.GetCommandVersion(ledger.AppendWrite(nil, write)), "this write"); err != nil {
			return err
		}
	}
	open := p.OpenCommand()
	open.Entry = ledger.AppendWrite(open.Entry, write)
	open.writeCount++
	return nil
}

// ObserveClientRequest is called for each request that a client sent to this node.
func (p *Proposer) ObserveClientRequest() { p.rounds.observeRequest(p.turn.Now) }

// Flush proposes the entries that are due. spacing is that of the node's other messages.
func (p *Proposer) Flush(spacing time.Duration) {
	for len(p.inFlight) < maxEntriesInFlight {
		if len(p.queued) == 0 && len(p.remoteBatches) > 0 && (p.log.CanStartReads() || p.turn.IsDue(p.remoteTime)) {
			p.OpenCommand()
		}
		if len(p.queued) == 0 {
			if p.log.CanStartReads() && p.beginRound(spacing) {
				p.log.StartReads()
			}
			return
		}
		next := &p.queued[0]
		reading := p.ReadClock(next.writeCount > 0)
		if reading.Timestamp == 0 && next.writeCount > 0 {
			return
		}
		if len(next.Entry) < maxEntrySize && !p.beginRound(spacing) {
			return
		}
		// Only this leader stops. Once committed, the command would stop every replica of an older release.
		if next.finishCommand(p.turn.ClusterVersion); next.requiredVersion > p.turn.ClusterVersion {
			p.turn.RecordFailure(fmt.Errorf("%w: shard %d has a command of version %d to propose, but the cluster version is %d",
				postings.ErrInvariant, p.ledger.GetShard(), next.requiredVersion, p.turn.ClusterVersion))
			return
		}
		if !next.hasRemoteBatches {
			p.addRemoteBatches(next)
		}
		// The entry starts with a placeholder for the clock.
		reading.Timestamp = max(reading.Timestamp, p.turn.ObservedClock)
		ledger.AppendTime(next.Entry[:0], reading)
		if !p.log.Propose(next.Entry) {
			return
		}
		p.clock.ObserveProposed(reading, p.turn.Now)
		p.turn.Counters["entries_proposed"]++
		next.proposeTime = p.turn.Now
		p.inFlight, p.lastEntrySize = append(p.inFlight, *next), min(len(next.Entry), maxEntrySize)
		p.queued[0], p.queued = Proposal{}, p.queued[1:]
	}
}

// addRemoteBatches adds other regions' postings to the next entry. Their room grows with the local commands, so a
// backlog of them delays local payments little, and an overload of local payments cannot starve them.
func (p *Proposer) addRemoteBatches(next *Proposal) {
	sizeLimit := maxEntrySize + 2*p.turn.RegionCount*(len(next.Entry)-next.NetChangeSize)
	for ; len(p.remoteBatches) > 0 && len(next.Entry) < sizeLimit; next.hasRemoteBatches = true {
		next.Entry = ledger.AppendReplicate(next.Entry, p.remoteBatches[0].origin, p.remoteBatches[0].batch)
		p.remoteBatches[0], p.remoteBatches = remoteBatch{}, p.remoteBatches[1:]
	}
	if len(p.remoteBatches) == 0 && next.hasRemoteBatches {
		p.remoteTime = p.turn.Now + remoteBatchDelay
	}
}

// beginRound reports whether a round of messages to the followers may start, and if so starts the wait for the next.
func (p *Proposer) beginRound(spacing time.Duration) bool {
	if len(p.inFlight) >= p.rounds.getInFlightLimit() || !p.turn.IsDue(p.rounds.getStartTime()) {
		return false
	}
	p.rounds.recordStart(p.turn.Now, max(min(spacing, maxRoundInterval), p.turn.GetRoundInterval()))
	return true
}

// GetProposeTime returns when the oldest entry in flight was proposed.
func (p *Proposer) GetProposeTime() time.Duration { return p.inFlight[0].proposeTime }

// FinishEntry is called once the oldest entry in flight is applied. It returns the time since its first command.
func (p *Proposer) FinishEntry() time.Duration {
	applied := p.inFlight[0]
	p.inFlight[0], p.inFlight = Proposal{}, p.inFlight[1:]
	return p.turn.Now - applied.openTime
}

// HasRoomInRound reports whether a batch of catch-up would travel with the next round, and so add no entry for writes to queue behind.
func (p *Proposer) HasRoomInRound() bool {
	return len(p.queued) == 0 || (len(p.queued) == 1 && len(p.queued[0].Entry) < maxEntrySize/4)
}

// HasRoom reports whether a batch of catch-up would go into the next entry, and leave room there for live commands.
func (p *Proposer) HasRoom() bool {
	return len(p.inFlight) < maxEntriesInFlight && (len(p.queued) == 0 || (len(p.queued) == 1 && len(p.queued[0].Entry) < maxEntrySize/2))
}
