package node

import (
	"errors"
	"io/fs"
	"syscall"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/storage"
)

// ErrPermanent is wrapped by an error of Run that a restart of the same binary on the same disk would repeat.
var ErrPermanent = errors.New("the node cannot continue")

// recovery is how the event loop responds to a host's failure.
type recovery int

const (
	recoverByReopening recovery = iota
	recoverByReopeningAtOnce
	recoverByQuarantine
	recoverByExiting
)

// chooseRecovery recovers only from failures of the disk. Any other is likely to occur on every replica, so a
// quarantine would discard all copies of the data, and a reopen would hide the cause.
func chooseRecovery(failure error) recovery {
	switch {
	case errors.Is(failure, replica.ErrRegionAdded):
		return recoverByReopeningAtOnce
	case errors.Is(failure, version.ErrUnsupported), errors.Is(failure, postings.ErrInvariant),
		errors.Is(failure, replica.ErrWrongDisk), errors.Is(failure, replica.ErrRemoved):
		return recoverByExiting
	case errors.Is(failure, replica.ErrDiskUnusable), errors.Is(failure, storage.ErrCorrupt):
		return recoverByQuarantine
	case errors.As(failure, new(syscall.Errno)), errors.As(failure, new(*fs.PathError)):
		return recoverByReopening
	default:
		return recoverByExiting
	}
}
