package backup

import (
	"cmp"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

// RecordedWrite is a line of the clients' record.
type RecordedWrite struct {
	// ID is AccountID for an opening. SentID differs from ID if match_any_region has answered the write under another prefix.
	AccountID, ID, SentID string
	IsOpening             bool
	// Region has decided ID.
	Region int
	// Answer is nil if the line has no final one.
	Answer *pb.WriteResponse
	// Changes is the write's effect if it is confirmed. RequiredIDs names the accounts and the earlier writes that it then needs.
	Changes     []FundsChange
	RequiredIDs []string
}

type writeKey struct {
	accountID, id string
	isOpening     bool
}

// tailCheck compares the uncommitted writes of a region with the clients' record.
type tailCheck struct {
	cluster *config.Cluster
	region  int
	// lines has an entry for each uncommitted write with an ID, which is empty if the record lacks it.
	lines map[writeKey][]*RecordedWrite
	// replayedUntil is the end of the region's previous lost period. A write that was answered before may have been posted again since.
	replayedUntil cut.Timestamp
}

// checkUncommittedWrites returns errTailsLimited if it has dropped uncommitted records that contradict the clients' record.
func (p *Planner) checkUncommittedWrites(region int, fence *config.Cluster, shards []BuiltShard) error {
	check := tailCheck{cluster: fence, region: region, lines: map[writeKey][]*RecordedWrite{}}
	if periods := fence.Regions[region].Restore.LostPeriods; len(periods) > 1 {
		check.replayedUntil = periods[len(periods)-2].Until
	}
	if !slices.ContainsFunc(shards, func(shard BuiltShard) bool { return len(shard.UncommittedWrites) > 0 }) {
		return nil
	}
	check.indexLines(p.Record, shards)
	conflicts := check.listOtherOutcomes(shards)
	if len(conflicts) == 0 {
		conflicts = check.findUnfundedWrites(p.listLostWrites(&check, shards), shards)
	}
	if len(conflicts) == 0 {
		return nil
	}
	return p.resolveConflicts(region, conflicts)
}

func (c *tailCheck) getKey(write *rebuild.TailPosting) writeKey {
	if write.Kind == postings.KindOpening {
		return writeKey{write.PayerID, write.PayerID, true}
	}
	return writeKey{write.PayerID, postings.FormatID(c.cluster, c.region, write.PaymentName.String()), false}
}

func (c *tailCheck) indexLines(record []RecordedWrite, shards []BuiltShard) {
	for _, shard := range shards {
		for _, write := range shard.UncommittedWrites {
			if write.IsRequested() && !write.IsForwarding() {
				c.lines[c.getKey(&write)] = nil
			}
		}
	}
	for index := range record {
		line := &record[index]
		for _, id := range slices.Compact([]string{line.ID, line.SentID}) {
			key := writeKey{line.AccountID, id, line.IsOpening}
			if lines, isUncommitted := c.lines[key]; isUncommitted {
				c.lines[key] = append(lines, line)
			}
		}
	}
}

// compareAnswers reports whether the record has an answer for the ID of write, and whether write can be the posting that one describes.
//
// Two attempts of one ID never have the same timestamp, so that also distinguishes their amounts, lifted freezes and bodies.
// No answer describes a match record, which the replay restores, or a tombstone. But a confirmed hold contradicts a tombstone.
func (c *tailCheck) compareAnswers(write *rebuild.TailPosting) (isAnswered, isSame bool) {
	key := c.getKey(write)
	for _, line := range c.lines[key] {
		switch answer := line.Answer; {
		case answer == nil || write.IsMatch():
		case write.IsTombstone():
			isAnswered = isAnswered || line.ID == key.id && answer.Status == pb.Status_confirmed && answer.Timestamp > c.replayedUntil
		default:
			isAnswered = true
			isSame = isSame || line.ID == key.id && answer.Reason == write.Refusal && (answer.Timestamp == write.Timestamp || answer.Timestamp <= c.replayedUntil)
		}
	}
	return isAnswered, isSame
}

// trimCommittedPrefix returns tail after the last write whose timestamp is in an answer. That write is committed, and so are all before it.
func (c *tailCheck) trimCommittedPrefix(tail []rebuild.TailPosting) []rebuild.TailPosting {
	for index, write := range slices.Backward(tail) {
		key := c.getKey(&write)
		if slices.ContainsFunc(c.lines[key], func(line *RecordedWrite) bool {
			return line.ID == key.id && line.Answer.GetTimestamp() == write.Timestamp
		}) {
			return tail[index+1:]
		}
	}
	return tail
}

// listOtherOutcomes returns a conflict for the first write of each shard whose client got the answer of another attempt.
func (c *tailCheck) listOtherOutcomes(shards []BuiltShard) (conflicts []rebuild.ConflictError) {
	for _, shard := range shards {
		tail := c.trimCommittedPrefix(shard.UncommittedWrites)
		for index, write := range tail {
			if isAnswered, isSame := c.compareAnswers(&write); isAnswered && !isSame {
				description := fmt.Sprintf("the clients' record has another outcome of %q on account %q", c.getKey(&write).id, write.PayerID)
				if index > 0 && tail[index-1].IsTombstone() { // write is its void.
					write = tail[index-1]
				}
				conflicts = append(conflicts, rebuild.ConflictError{DebitShard: shard.Shard, Timestamp: write.Timestamp, Description: description})
				break
			}
		}
	}
	return conflicts
}

// listLostWrites returns the region's confirmed writes that follow all that their shards have, once each and in timestamp order.
func (p *Planner) listLostWrites(check *tailCheck, built []BuiltShard) (lost []*RecordedWrite) {
	shards, isListed := check.cluster.GetShardMap(), map[writeKey]bool{}
	for _, shard := range built {
		for _, write := range shard.UncommittedWrites {
			if write.IsRequested() && !write.IsTombstone() && !write.IsMatch() {
				isListed[check.getKey(&write)] = true
			}
		}
	}
	for index := range p.Record {
		line := &p.Record[index]
		if line.Region != check.region || line.Answer.GetStatus() != pb.Status_confirmed {
			continue
		}
		key, committed := writeKey{line.AccountID, line.ID, line.IsOpening}, p.shards[shards.GetShard(line.AccountID)].Committed[check.region]
		if !isListed[key] && line.Answer.Timestamp > committed.GetLastTimestamp(check.region) {
			lost, isListed[key] = append(lost, line), true
		}
	}
	slices.SortStableFunc(lost, func(a, b *RecordedWrite) int { return cmp.Compare(a.Answer.Timestamp, b.Answer.Timestamp) })
	return lost
}
