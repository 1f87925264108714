package storage_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// The log has 2 MiB in the file "log" and 2 MiB in "log.part-1", so each takes several steps to copy.
func TestLogSurvivesTheDeletionOfAnyPart(t *testing.T) {
	const partSize, blocksPerPart = 12 << 40, 512
	const start = (partSize/blockSize - blocksPerPart) * storage.LogBlockPayloadSize
	content := make([]byte, 2*blocksPerPart*storage.LogBlockPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, deletedNames := range [][]string{{"log"}, {"log.part-1"}, {"log", "log.part-1"}} {
		for _, isMove := range []bool{false, true} {
			t.Run(fmt.Sprint(deletedNames, isMove), func(t *testing.T) {
				fs, scheduler := createOSFS(t), new(memfs.Scheduler)
				log, err := storage.OpenLog(fs, scheduler, "log", storage.LogState{Start: start, Length: start})
				require.NoError(t, err)
				var state storage.LogState
				log.Append(content)
				log.Sync(func(synced storage.LogState) { state = synced })
				require.NoError(t, scheduler.RunAll())
				for _, name := range deletedNames {
					require.NoError(t, fs.Remove(name))
				}

				if isMove {
					require.NoError(t, log.MoveDeletedFile())
				} else {
					log.RestoreFile(func() {})
					require.NoError(t, scheduler.RunAll())
				}
				reopened, err := storage.OpenLog(fs, scheduler, "log", state)
				require.NoError(t, err)
				restored, err := reopened.Read(start, len(content))
				require.NoError(t, err)
				require.True(t, bytes.Equal(content, restored))
			})
		}
	}
}
