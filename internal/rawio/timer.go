//go:build linux && (amd64 || arm64)

package rawio

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a Timer on a timerfd. A runtime timer becomes a timeout of epoll in whole milliseconds, so it usually
// wakes the process twice, and the second time up to 1 ms late.
type descriptorTimer struct {
	file   *os.File
	reader *reader
	fired  chan time.Time
}

// NewTimer returns a Timer that fires after delay.
func NewTimer(delay time.Duration) (Timer, <-chan time.Time) {
	if IsEnabled() {
		if descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
			t := &descriptorTimer{file: os.NewFile(uintptr(descriptor), "timer"), fired: make(chan time.Time, 1)}
			if t.reader, err = newReader(t.file); err == nil {
				go t.forwardExpirations()
				t.Reset(delay)
				return t, t.fired
			}
			_ = t.file.Close()
		}
	}
	return newRuntimeTimer(delay)
}

// forwardExpirations returns after Close.
func (t *descriptorTimer) forwardExpirations() {
	var expirationCount [8]byte
	_ = t.reader.read(func(descriptor uintptr) bool {
		if _, errno := transferBytes(syscall.SYS_READ, descriptor, expirationCount[:]); errno == 0 {
			t.fire()
		}
		return false
	})
}

func (t *descriptorTimer) fire() {
	select {
	case t.fired <- time.Time{}:
	default:
	}
}

func (t *descriptorTimer) Reset(delay time.Duration) {
	if delay <= 0 {
		t.fire()
		return
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// It fails only for a closed descriptor or an invalid setting.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.reader.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	select {
	case <-t.fired:
	default:
	}
}

func (t *descriptorTimer) Close() {
	t.reader.unregister()
	_ = t.file.Close()
}
