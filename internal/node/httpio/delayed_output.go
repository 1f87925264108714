package httpio

import "time"

// A packet costs a small machine more than the request in it, and a client acknowledges two consecutive ones with a third. So a
// response with a MaxDelay waits for the next other output of its connection (journal/stalls.md).

// sendDelayedLocked is http2Connection.sendLocked for such a response.
func (c *connection) sendDelayedLocked(request *Request, part *Response) {
	if c.output == nil {
		c.output, c.isDelayed = outputPool.Get().(*[]byte), true
		c.responder.addDelayedConnection(c, part.MaxDelay)
	}
	// getOutputLocked would end the delay.
	isDelayed := c.isDelayed
	c.isDelayed = false
	c.http2.sendLocked(request, part)
	c.isDelayed = isDelayed
}

// endDelayLocked schedules the flush of c.output, if that is delayed.
func (c *connection) endDelayLocked() {
	if c.isDelayed {
		c.isDelayed = false
		c.responder.addConnection(c)
	}
}

func (r *responder) addDelayedConnection(c *connection, maxDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if deadline := time.Now().Add(maxDelay); len(r.delayed) == 0 || deadline.Before(r.delayDeadline) {
		r.delayDeadline = deadline
		r.delayTimer.Reset(maxDelay)
	}
	r.delayed = append(r.delayed, c)
}

// endDelays runs at the earliest deadline, and ends all delays: each packet of a burst costs less than one that is sent alone.
func (r *responder) endDelays() {
	for _, c := range exchangeQueue(&r.mutex, &r.delayed, nil) {
		c.mutex.Lock()
		c.endDelayLocked()
		c.mutex.Unlock()
	}
}
