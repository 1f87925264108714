package server

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request is late if the node has been behind on its connection for maxBacklogDuration.
	maxBacklogDuration = 30 * time.Millisecond
	// A backlog is standing after a backlogPeriod in which more than one request in lateShareDivisor was late. A burst ends sooner, and a
	// stall makes only the rest of its turn late.
	backlogPeriod    = 500 * time.Millisecond
	lateShareDivisor = 8
	// The node is overloaded from when a standing backlog exceeds overloadBacklogDuration, until it ends. Clients that bound their calls in
	// flight keep it shorter. A request takes up to three turns, so longer ones would exceed its timeout.
	overloadBacklogDuration = DefaultTimeout / 4
)

// backlogMonitor selects the requests for which a node has no CPU time. The zero value is ready.
//
// The callQueue sees only requests that have been read. A node that executes all of those falls behind on its sockets, and then executes only
// what the clients have abandoned. Rejecting the late ones keeps the turns short, and leaves the other time to execution (journal/input-backlog.md).
type backlogMonitor struct {
	// requestCount and lateCount are those of the current period, which began with a late request at the uptime periodStart.
	requestCount atomic.Int64

	mutex                    sync.Mutex
	lateCount                int64
	periodStart              time.Duration
	isStanding, isOverloaded bool
}

// observeRequest takes a request's httpio.Request.GetBacklogDuration, and reports whether to reject it.
func (m *backlogMonitor) observeRequest(backlog time.Duration, getUptime func() time.Duration) bool {
	if m.requestCount.Add(1); backlog <= maxBacklogDuration {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := getUptime(); m.lateCount == 0 || now-m.periodStart >= backlogPeriod {
		requestCount := m.requestCount.Swap(1)
		m.isStanding = now-m.periodStart < 2*backlogPeriod && m.lateCount*lateShareDivisor > requestCount
		m.periodStart, m.lateCount = now, 0
	}
	m.lateCount++
	m.isOverloaded = m.isStanding && (m.isOverloaded || backlog > overloadBacklogDuration)
	return m.isOverloaded
}
