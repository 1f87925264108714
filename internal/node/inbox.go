package node

import (
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/fairqueue"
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
	// maxGatewaySizePerIteration does the same for the gateways' frames. It is the size of about as many calls.
	maxGatewaySizePerIteration = 48 << 10
	// maxPartSize is the number of requests that one client gets in its turn, while more wait than an iteration takes.
	maxPartSize = 1 << 6
)

type frame struct {
	from    config.NodeID
	payload []byte
}

func (f frame) getSize() int { return frameOverhead + len(f.payload) }

// completion is the result of scheduled disk work.
type completion struct {
	done func()
	err  error
}

// submissionPart is the requests of a submission from start to below end.
type submissionPart struct {
	*submission
	start, end int
}

// inputs is what one iteration of the event loop processes.
type inputs struct {
	completions []completion
	frames      []frame
	submissions []submissionPart
	// backlogDelay is the age of the oldest of the submissions, or 0 if they have emptied the queue.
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

	mutex  sync.Mutex
	queued inputs
	// backlog has the requests that an iteration has left, by client. requestCount includes them.
	backlog           fairqueue.Queue[uint32, submissionPart]
	signaled          bool
	frameSize         int
	requestCount      int
	droppedFrameCount uint64
	// gatewayFrames has those from gateways, by sender. Their size, gatewaySize, has a limit of its own, so they displace no Raft message.
	gatewayFrames fairqueue.Queue[config.NodeID, frame]
	gatewaySize   int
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
func (i *inbox) addFrame(from config.NodeID, payload []byte, isFromGateway bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch added := (frame{from, payload}); {
	case isFromGateway && i.gatewaySize+added.getSize() <= maxQueuedFrameSize:
		i.gatewaySize += added.getSize()
		i.gatewayFrames.AddItem(from, added)
	case !isFromGateway && i.frameSize+added.getSize() <= maxQueuedFrameSize:
		i.frameSize += added.getSize()
		i.queued.frames = append(i.queued.frames, added)
	default:
		i.droppedFrameCount++
		return
	}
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
	i.queued.submissions = append(i.queued.submissions, submissionPart{submission, 0, len(submission.requests)})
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
	i.takeGatewayFramesLocked(batch)
	if i.backlog.CountItems() == 0 && i.requestCount <= maxRequestsPerIteration {
		i.requestCount = 0
	} else {
		i.takeInTurnLocked(batch)
	}
}

// takeGatewayFramesLocked appends frames from each gateway in turn to those of batch.
func (i *inbox) takeGatewayFramesLocked(batch *inputs) {
	for endSize := max(0, i.gatewaySize-maxGatewaySizePerIteration); i.gatewaySize > endSize; {
		next := i.gatewayFrames.TakeItem()
		batch.frames, i.gatewaySize = append(batch.frames, next), i.gatewaySize-next.getSize()
	}
	if i.gatewaySize > 0 {
		i.signalLocked()
	}
}

// takeInTurnLocked moves the submissions of batch to the backlog, and replaces them with parts from each client in turn.
func (i *inbox) takeInTurnLocked(batch *inputs) {
	for _, whole := range batch.submissions {
		for start := 0; start < whole.end; start += maxPartSize {
			i.backlog.AddItem(whole.requests[0].Client, submissionPart{whole.submission, start, min(start+maxPartSize, whole.end)})
		}
	}
	clear(batch.submissions)
	batch.submissions = batch.submissions[:0]
	takenCount, now := 0, time.Now()
	for takenCount < maxRequestsPerIteration && i.backlog.CountItems() > 0 {
		part := i.backlog.TakeItem()
		batch.submissions, batch.backlogDelay = append(batch.submissions, part), max(batch.backlogDelay, now.Sub(part.startTime))
		takenCount += part.end - part.start
	}
	if i.requestCount -= takenCount; i.requestCount > 0 {
		i.signalLocked()
	} else {
		batch.backlogDelay = 0
	}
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
