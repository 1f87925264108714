package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// ErrRecord means that [Options.Record] has failed. Unless the error is an [UnknownOutcomeError], the write was not sent.
var ErrRecord = errors.New("cannot write the record")

// recorder writes the lines that `escrowdb replay` reads. All lines that arrive during one Write share the next, so a writer that
// syncs each costs latency, and no throughput.
type recorder struct {
	writer io.Writer

	mutex sync.Mutex
	lines []byte
	// callbacks wait for lines.
	callbacks []func(error)
	// finished is nil unless a goroutine is writing.
	finished chan struct{}
	isClosed bool
	// mayBeTorn means that the last Write has failed. It belongs to the writing goroutine.
	mayBeTorn bool
}

// addLines calls done once lines are written.
func (r *recorder) addLines(lines []byte, done func(error)) {
	r.mutex.Lock()
	if r.isClosed {
		r.mutex.Unlock()
		done(ErrClosed)
		return
	}
	defer r.mutex.Unlock()
	r.lines, r.callbacks = append(r.lines, lines...), append(r.callbacks, done)
	if r.finished == nil {
		r.finished = make(chan struct{})
		go r.writeLines()
	}
}

func (r *recorder) writeLines() {
	for {
		r.mutex.Lock()
		lines, callbacks := r.lines, r.callbacks
		if r.lines, r.callbacks = nil, nil; len(callbacks) == 0 {
			close(r.finished)
			r.finished = nil
			r.mutex.Unlock()
			return
		}
		r.mutex.Unlock()
		if r.mayBeTorn {
			lines = append([]byte{'\n'}, lines...)
		}
		_, err := r.writer.Write(lines)
		if r.mayBeTorn = err != nil; err != nil {
			err = fmt.Errorf("%w: %w", ErrRecord, err)
		}
		for _, done := range callbacks {
			done(err)
		}
	}
}

// closeRecord returns once no line is queued. The writer gets no later one, since its owner may close it.
func (r *recorder) closeRecord() {
	r.mutex.Lock()
	r.isClosed = true
	finished := r.finished
	r.mutex.Unlock()
	if finished != nil {
		<-finished
	}
}

func marshalRecordField(message proto.Message) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
}

func appendRecordLine(lines, request, answer []byte) []byte {
	return fmt.Appendf(lines, "{\"request\":%s,\"answer\":%s}\n", request, answer)
}

// recordAndDispatch dispatches the reads among operations at once, and the writes when the record has their requests.
func (c *Client) recordAndDispatch(operations []*operation, requests []*pb.Operation, now time.Time) {
	var reads, writes []*operation
	var lines []byte
	for _, pending := range operations {
		if pending.writeID == "" {
			reads = append(reads, pending)
			continue
		}
		request, err := marshalRecordField(&pb.Operation{Request: requests[pending.index].GetRequest()})
		if err != nil {
			c.completeOperation(pending, nil, fmt.Errorf("%w: operations[%d]: %w", ErrInvalid, pending.index, err))
			continue
		}
		pending.record, writes, lines = &recordState{request: request}, append(writes, pending), appendRecordLine(lines, request, []byte("null"))
	}
	if c.dispatchOperations(reads, now); len(writes) == 0 {
		return
	}
	c.recorder.addLines(lines, func(err error) {
		if err == nil {
			c.dispatchOperations(writes, time.Now())
			return
		}
		for _, pending := range writes {
			if errors.Is(err, ErrRecord) {
				c.completeOperation(pending, nil, err)
			} else {
				c.abandonOperation(pending, err)
			}
		}
	})
}

// recordState belongs to a write whose request is in the record.
type recordState struct {
	request []byte
	// hasLocalOutcome is also set while that is being requested.
	hasLocalOutcome atomic.Bool
}

// recordAndComplete completes a write when the record has its answer, which is result, or else the final error failure.
func (c *Client) recordAndComplete(pending *operation, result *pb.Result, failure *attemptError) {
	var answer proto.Message = result.GetWrite()
	if failure != nil {
		answer = &pb.OperationError{Code: int32(failure.code), Message: failure.message}
	}
	complete := func(err error) {
		switch {
		case failure != nil:
			c.completeOperation(pending, nil, failure)
		case err != nil:
			c.completeOperation(pending, nil, newNoAnswerError(pending.writeID, err))
		default:
			c.completeOperation(pending, result, nil)
		}
	}
	if encoded, err := marshalRecordField(answer); err != nil {
		complete(fmt.Errorf("%w: %w", ErrRecord, err))
	} else {
		c.recorder.addLines(appendRecordLine(nil, pending.record.request, encoded), complete)
	}
}

// recordLocalOutcome repeats, without its durability, a write that no second region has acknowledged. Later payments can spend its credits,
// and their replay then needs its answer. The repeat is exempt from MaxPendingOperations, which such writes can fill.
func (c *Client) recordLocalOutcome(pending *operation) {
	request, record := new(pb.Operation), pending.record
	if record == nil || record.hasLocalOutcome.Swap(true) || request.UnmarshalVT(pending.body) != nil {
		return
	}
	request.SetDurability(OneRegion)
	c.submitOperations(context.Background(), []*pb.Operation{request}, SubmitOptions{}, math.MaxInt64, func(_ int, _ *pb.Result, err error) {
		record.hasLocalOutcome.Store(err == nil)
	})
}
