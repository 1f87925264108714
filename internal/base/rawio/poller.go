//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventsPerTurn bounds the goroutines that one turn puts in front of the node's other work.
	maxEventsPerTurn = 128
	// turnInterval is the longest time between two polls under load.
	turnInterval = 2 * time.Millisecond
	// Turns are spaced while the previous loadPeriod had more than one event per millisecond.
	loadPeriod = 50 * time.Millisecond
)

// turnPoller watches the sockets of clients and gateways, which the runtime's network poller does not know.
//
// Waking the process costs more than serving a request. So under load, a packet wakes nothing: the poller sleeps until
// PollClients or for turnInterval, and then wakes the readers of all sockets that have input (journal/cheap-requests.md).
type turnPoller struct {
	// sockets is an edge-triggered epoll set.
	sockets int
	// trigger is an epoll set that holds sockets as a one-shot event, so that the network poller sees it only when it is armed.
	trigger *reader

	mutex       sync.Mutex
	connections map[int32]*polledConnection
	lastID      int32
	events      [maxEventsPerTurn]unix.EpollEvent
	// eventCount counts the events since the start of the current loadPeriod.
	eventCount int
	// nextTurn ends the poller's sleep.
	nextTurn *time.Timer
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
	poller := &turnPoller{sockets: sockets, trigger: triggerReader, connections: map[int32]*polledConnection{}, nextTurn: time.NewTimer(0)}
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

// sleepingPoller is the turnPoller while it waits for its next turn, and otherwise nil.
var sleepingPoller atomic.Pointer[turnPoller]

// PollClients takes the next turn now, and lets the readers of the sockets that have input run. An event loop calls it before it sends a
// batch, so that no request misses the batch for its wait in the socket, and the turn needs no wake-up of its own.
func PollClients() {
	if p := sleepingPoller.Load(); p != nil {
		eventCount := p.deliverEvents()
		if eventCount < maxEventsPerTurn {
			p.nextTurn.Reset(turnInterval)
		}
		if eventCount > 0 {
			runtime.Gosched()
		}
	}
}

func (p *turnPoller) runTurns() {
	periodStart, isLoaded := time.Now(), false
	for {
		turnStart, eventCount := time.Now(), p.deliverEvents()
		if elapsed := turnStart.Sub(periodStart); elapsed >= loadPeriod {
			periodStart, isLoaded = turnStart, p.takeEventCount() > int(elapsed/time.Millisecond)
		}
		if isLoaded && eventCount < maxEventsPerTurn {
			runtime.Gosched()
			if remaining := turnInterval - time.Since(turnStart); remaining > 0 {
				p.nextTurn.Reset(remaining)
				sleepingPoller.Store(p)
				<-p.nextTurn.C
				sleepingPoller.Store(nil)
				continue
			}
		}
		p.waitForEvent()
	}
}

func (p *turnPoller) takeEventCount() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count, p.eventCount = p.eventCount, 0
	return count
}

// deliverEvents returns their number.
func (p *turnPoller) deliverEvents() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := pollEvents(p.sockets, p.events[:])
	for _, event := range p.events[:count] {
		if connection := p.connections[event.Fd]; connection != nil {
			connection.handleEvent(event.Events)
		}
	}
	p.eventCount += count
	return count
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
