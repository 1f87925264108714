//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventsPerTurn bounds the goroutines that one turn puts in front of the node's other work.
	maxEventsPerTurn = 128
	// turnInterval is the least time between two polls under load.
	turnInterval = time.Millisecond
	// Turns are spaced while the previous loadPeriod had more than one event per turnInterval.
	loadPeriod = 50 * time.Millisecond
)

// turnPoller watches the sockets of clients, which the runtime's network poller does not know.
//
// Waking the process costs more than serving a request. So under load, a packet wakes nothing: the poller sleeps for
// turnInterval, and then wakes the readers of all sockets that have input (journal/cheap-requests.md).
type turnPoller struct {
	// sockets is an edge-triggered epoll set.
	sockets int
	// trigger is an epoll set that holds sockets as a one-shot event, so that the network poller sees it only when it is armed.
	trigger *reader

	mutex       sync.Mutex
	connections map[int32]*polledConnection
	lastID      int32
}

var getTurnPoller = sync.OnceValues(func() (*turnPoller, error) {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	trigger, triggerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err := errors.Join(socketsErr, triggerErr, unix.SetNonblock(trigger, true),
		unix.EpollCtl(trigger, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT})); err != nil {
		return nil, err
	}
	triggerReader, err := newReader(os.NewFile(uintptr(trigger), "client sockets"))
	if err != nil {
		return nil, err
	}
	poller := &turnPoller{sockets: sockets, trigger: triggerReader, connections: map[int32]*polledConnection{}}
	go poller.runTurns()
	return poller, nil
})

// register identifies c by a counter, since an event can outlive the descriptor.
func (p *turnPoller) register(c *polledConnection) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.lastID++; p.connections[p.lastID] != nil; {
		p.lastID++
	}
	c.id = p.lastID
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: c.id}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.connections[c.id] = c
	return nil
}

func (p *turnPoller) unregister(c *polledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, c.id)
}

func (p *turnPoller) runTurns() {
	var events [maxEventsPerTurn]unix.EpollEvent
	periodStart, eventCount, isLoaded := time.Now(), 0, false
	for {
		turnStart := time.Now()
		ready := events[:pollEvents(p.sockets, events[:])]
		p.deliverEvents(ready)
		eventCount += len(ready)
		if elapsed := turnStart.Sub(periodStart); elapsed >= loadPeriod {
			periodStart, eventCount, isLoaded = turnStart, 0, eventCount > int(elapsed/turnInterval)
		}
		if isLoaded && len(ready) < len(events) {
			runtime.Gosched()
			if remaining := turnInterval - time.Since(turnStart); remaining > 0 {
				time.Sleep(remaining)
				continue
			}
		}
		p.waitForEvent()
	}
}

func (p *turnPoller) deliverEvents(events []unix.EpollEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		if connection := p.connections[event.Fd]; connection != nil {
			connection.handleEvent(event.Events)
		}
	}
}

// waitForEvent always passes through the network poller, which runs only when no goroutine is runnable. So a saturated node
// finishes the work that it has, and reads from its peers, before it takes more from its clients.
func (p *turnPoller) waitForEvent() {
	isArmed := false
	err := p.trigger.read(func(trigger uintptr) bool {
		if isArmed {
			var events [1]unix.EpollEvent
			return pollEvents(int(trigger), events[:]) > 0
		}
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, trigger, unix.EPOLL_CTL_MOD, uintptr(p.sockets), uintptr(unsafe.Pointer(&event)), 0, 0)
		isArmed = errno == 0
		return !isArmed
	})
	if err != nil {
		panic("rawio: wait for client sockets: " + err.Error())
	}
}

// pollEvents returns the number of events that it has taken from an epoll set, without waiting.
func pollEvents(epoll int, events []unix.EpollEvent) int {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
