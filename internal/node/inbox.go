package node

import (
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	maxQueuedFrameSize = 128 << 20
	// frameOverhead makes the size limit bound the number of small frames too.
	frameOverhead         = 64
	maxQueuedRequestCount = 1 << 16
	// freezeAllowance is added to that for a single freeze or unfreeze, which must take effect during an overload too.
	freezeAllowance = 1 << 9
	// maxRequestsPerIteration keeps a backlog of client requests from delaying Raft messages and ticks. On a
	// saturated node, iterations grow until they reach it, so it must keep them well below the election timeout.
	maxRequestsPerIteration = 1 << 9
)

type frame struct {
	from    config.NodeID
	payload []byte
}

// completion is the result of scheduled disk work.
type completion struct {
	done func()
	err  error
}

// inputs is what one iteration of the event loop processes.
type inputs struct {
	completions []completion
	frames      []frame
	submissions []*submission
	// backlogDelay is the age of the oldest submission that was left in the queue, or 0.
	backlogDelay time.Duration
}

// reset keeps the slices' capacity and releases their elements.
func (i *inputs) reset() {
	clear(i.completions)
	clear(i.frames)
	clear(i.submissions)
	*i = inputs{completions: i.completions[:0], frames: i.frames[:0], submissions: i.submissions[:0]}
}

// inbox queues the event loop's inputs. Producers never block, and only the first input after a take signals the loop.
type inbox struct {
	ready chan struct{}

	mutex             sync.Mutex
	queued            inputs
	signaled          bool
	frameSize         int
	requestCount      int
	droppedFrameCount uint64
}

func newInbox() *inbox { return &inbox{ready: make(chan struct{}, 1)} }

func (i *inbox) signalLocked() {
	if !i.signaled {
		i.signaled = true
		select {
		case i.ready <- struct{}{}:
		default:
		}
	}
}

// addFrame drops the frame if the queue is full.
func (i *inbox) addFrame(from config.NodeID, payload []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	size := frameOverhead + len(payload)
	if i.frameSize+size > maxQueuedFrameSize {
		i.droppedFrameCount++
		return
	}
	i.frameSize += size
	i.queued.frames = append(i.queued.frames, frame{from, payload})
	i.signalLocked()
}

// addSubmission returns false if the queue is full.
func (i *inbox) addSubmission(submission *submission) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	limit := maxQueuedRequestCount
	if len(submission.requests) == 1 && submission.requests[0].IsFreezeChange() {
		limit += freezeAllowance
	}
	if i.requestCount+len(submission.requests) > limit {
		return false
	}
	i.requestCount += len(submission.requests)
	i.queued.submissions = append(i.queued.submissions, submission)
	i.signalLocked()
	return true
}

// addCompletion needs no limit, because the host bounds the work that it schedules.
func (i *inbox) addCompletion(result completion) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.queued.completions = append(i.queued.completions, result)
	i.signalLocked()
}

// takeInputs replaces the contents of batch with the queued inputs.
func (i *inbox) takeInputs(batch *inputs) {
	batch.reset()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	*batch, i.queued = i.queued, *batch
	i.signaled, i.frameSize = false, 0
	select {
	case <-i.ready:
	default:
	}
	takenCount := 0
	for index, submission := range batch.submissions {
		if takenCount >= maxRequestsPerIteration {
			i.queued.submissions = append(i.queued.submissions, batch.submissions[index:]...)
			clear(batch.submissions[index:])
			batch.submissions, batch.backlogDelay = batch.submissions[:index], time.Since(submission.startTime)
			i.signalLocked()
			break
		}
		takenCount += len(submission.requests)
	}
	i.requestCount -= takenCount
}

// discardCompletions removes the completions of a closed host, whose scheduler has stopped.
func (i *inbox) discardCompletions() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.queued.completions = nil
}

func (i *inbox) getDroppedFrameCount() uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.droppedFrameCount
}
