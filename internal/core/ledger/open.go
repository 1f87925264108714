package ledger

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// Open returns the ledger that a checkpoint describes: state from EncodeState, and files from SyncFiles. Both are
// empty for a new replica.
func Open(options Options, state, files []byte) (*Ledger, error) {
	l, err := OpenWithoutReplay(options, state, files, checkpoint.DamagedFiles{})
	if err != nil {
		return nil, err
	}
	return l, l.Files.FinishReplay()
}

// OpenWithoutReplay is Open, but IsCurrent may be false afterwards. The replay also rebuilds the damaged files.
func OpenWithoutReplay(options Options, state, files []byte, damaged checkpoint.DamagedFiles) (*Ledger, error) {
	l := newLedger(options)
	stored := new(wire.LedgerFiles)
	if err := stored.UnmarshalVT(files); err != nil {
		return nil, fmt.Errorf("decode files of shard %d: %w", options.Shard, err)
	}
	decoded, lengths, err := history.DecodeState(state, options.Shard, options.GetLogTable())
	if err != nil {
		return nil, err
	}
	if err := l.Files.OpenCheckpoint(stored, decoded.Base, damaged); err != nil {
		return nil, err
	}
	if err := l.restoreState(decoded, lengths); err != nil {
		return nil, err
	}
	l.Files.FinishOpen(stored)
	return l, nil
}

// CopyClosedBlocks is history.Store.CopyBlocks for a shard that is not open. It covers the history of the checkpoint that has
// the given files.
func CopyClosedBlocks(options Options, files []byte, name string, start, end int64) ([]byte, error) {
	state, err := FindLogState(options, files, name)
	if err != nil || state.IsBlockDeleted(start) || state.Length == 0 {
		return nil, err
	}
	return storage.CopyClosedLogBlocks(options.FS, name, state.Length, start, end)
}

// FindLogState returns the state of the history log in the file name, at the checkpoint that has the given files. Any other name is empty.
func FindLogState(options Options, files []byte, name string) (storage.LogState, error) {
	stored := new(wire.LedgerFiles)
	if err := stored.UnmarshalVT(files); err != nil {
		return storage.LogState{}, fmt.Errorf("decode files of shard %d: %w", options.Shard, err)
	}
	for index, log := range stored.Logs {
		if name == options.GetLogTable().GetFileName(options.Shard, index) {
			return checkpoint.DecodeLogFile(log), nil
		}
	}
	return storage.LogState{}, nil
}
