package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

const testTimeout = 30 * time.Second

var errFatal = errors.New("fatal failure")

// fakeHost answers each request after running work on a storage lane.
type fakeHost struct {
	scheduler storage.Scheduler
	work      func() error
	pending   map[*wire.Request]func(*wire.Response)
	follower  bool
}

func (h *fakeHost) Submit(request *wire.Request, index int, done func(int, *wire.Response)) {
	h.pending[request] = func(response *wire.Response) {
		delete(h.pending, request)
		done(index, response)
	}
	h.scheduler.Schedule(storage.LaneWAL, h.work, func() { h.pending[request](&wire.Response{Status: &pb.NodeStatus{}}) })
}

func (h *fakeHost) Close() {
	for _, answer := range h.pending {
		answer(&wire.Response{Code: wire.Code_UNAVAILABLE})
	}
}

func (*fakeHost) Receive(config.NodeID, []byte)        {}
func (*fakeHost) GetFlushDelay() (time.Duration, bool) { return 0, false }
func (*fakeHost) SetTickWait(time.Duration)            {}
func (h *fakeHost) RestoreDeletedFiles() error         { return nil }
func (*fakeHost) Tick()                                {}
func (*fakeHost) Flush() error                         { return nil }
func (h *fakeHost) BeginShutdown()                     { h.follower = true }
func (h *fakeHost) GetLeaderVersion() uint32           { return 0 }
func (h *fakeHost) CanServe() bool                     { return true }
func (h *fakeHost) IsLeading() bool                    { return !h.follower }

func (*fakeHost) UpdateAdmission(time.Duration) (int, time.Duration) { return 0, 0 }

func succeed() error { return nil }

// startLoop runs an event loop on path whose hosts call open when they open, and work for each request.
func startLoop(t *testing.T, path string, open, work func() error) (*eventLoop, chan error) {
	t.Helper()
	directory, err := lockDataDirectory(path)
	require.NoError(t, err)
	loop := &eventLoop{
		directory: directory,
		backend: &backend{inbox: newInbox(), reloader: newReloader("", new(config.Cluster),
			0, nil), describeProcess: func(status *pb.NodeStatus) { addProcessCounters(status.Counters, nil) }},
		logger: slog.New(slog.DiscardHandler),
		openHost: func(_ storage.FS, scheduler storage.Scheduler) (host, error) {
			return &fakeHost{scheduler: scheduler, work: work, pending: map[*wire.Request]func(*wire.Response){}}, open()
		},
		chooseRecovery: func(failure error) recovery {
			switch {
			case errors.Is(failure, errFatal):
				return recoverByExiting
			case errors.Is(failure, storage.ErrCorrupt):
				return recoverByQuarantine
			}
			return recoverByReopening
		},
		flushNetwork: func() {},
		observeTurn:  func() {},
		setAdmission: func(int, time.Duration) {},
		tickInterval: time.Millisecond,
		reopenDelay:  time.Millisecond,
		handedOver:   make(chan struct{}),
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go loop.backend.expireRequests(ctx)
	go func() {
		result <- loop.run(ctx)
		close(result)
	}()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, receiveValue(t, result))
		directory.unlock()
	})
	return loop, result
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "no value before the timeout")
	}
	return value
}

func submitRequests(backend *backend, count int, timeout time.Duration) chan *wire.Response {
	requests, responses := make([]*wire.Request, count), make(chan *wire.Response, 2*count)
	for index := range requests {
		requests[index] = &wire.Request{TimeoutMs: uint32(timeout.Milliseconds())}
	}
	backend.Submit(requests, time.Now(), func(_ int, response *wire.Response) { responses <- response })
	return responses
}

func waitUntilServing(t *testing.T, loop *eventLoop) {
	t.Helper()
	require.Eventually(t, func() bool {
		return (<-submitRequests(loop.backend, 1, testTimeout)).Code == wire.Code_OK
	}, testTimeout, time.Millisecond)
}

func TestStatusHasProcessCountersAndShutdownHandsOver(t *testing.T) {
	loop, _ := startLoop(t, t.TempDir(), succeed, succeed)
	counters := receiveValue(t, submitRequests(loop.backend, 1, testTimeout)).Status.Counters
	require.Positive(t, counters["cpu_microseconds"])
	require.Positive(t, counters["heap_bytes"])
	require.EqualValues(t, 1, counters["stage_sync_count"])
	require.EqualValues(t, 1, counters["stage_queue_count"])
	require.Positive(t, counters["stage_turn_count"])
	loop.beginShutdown()
	receiveValue(t, loop.handedOver)
}

func TestLoopRunsWhileAStatusIsCompleted(t *testing.T) {
	loop, _ := startLoop(t, t.TempDir(), succeed, succeed)
	entered, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	loop.backend.describeProcess = func(*pb.NodeStatus) {
		close(entered)
		<-release
	}
	submitRequests(loop.backend, 1, testTimeout)
	receiveValue(t, entered)
	loop.beginShutdown()
	receiveValue(t, loop.handedOver)
}

