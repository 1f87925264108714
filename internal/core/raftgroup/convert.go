package raftgroup

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/wire"
)

// Raft's own messages are encoded by reflection. These conversions let them travel in envelopes and records that
// have generated encoders.

func encodeMessage(group uint32, m *raftpb.Message) *wire.RaftMessage {
	encoded := &wire.RaftMessage{
		Group: group, Type: int32(m.GetType()), To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(),
		LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Entries: encodeEntries(m.Entries), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	if m.Snapshot != nil {
		encoded.Snapshot = encodeSnapshot(m.Snapshot)
	}
	return encoded
}

func decodeMessage(m *wire.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), To: &m.To, From: &m.From, Term: &m.Term,
		LogTerm: &m.LogTerm, Index: &m.Index, Entries: decodeEntries(m.Entries), Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	if m.Snapshot != nil {
		decoded.Snapshot = decodeSnapshot(m.Snapshot)
	}
	return decoded
}

func encodeEntries(entries []*raftpb.Entry) []*wire.RaftEntry {
	encoded := make([]*wire.RaftEntry, len(entries))
	for index, entry := range entries {
		encoded[index] = &wire.RaftEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
	}
	return encoded
}

func decodeEntries(entries []*wire.RaftEntry) []*raftpb.Entry {
	decoded := make([]*raftpb.Entry, len(entries))
	for index, entry := range entries {
		decoded[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
	}
	return decoded
}

func encodeSnapshot(snapshot *raftpb.Snapshot) *wire.RaftSnapshot {
	metadata := snapshot.GetMetadata()
	return &wire.RaftSnapshot{
		Index: metadata.GetIndex(), Term: metadata.GetTerm(), State: snapshot.Data,
		Voters: metadata.GetConfState().GetVoters(), Learners: metadata.GetConfState().GetLearners(),
	}
}

func decodeSnapshot(snapshot *wire.RaftSnapshot) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: snapshot.GetState(), Metadata: &raftpb.SnapshotMetadata{
		Index: new(snapshot.GetIndex()), Term: new(snapshot.GetTerm()),
		ConfState: raftpb.EnsureConfState(&raftpb.ConfState{Voters: snapshot.GetVoters(), Learners: snapshot.GetLearners()}),
	}}
}

// raftLogger sends Raft's log to slog. Its informational messages are many, so they become debug messages.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logFormatted(level slog.Level, format string, arguments []any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Debug(...any)                     {}
func (l raftLogger) Debugf(string, ...any)            {}
func (l raftLogger) Info(v ...any)                    { l.logger.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Infof(format string, v ...any)    { l.logFormatted(slog.LevelDebug, format, v) }
func (l raftLogger) Warning(v ...any)                 { l.logger.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(format string, v ...any) { l.logFormatted(slog.LevelWarn, format, v) }
func (l raftLogger) Error(v ...any)                   { l.logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.logFormatted(slog.LevelError, format, v) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
