package server

import (
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

// rejectionGrid aligns the ends of long rejection delays, so that the rejections share a timer, and those of a connection a packet.
const rejectionGrid = 50 * time.Millisecond

// rejectionSchedule holds the delayed rejections of inline methods.
type rejectionSchedule struct {
	mutex sync.Mutex
	// due maps an uptime to its rejections.
	due map[time.Duration][]scheduledRejection
}

type scheduledRejection struct {
	request *httpio.Request
	task    httpio.Task
}

// scheduleRejection runs task after beginRejectionDelay.
func (s *service) scheduleRejection(request *httpio.Request, task httpio.Task, startTime time.Time, timeout time.Duration) {
	delay := s.beginRejectionDelay(startTime, timeout)
	if delay <= 0 {
		task.Run()
		return
	}
	now := s.getUptime()
	endTime := now + delay
	if delay > 2*rejectionGrid {
		endTime = endTime.Truncate(rejectionGrid)
	}
	schedule := &s.rejections
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	if schedule.due == nil {
		schedule.due = map[time.Duration][]scheduledRejection{}
	}
	if schedule.due[endTime] == nil {
		time.AfterFunc(endTime-now, func() { schedule.releaseRejections(endTime) })
	}
	schedule.due[endTime] = append(schedule.due[endTime], scheduledRejection{request, task})
}

func (r *rejectionSchedule) releaseRejections(endTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, next := range r.due[endTime] {
		next.request.Schedule(next.task)
	}
	delete(r.due, endTime)
}

// rejectOnArrival reports whether it has taken a request that would get no slot. It precedes even the authentication: in an overload, what
// such requests cost is lost to the others (journal/connection-overload.md).
func (s *service) rejectOnArrival(request *httpio.Request, method *method, isGRPC bool) bool {
	if method == nil || method.inline == nil || !s.queue.isFull(0) {
		return false
	}
	timeout := peekTimeout(request)
	if !s.queue.isFull(getMaxWait(timeout)) || method.inline.isWrite && s.queue.hasWriteReserve() {
		return false
	}
	rejection := &arrivalRejection{s, request, method.inline.operation, isGRPC, time.Now()}
	s.scheduleRejection(request, rejection, rejection.startTime, timeout)
	return true
}

// peekTimeout is callOptions.selectTimeout before the header is parsed. It ignores an invalid value.
func peekTimeout(request *httpio.Request) (timeout time.Duration) {
	for _, text := range request.GetHeader(grpcTimeoutHeader) {
		timeout, _ = parseGRPCTimeout(text)
	}
	for _, text := range request.GetHeader(timeoutHeader) {
		if parsed, _ := time.ParseDuration(text); parsed > 0 && (timeout == 0 || parsed < timeout) {
			timeout = parsed
		}
	}
	if timeout == 0 {
		return DefaultTimeout
	}
	return min(timeout, timing.MaxRequestTimeout)
}

// arrivalRejection is the task that answers a request of rejectOnArrival.
type arrivalRejection struct {
	service   *service
	request   *httpio.Request
	operation wire.Operation
	isGRPC    bool
	startTime time.Time
}

func (r *arrivalRejection) Run() {
	s := r.service
	s.delayedRejectionCount.Add(-1)
	s.metrics.observeRequests(requestClass{operation: r.operation, code: wire.Code_OVERLOADED}, time.Since(r.startTime), 1)
	encoded := s.getLimitError()
	response := encoded.json
	if r.isGRPC {
		response = encoded.grpc
	}
	_ = r.request.Send(response) // It fails only if the client has gone.
}