func TestStageCounters(t *testing.T) {
	var stages stageTimes
	stages.turn.record(slowStageDuration)
	stages.turn.record(slowStageDuration + time.Millisecond)
	counters := map[string]uint64{}
	stages.addCounters(counters)
	require.Subset(t, counters, map[string]uint64{"stage_turn_microseconds": 21_000, "stage_turn_count": 2, "stage_turn_over_10ms": 1})
}

func TestBlockedLoopAnswersTimeoutThenOverloaded(t *testing.T) {
	release, workCount := make(chan struct{}), atomic.Int64{}
	loop, _ := startLoop(t, t.TempDir(), func() error { <-release; return nil }, func() error { workCount.Add(1); return nil })
	for range maxQueuedRequestCount / maxRequestsPerIteration {
		responses := submitRequests(loop.backend, maxRequestsPerIteration, time.Millisecond)
		for range maxRequestsPerIteration {
			require.Equal(t, wire.Code_TIMEOUT, receiveValue(t, responses).Code)
		}
	}
	require.Equal(t, wire.Code_OVERLOADED, receiveValue(t, submitRequests(loop.backend, 1, testTimeout)).Code)
	close(release)
	waitUntilServing(t, loop)
	require.EqualValues(t, 1, workCount.Load(), "expired requests must not reach the host")
}

func TestLateAnswerAfterTimeoutIsIgnored(t *testing.T) {
	release := make(chan struct{})
	loop, _ := startLoop(t, t.TempDir(), succeed, func() error { <-release; return nil })
	responses := submitRequests(loop.backend, 1, 100*time.Millisecond)
	require.Equal(t, wire.Code_TIMEOUT, receiveValue(t, responses).Code)
	close(release)
	waitUntilServing(t, loop)
	require.Empty(t, responses)
}

func TestDiskErrorsAreRecoveredWithoutDeletingData(t *testing.T) {
	for failure, pattern := range map[error]string{syscall.ENOSPC: "wal", storage.ErrCorrupt: "quarantine-2*/wal"} {
		path, failed := t.TempDir(), atomic.Bool{}
		require.NoError(t, os.WriteFile(filepath.Join(path, "wal"), []byte("data"), 0o600))
		loop, _ := startLoop(t, path, succeed, func() error {
			if failed.Swap(true) {
				return nil
			}
			return failure
		})
		responses := submitRequests(loop.backend, 2, testTimeout)
		require.Equal(t, wire.Code_UNAVAILABLE, receiveValue(t, responses).Code)
		require.Equal(t, wire.Code_UNAVAILABLE, receiveValue(t, responses).Code)
		waitUntilServing(t, loop)
		matches, err := filepath.Glob(filepath.Join(path, pattern))
		require.NoError(t, err)
		require.Len(t, matches, 1, pattern)
	}
}

func TestInterruptedQuarantineIsCompletedBeforeOpening(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(path, incompleteQuarantineName), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(path, incompleteQuarantineName, "moved"), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(path, "remaining"), nil, 0o600))
	loop, _ := startLoop(t, path, succeed, succeed)
	waitUntilServing(t, loop)
	matches, err := filepath.Glob(filepath.Join(path, "quarantine-2*", "*"))
	require.NoError(t, err)
	require.Len(t, matches, 2)
}

func TestFatalFailureEndsTheLoop(t *testing.T) {
	path := t.TempDir()
	loop, result := startLoop(t, path, func() error { return errFatal }, succeed)
	require.ErrorIs(t, receiveValue(t, result), errFatal)
	require.Equal(t, wire.Code_UNAVAILABLE, receiveValue(t, submitRequests(loop.backend, 1, testTimeout)).Code)
	_, err := lockDataDirectory(path)
	require.ErrorContains(t, err, "in use by another process")
}

func TestProfilesAreServedOnLoopbackOnly(t *testing.T) {
	require.ErrorContains(t, serveProfiles(t.Context(), ":0", slog.New(slog.DiscardHandler)), "expected a loopback")
}

func TestQuarantineRaisesAlarmUntilItsDirectoryIsDeleted(t *testing.T) {
	path, hasFailed := t.TempDir(), atomic.Bool{}
	waitForQuarantineCount := func(t *testing.T, loop *eventLoop, expectedCount int) {
		require.Eventually(t, func() bool {
			status := (<-submitRequests(loop.backend, 1, testTimeout)).Status
			count, found := status.GetCounters()["quarantined_disks"]
			return found && count == uint64(expectedCount) && len(status.GetAlarms()) == expectedCount
		}, testTimeout, time.Millisecond)
	}
	openOnce := func() error {
		if hasFailed.Swap(true) {
			return nil
		}
		return storage.ErrCorrupt
	}
	t.Run("first process", func(t *testing.T) {
		loop, _ := startLoop(t, path, openOnce, succeed)
		waitForQuarantineCount(t, loop, 1)
	})
	loop, _ := startLoop(t, path, succeed, succeed)
	waitForQuarantineCount(t, loop, 1)
	matches, err := filepath.Glob(filepath.Join(path, "quarantine-*"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(matches[0]))
	waitForQuarantineCount(t, loop, 0)
}
