package httpio

import "time"

// deferredFlush is the latest time for a connection's output, which so far has only responses with a MaxDelay.
//
// A packet costs a machine more than the request in it, and a client acknowledges two consecutive ones with a third. Such a response
// therefore waits for the next other output of its connection (journal/stalls.md).
type deferredFlush struct {
	connection *connection
	// deadline is the server's uptime.
	deadline time.Duration
}

// deferOutputLocked gives c an output buffer, and schedules its flush after delay. resumeOutputLocked must follow before the mutex is released.
func (c *connection) deferOutputLocked(delay time.Duration) {
	if c.output == nil {
		c.output, c.flushDeadline = outputPool.Get().(*[]byte), c.server.getUptime()+delay
		c.responder.addDeferredFlush(deferredFlush{c, c.flushDeadline}, delay)
	}
	c.isDeferring = true
}

// resumeOutputLocked lets the next output end the delay.
func (c *connection) resumeOutputLocked() { c.isDeferring = false }

// scheduleFlushLocked ends the delay of c.output, if it has one.
func (c *connection) scheduleFlushLocked() {
	if c.flushDeadline != 0 {
		c.flushDeadline = 0
		c.responder.addConnection(c)
	}
}

func (r *responder) addDeferredFlush(flush deferredFlush, delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deferred = append(r.deferred, flush); r.deferredTimer == nil {
		r.deferredTimer = time.AfterFunc(delay, r.flushDeferredOutput)
	} else if len(r.deferred) == 1 {
		r.deferredTimer.Reset(delay)
	}
}

// flushDeferredOutput ends all delays at once, since each packet of a burst costs less than one that is sent alone.
func (r *responder) flushDeferredOutput() {
	for _, flush := range exchangeQueue(&r.mutex, &r.deferred, nil) {
		flush.connection.mutex.Lock()
		flush.connection.scheduleFlushLocked()
		flush.connection.mutex.Unlock()
	}
}
