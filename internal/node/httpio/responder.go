package httpio

import (
	"context"
	"math"
	"sync"
	"time"
)

// Task is work that must not block.
type Task interface{ Run() }

// connectionTask is a Task for a request of connection.
type connectionTask struct {
	connection *connection
	task       Task
}

func (t connectionTask) run() {
	defer t.connection.closeAfterPanic()
	t.task.Run()
}

// responder is the only writer of its connections. It runs all queued tasks before it writes, so the responses to one turn of
// the node's event loop take one packet per connection.
type responder struct {
	ready chan struct{}

	mutex sync.Mutex
	tasks []connectionTask
	// unflushed lists the connections that have output.
	unflushed []*connection
	// delayed lists the connections whose output has been delayed since delayTimer last fired. It next fires at delayDeadline.
	delayed       []*connection
	delayTimer    *time.Timer
	delayDeadline time.Time
	// isAwake means that the goroutine will look at the queues again without a signal. After isStopped, tasks get their own.
	isAwake, isStopped bool
}

func (r *responder) start(ctx context.Context) {
	r.ready, r.delayTimer = make(chan struct{}, 1), time.AfterFunc(math.MaxInt64, r.endDelays)
	context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isStopped = true
		r.delayTimer.Stop()
		close(r.ready)
	})
	go func() {
		var tasks []connectionTask
		var connections []*connection
		for range r.ready {
			for hasWork := true; hasWork; hasWork = r.checkForWork() {
				tasks = exchangeQueue(&r.mutex, &r.tasks, tasks)
				for _, task := range tasks {
					task.run()
				}
				connections = exchangeQueue(&r.mutex, &r.unflushed, connections)
				for _, c := range connections {
					c.flushOutput()
				}
				clear(tasks)
				clear(connections)
			}
		}
	}()
}

// exchangeQueue returns the elements of queue, which continues in the memory of spare.
func exchangeQueue[T any](mutex *sync.Mutex, queue *[]T, spare []T) []T {
	mutex.Lock()
	defer mutex.Unlock()
	*queue, spare = spare[:0], *queue
	return spare
}

func (r *responder) checkForWork() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAwake = len(r.tasks)+len(r.unflushed) > 0
	return r.isAwake
}

func (r *responder) wakeLocked() {
	if !r.isAwake && !r.isStopped {
		r.isAwake = true
		signal(r.ready)
	}
}

func (r *responder) addTask(task connectionTask) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		go task.run()
		return
	}
	r.tasks = append(r.tasks, task)
	r.wakeLocked()
}

func (r *responder) addConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unflushed = append(r.unflushed, c)
	r.wakeLocked()
}
