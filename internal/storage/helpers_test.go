package storage_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, random *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func generateBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	return data
}

// runUntilFailure interleaves step with scheduled work until an injected error, and then ends the process: mostly by
// power loss, otherwise by a process crash, which leaves unsynced writes visible.
func runUntilFailure(t *testing.T, random *rand.Rand, fs *memfs.FS, scheduler *memfs.Scheduler, step func()) {
	fs.FailAfter(random.IntN(150))
	for range 500 {
		step()
		var err error
		for range random.IntN(10) {
			err = scheduler.RunRandom(random)
		}
		if err != nil {
			require.ErrorIs(t, err, memfs.ErrInjected)
			break
		}
	}
	fs.FailAfter(-1)
	if random.IntN(4) > 0 {
		fs.Crash(random)
	}
}

// editFile calls edit on the open file name.
func editFile(t *testing.T, fs storage.FS, name string, edit func(storage.File) error) {
	file, err := fs.Open(name)
	require.NoError(t, err)
	require.NoError(t, edit(file))
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func writeAt(t *testing.T, fs storage.FS, name string, data []byte, offset int64) {
	editFile(t, fs, name, func(file storage.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

func readAt(t *testing.T, fs storage.FS, name string, length int, offset int64) []byte {
	data := make([]byte, length)
	editFile(t, fs, name, func(file storage.File) error {
		_, err := file.ReadAt(data, offset)
		return err
	})
	return data
}

func flipByte(t *testing.T, fs storage.FS, name string, offset int64) {
	writeAt(t, fs, name, []byte{^readAt(t, fs, name, 1, offset)[0]}, offset)
}

func truncateFile(t *testing.T, fs storage.FS, name string, size int64) {
	editFile(t, fs, name, func(file storage.File) error { return file.Truncate(size) })
}

func listFiles(t testing.TB, fs storage.FS) []string {
	names, err := fs.List()
	require.NoError(t, err)
	return names
}

func createOSFS(t testing.TB) *storage.OSFS {
	fs, err := storage.NewOSFS(t.TempDir() + "/node/data")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, fs.Close()) })
	return fs
}

// concurrentScheduler runs each lane in a goroutine, as a node does. The test's goroutine is the event loop.
type concurrentScheduler struct {
	t            testing.TB
	lanes        [storage.LaneCount]chan func()
	completions  chan func()
	pendingCount int
}

func newConcurrentScheduler(t testing.TB) *concurrentScheduler {
	const queueCapacity = 1 << 14
	s := &concurrentScheduler{t: t, completions: make(chan func(), queueCapacity)}
	for lane := range s.lanes {
		s.lanes[lane] = make(chan func(), queueCapacity)
		t.Cleanup(func() { close(s.lanes[lane]) })
		go func() {
			for work := range s.lanes[lane] {
				work()
			}
		}()
	}
	return s
}

func (s *concurrentScheduler) Schedule(lane storage.Lane, work func() error, done func()) {
	s.pendingCount++
	s.lanes[lane] <- func() {
		err := work()
		s.completions <- func() {
			s.pendingCount--
			if err != nil {
				s.t.Error(err)
			} else if done != nil {
				done()
			}
		}
	}
}

// runUntilPending runs callbacks until at most limit pieces of work are pending.
func (s *concurrentScheduler) runUntilPending(limit int) {
	for s.pendingCount > limit || len(s.completions) > 0 {
		(<-s.completions)()
	}
}
