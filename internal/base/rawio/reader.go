//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// sweepPollInterval is the time between two polls while the collector sweeps.
const sweepPollInterval = 250 * time.Microsecond

// pollable is a non-blocking socket or pipe.
type pollable interface {
	syscall.Conn
	SetReadDeadline(deadline time.Time) error
}

// reader waits for input in the network poller, and can also be woken by sweepPoller.
type reader struct {
	source     pollable
	raw        syscall.RawConn
	descriptor int32

	mutex    sync.Mutex
	deadline time.Time
	// isInterrupted means that source has an expired deadline instead of deadline.
	isInterrupted bool
}

// newReader returns a reader that the caller must unregister before it closes source.
func newReader(source pollable) (*reader, error) {
	raw, err := source.SyscallConn()
	// SetReadDeadline fails unless the network poller has accepted source.
	if err = errors.Join(err, source.SetReadDeadline(time.Time{})); err != nil {
		return nil, err
	}
	poller, err := getSweepPoller()
	if err != nil {
		return nil, err
	}
	r := &reader{source: source, raw: raw}
	controlErr := raw.Control(func(descriptor uintptr) {
		r.descriptor = int32(descriptor)
		err = syscall.EpollCtl(poller.epoll, syscall.EPOLL_CTL_ADD, int(descriptor), &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: r.descriptor})
	})
	if err = errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	poller.readers.Store(r.descriptor, r)
	return r, nil
}

// unregister is idempotent. Closing the descriptor would leave the socket in the epoll set while it has another.
func (r *reader) unregister() {
	poller, _ := getSweepPoller()
	poller.readers.CompareAndDelete(r.descriptor, r)
	// Both fail only after an earlier call.
	_ = r.raw.Control(func(descriptor uintptr) {
		_ = syscall.EpollCtl(poller.epoll, syscall.EPOLL_CTL_DEL, int(descriptor), nil)
	})
}

// read is syscall.RawConn.Read.
func (r *reader) read(tryRead func(descriptor uintptr) (isDone bool)) error {
	for {
		if err := r.raw.Read(tryRead); err == nil || !errors.Is(err, os.ErrDeadlineExceeded) || !r.restoreDeadline() {
			return err
		}
	}
}

func (r *reader) setDeadline(deadline time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deadline = deadline; r.isInterrupted {
		return nil
	}
	return r.source.SetReadDeadline(deadline)
}

// interruptWait makes read call tryRead again. A deadline is the only way to wake a goroutine in the network poller.
func (r *reader) interruptWait() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isInterrupted = r.source.SetReadDeadline(time.Unix(1, 0)) == nil
}

// restoreDeadline reports whether it has undone an interruptWait.
func (r *reader) restoreDeadline() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isInterrupted {
		return false
	}
	r.isInterrupted = false
	_ = r.source.SetReadDeadline(r.deadline) // The next read reports a closed source.
	return true
}

// sweepPoller delivers input while the garbage collector sweeps.
//
// The scheduler polls the network only when no goroutine is runnable, and with one processor the background sweeper stays
// runnable until it has finished. Input would wait for that, or 10 to 20 ms for the monitor thread. Timers do run meanwhile.
type sweepPoller struct {
	epoll int
	// readers maps a descriptor to its *reader.
	readers    sync.Map
	sweepStart chan struct{}
}

var getSweepPoller = sync.OnceValues(func() (*sweepPoller, error) {
	epoll, err := syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	poller := &sweepPoller{epoll: epoll, sweepStart: make(chan struct{}, 1)}
	poller.observeSweep(new(sweepSentinel))
	go poller.pollDuringSweeps()
	return poller, nil
})

// sweepSentinel is a large object with pointers, since the sweeper starts with those. Unlike a cleanup, its finalizer
// does not wait for the end of the sweep.
type sweepSentinel [8 << 10]*byte

func (p *sweepPoller) observeSweep(sentinel *sweepSentinel) {
	runtime.SetFinalizer(sentinel, p.observeSweep)
	select {
	case p.sweepStart <- struct{}{}:
	default:
	}
}

func (p *sweepPoller) pollDuringSweeps() {
	runnableCount := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for range p.sweepStart {
		for metrics.Read(runnableCount); runnableCount[0].Value.Uint64() > 0; metrics.Read(runnableCount) {
			p.wakeReadyReaders()
			time.Sleep(sweepPollInterval)
		}
	}
}

func (p *sweepPoller) wakeReadyReaders() {
	var events [128]syscall.EpollEvent
	count, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return
	}
	for _, event := range events[:count] {
		if ready, found := p.readers.Load(event.Fd); found {
			ready.(*reader).interruptWait()
		}
	}
}
