package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// MaxStreamOperations is the limit on a stream's operations whose results have not been sent.
	MaxStreamOperations = 4 * MaxBatchOperations
	// These keep a message of results below gRPC's default receive limit of 4 MiB.
	maxResultsPerMessage     = 512
	maxResultBytesPerMessage = 2 << 20
	// maxIdleCompletions is the capacity of a list of completions that a stream keeps while it has no operation in flight.
	maxIdleCompletions = 64
)

// LeaderTracker is a Backend that knows when a shard's leader changes.
type LeaderTracker interface {
	// GetLeaderVersion returns the value of ResultBatch.leader_version.
	GetLeaderVersion() uint32
	// CanServe is false while the node has no working storage, or knows no leader.
	CanServe() bool
}

// completion is a finished operation. Either err is set, or request and response are.
type completion struct {
	tag      uint64
	request  *wire.Request
	response *wire.Response
	err      error
	// startTime is the server's uptime when the batch arrived.
	startTime time.Duration
	// charge is the operation's part of the stream's httpio.Request.AddCharge.
	charge int
}

// executeStream serves one Execute call with two goroutines.
//
// The receiver validates a batch and submits it in one call. The backend's callback only appends to completions. The
// sender takes all completions at once, so results coalesce while it is busy. With a Batch-Interval it also
// waits that long after a message, unless every operation is complete: results then take no more messages than the
// requests did. On a stream that the node paces, only results that are not urgent wait (pace.Advice.IsUrgent).
//
// An operation counts as in flight until its result is sent. At the limit, and while the client leaves its results unread, the
// receiver stops reading, and HTTP/2 flow control blocks the client.
type executeStream struct {
	service *service
	stream  pb.Ledger_ExecuteServer
	// advice is the node's for the last batch. Without Accept-Pace, it has no BatchInterval.
	advice atomic.Pointer[pace.Advice]

	mutex         sync.Mutex
	senderReady   sync.Cond
	receiverReady sync.Cond
	completions   []completion
	inFlightCount int
	// hasUrgentResult means that completions must be sent at once.
	hasUrgentResult bool
	// isProbePending is set by an empty batch, with which a client tests whether the node is running.
	isProbePending bool
	// unansweredProbeCount is the number of empty batches that have had no empty answer.
	unansweredProbeCount atomic.Int64
	// closeReason is set once the stream takes no more batches; io.EOF if the client has finished.
	closeReason error
	// answerTime is that of the last message.
	answerTime time.Time
	// intervalTimer wakes the sender at the end of the batch interval.
	intervalTimer *time.Timer
}

func (s *service) Execute(stream pb.Ledger_ExecuteServer) error {
	e := &executeStream{service: s, stream: stream}
	e.senderReady.L, e.receiverReady.L = &e.mutex, &e.mutex
	e.advice.Store(new(pace.Advice))
	s.pacer.AddStreams(1)
	defer s.pacer.AddStreams(-1)
	defer context.AfterFunc(s.stopping, func() {
		e.closeInput(status.Error(codes.Unavailable, "the node is stopping; retry on another node with the same ID"))
	})()
	if revoked := getCallOptions(stream.Context()).revoked; revoked != nil {
		defer context.AfterFunc(revoked, func() {
			e.closeInput(cmp.Or(s.checkToken(getCallOptions(stream.Context())), errTokenChanged))
		})()
	}
	go func() { e.closeInput(e.receiveBatches()) }()
	err := e.sendResults()
	e.closeInput(err)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// closeInput stops the receiver. The sender returns the first reason after the operations in flight have completed.
func (e *executeStream) closeInput(reason error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.closeReason == nil {
		e.closeReason = reason
	}
	e.senderReady.Signal()
	e.receiverReady.Signal()
}

func (e *executeStream) receiveBatches() (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = e.service.reportPanic(pb.Ledger_Execute_FullMethodName, failure)
			getCallOptions(e.stream.Context()).call.Cancel() // The operations of the last batch have no results.
		}
	}()
	options := getCallOptions(e.stream.Context())
	var message boundedBatch
	var activity pace.Stream
	for {
		message.releaseMemory()
		if err := e.stream.RecvMsg(&message); err != nil {
			return err
		}
		startTime := e.service.getUptime()
		if message.operationCount > MaxBatchOperations {
			return newFieldError("operations length", message.operationCount, "the limit is %d", MaxBatchOperations)
		}
		charge := message.estimateOperationSize(options)
		options.call.addCharge(charge * len(message.batch.Operations))
		if err := e.reserveCapacity(len(message.batch.Operations)); err != nil {
			return err
		}
		advice := new(e.service.pacer.ObserveBatch(&activity, len(message.batch.Operations), startTime))
		if !options.acceptsPace {
			advice.BatchInterval = 0
		}
		e.advice.Store(advice)
		if len(message.batch.Operations) == 0 {
			e.scheduleProbeAnswer()
			continue
		}
		requests, tags, rejections := e.service.convertBatch(&message, options)
		for index := range rejections {
			rejections[index].charge = charge
		}
		e.rejectOperations(advice.BatchInterval > 0, rejections, message.getTimeoutMs(options))
		if len(requests) > 0 {
			var hasResult atomic.Bool
			e.service.backend.Submit(requests, e.service.startTime.Add(startTime), func(index int, response *wire.Response) {
				isUrgent := advice.IsUrgent(requests[index], response, !hasResult.Swap(true))
				e.appendCompletions(isUrgent, completion{tag: tags[index], request: requests[index], response: response, startTime: startTime, charge: charge})
			})
		}
	}
}

