package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/replica"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/version"
)

func TestOnlyDiskFailuresAreRecovered(t *testing.T) {
	for expected, failures := range map[recovery][]error{
		recoverByReopening:  {syscall.ENOSPC, &fs.PathError{Op: "write", Err: io.ErrShortWrite}},
		recoverByQuarantine: {replica.ErrDiskUnusable, storage.ErrCorrupt},
		recoverByExiting: {
			version.ErrUnsupported, errors.Join(storage.ErrCorrupt, version.ErrUnsupported),
			postings.ErrInvariant, errors.Join(postings.ErrInvariant, syscall.EIO), codec.ErrMalformed, errors.New("decode cut"),
			replica.ErrWrongDisk, replica.ErrRemoved,
		},
	} {
		for _, failure := range failures {
			assert.Equal(t, expected, chooseRecovery(fmt.Errorf("shard 0: %w", failure)), "%v", failure)
		}
	}
}
