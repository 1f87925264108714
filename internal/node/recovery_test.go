package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/storage"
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