// reserveCapacity blocks until operationCount more operations may be in flight, or returns the stream's close reason.
func (e *executeStream) reserveCapacity(operationCount int) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.closeReason == nil && e.inFlightCount+operationCount > MaxStreamOperations {
		e.receiverReady.Wait()
	}
	if e.closeReason == nil {
		e.inFlightCount += operationCount
	}
	return e.closeReason
}

func (e *executeStream) appendCompletions(isUrgent bool, completions ...completion) {
	e.mutex.Lock()
	wasEmpty := len(e.completions) == 0
	e.completions = append(e.completions, completions...)
	isLast := len(e.completions) == e.inFlightCount
	isFirstUrgent := isUrgent && !e.hasUrgentResult
	e.hasUrgentResult = e.hasUrgentResult || isUrgent
	e.mutex.Unlock()
	if wasEmpty || isLast || isFirstUrgent {
		e.senderReady.Signal()
	}
}

func (e *executeStream) scheduleProbeAnswer() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isProbePending = true
	e.unansweredProbeCount.Add(1)
	e.senderReady.Signal()
}

// exchangeCompletions releases the capacity of the sent completions and reuses their slice. It blocks until there is
// a probe, an urgent result, or new completions and either their time has come or no others can follow. It returns
// the close reason when the stream is finished, and the context's status when the call ends before that.
func (e *executeStream) exchangeCompletions(sent []completion, interval time.Duration) ([]completion, error) {
	clear(sent)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.inFlightCount -= len(sent)
	e.receiverReady.Signal()
	if e.inFlightCount == 0 && max(cap(sent), cap(e.completions)) > maxIdleCompletions {
		sent, e.completions = nil, nil
	}
	for len(e.completions) == 0 && !e.isProbePending {
		if e.closeReason != nil && e.inFlightCount == 0 {
			return nil, e.closeReason
		}
		// The close reason may be io.EOF, whose status OK would claim that every operation has had its result.
		if err := e.stream.Context().Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		e.senderReady.Wait()
	}
	messageAge := time.Since(e.answerTime)
	sendTime := time.Now().Add(max(0, interval-messageAge, e.advice.Load().GetAnswerDelay(messageAge)))
	for len(e.completions) < e.inFlightCount && !e.isProbePending && !e.hasUrgentResult {
		delay := time.Until(sendTime)
		if delay <= 0 {
			break
		}
		e.waitForSignal(delay)
	}
	completions := e.completions
	e.answerTime = time.Now()
	e.completions, e.isProbePending, e.hasUrgentResult = sent[:0], false, false
	return completions, nil
}

// waitForSignal is senderReady.Wait with a timeout.
func (e *executeStream) waitForSignal(timeout time.Duration) {
	if e.intervalTimer == nil {
		e.intervalTimer = time.AfterFunc(timeout, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.senderReady.Signal()
		})
	} else {
		e.intervalTimer.Reset(timeout)
	}
	e.senderReady.Wait()
	e.intervalTimer.Stop()
}

func (e *executeStream) sendResults() error {
	ctx := e.stream.Context()
	defer context.AfterFunc(ctx, func() { e.closeInput(status.FromContextError(ctx.Err()).Err()) })()
	options := getCallOptions(ctx)
	var completions []completion
	for {
		var err error
		if completions, err = e.exchangeCompletions(completions, options.batchInterval); err != nil {
			return err
		}
		e.service.metrics.observeCompletions(completions, e.service.getUptime())
		e.service.finishStreamTimings(completions)
		advice := e.advice.Load()
		for range e.unansweredProbeCount.Swap(0) {
			if err := e.sendMessage(&pb.ResultBatch{}, advice); err != nil {
				return err
			}
		}
		if err := e.sendCompletions(completions, advice, options); err != nil {
			return err
		}
	}
}

func (e *executeStream) sendCompletions(completions []completion, advice *pace.Advice, options *callOptions) error {
	tokenErr, charge := e.service.checkToken(options), 0
	for index := range completions {
		finished := &completions[index]
		if charge += finished.charge; tokenErr != nil && finished.err == nil && isRead(finished.request) {
			finished.err = tokenErr
		}
	}
	options.call.addCharge(-charge)
	renderer := rendererPool.Get().(*resultRenderer)
	defer rendererPool.Put(renderer)
	renderer.converter, renderer.retryDelay = e.service.converter, e.service.queue.getRetryDelay()
	for len(completions) > 0 {
		count := countMessageResults(completions)
		if err := e.sendMessage(renderer.renderResults(completions[:count]), advice); err != nil {
			return err
		}
		completions = completions[count:]
	}
	return nil
}

func (e *executeStream) sendMessage(message *pb.ResultBatch, advice *pace.Advice) error {
	message.BatchIntervalUs, message.PrefersGateways, message.NotServing = uint32(advice.BatchInterval.Microseconds()), advice.PrefersGateways, advice.IsNotServing
	message.LoadPercent, message.StreamCount, message.SettingsDigest = uint32(100*advice.Utilization), uint32(advice.StreamCount), advice.SettingsDigest
	if tracker, isTracker := e.service.backend.(LeaderTracker); isTracker {
		message.LeaderVersion = tracker.GetLeaderVersion()
		message.NotServing = message.NotServing || !tracker.CanServe() && getCallOptions(e.stream.Context()).acceptsNotServing
	}
	return e.stream.Send(message)
}

// countMessageResults returns how many leading completions fit in one message.
func countMessageResults(completions []completion) (count int) {
	for byteCount := 0; count < min(len(completions), maxResultsPerMessage) && byteCount < maxResultBytesPerMessage; count++ {
		byteCount += completions[count].response.SizeVT()
	}
	return count
}
