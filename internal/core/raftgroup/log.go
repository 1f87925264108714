package raftgroup

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// Stored is a replica's state in the write-ahead log: its last checkpoint, and what followed.
type Stored struct {
	checkpoint *wire.RaftSnapshot
	files      []byte
	entries    []*wire.RaftEntry
	last       *wire.GroupRecord
}

// Bootstrap is the start of a group of a new or restored region, whose nodes all have the same incarnation.
type Bootstrap struct {
	Placement         []config.NodeID
	JoinVersions      []uint64
	Incarnation, Term uint64
	State, Files      []byte
}

// Encode returns the group's base record.
func (b Bootstrap) Encode() []byte {
	checkpoint := &wire.RaftSnapshot{Index: 1, Term: b.Term, State: b.State}
	for index, node := range b.Placement {
		checkpoint.Voters = append(checkpoint.Voters, newRaftID(node, b.Incarnation, b.JoinVersions[index]))
	}
	return wire.Marshal(&wire.GroupRecord{Term: b.Term, Commit: 1, Checkpoint: checkpoint, Files: b.Files})
}

// DecodeRecords decodes a group's records from its last base record on. With none, the replica is empty, and waits
// for a leader to add it to the group.
func DecodeRecords(records [][]byte) (*Stored, error) {
	stored := new(Stored)
	for _, encoded := range records {
		record := new(wire.GroupRecord)
		if err := record.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("decode Raft record: %w: %w", storage.ErrCorrupt, err)
		}
		if record.Checkpoint != nil {
			*stored = Stored{checkpoint: record.Checkpoint, files: record.Files}
		}
		for _, entry := range record.Entries {
			// An entry replaces the one at its index and all later ones.
			position := entry.Index - stored.checkpoint.GetIndex() - 1
			if position > uint64(len(stored.entries)) {
				return nil, fmt.Errorf("log entry %d does not follow checkpoint %d and %d entries: %w",
					entry.Index, stored.checkpoint.GetIndex(), len(stored.entries), storage.ErrCorrupt)
			}
			stored.entries = append(stored.entries[:position], entry)
		}
		stored.last = record
	}
	return stored, nil
}

// GetCheckpoint returns the state machine's state and files at the checkpoint.
func (s *Stored) GetCheckpoint() (state, files []byte) { return s.checkpoint.GetState(), s.files }

// VisitEntries calls apply with the state machine's entries after the checkpoint, committed or not. It returns the
// position of the last entry.
func (s *Stored) VisitEntries(apply func(entry []byte) error) (term, index uint64, err error) {
	term, index = s.checkpoint.GetTerm(), s.checkpoint.GetIndex()
	for _, entry := range s.entries {
		if term, index = entry.Term, entry.Index; isCommandEntry(entry) {
			if err := apply(entry.Data); err != nil {
				return 0, 0, fmt.Errorf("apply entry %d: %w", index, err)
			}
		}
	}
	return term, index, nil
}

// CountCommittedEntries returns how many of the entries of VisitEntries the replica knows to be committed.
func (s *Stored) CountCommittedEntries() (count int) {
	for _, entry := range s.entries {
		if entry.Index <= s.last.GetCommit() && isCommandEntry(entry) {
			count++
		}
	}
	return count
}

func isCommandEntry(entry *wire.RaftEntry) bool {
	return raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > 0
}

// logStore is the replica's Raft log in memory, from the checkpoint before the last.
type logStore struct {
	*raft.MemoryStorage
	group     *Group
	hardState *raftpb.HardState
	// members is the membership at group.applied.
	members *raftpb.ConfState
	// checkpoint and files are those of the last base record.
	checkpoint *wire.RaftSnapshot
	files      []byte
}

func newLogStore(group *Group, stored *Stored) (*logStore, error) {
	snapshot := decodeSnapshot(stored.checkpoint)
	lastIndex := stored.checkpoint.GetIndex() + uint64(len(stored.entries))
	store := &logStore{
		MemoryStorage: raft.NewMemoryStorage(), group: group, members: snapshot.Metadata.ConfState,
		checkpoint: stored.checkpoint, files: stored.files,
		hardState: &raftpb.HardState{
			Term: new(stored.last.GetTerm()), Vote: new(stored.last.GetVote()),
			Commit: new(min(max(stored.last.GetCommit(), stored.checkpoint.GetIndex()), lastIndex)),
		},
	}
	if err := store.ApplySnapshot(&raftpb.Snapshot{Metadata: snapshot.Metadata}); err != nil {
		return nil, err
	}
	return store, store.Append(decodeEntries(stored.entries))
}

// InitialState implements raft.Storage.
func (s *logStore) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.members, nil
}

// Snapshot implements raft.Storage. A snapshot is small, so it is taken from the live state on demand.
func (s *logStore) Snapshot() (*raftpb.Snapshot, error) {
	term, err := s.Term(s.group.applied)
	return &raftpb.Snapshot{
		Data:     s.group.machine.EncodeState(),
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.group.applied), Term: &term, ConfState: s.members},
	}, err
}

func (s *logStore) newRecord(entries []*raftpb.Entry) *wire.GroupRecord {
	return &wire.GroupRecord{
		Term: s.hardState.GetTerm(), Vote: s.hardState.GetVote(), Commit: s.hardState.GetCommit(),
		Entries: encodeEntries(entries),
	}
}
