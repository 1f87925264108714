package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// SubmitOptions applies to all operations of one [Client.Submit].
type SubmitOptions struct {
	// ConsistencyToken, if not empty, is sent instead of the client's token.
	ConsistencyToken string
	// OmitClientToken sends no token when ConsistencyToken is empty.
	OmitClientToken bool
	// Timeout, if positive, limits the operations, retries included, as a context deadline would. It needs no timer.
	Timeout time.Duration
}

// call is what the operations of one Submit, or the attempts of one unary call, share. It is immutable.
type call struct {
	ctx                 context.Context
	startTime, deadline time.Time
	token               tokenChoice
	done                func(index int, result *pb.Result, err error)
}

func (c *Client) newCall(ctx context.Context, options SubmitOptions, now time.Time) (*call, error) {
	deadline, hasDeadline := ctx.Deadline()
	switch {
	case options.Timeout > 0 && (!hasDeadline || options.Timeout < deadline.Sub(now)):
		deadline = now.Add(options.Timeout)
	case !hasDeadline:
		deadline = now.Add(c.options.Timeout)
	}
	var buffer tokenBuffer
	_, err := parseToken(options.ConsistencyToken, &buffer)
	isFixed := options.OmitClientToken || options.ConsistencyToken != "" || c.options.DisableConsistencyToken
	return &call{ctx: ctx, startTime: now, deadline: deadline, token: tokenChoice{isFixed, options.ConsistencyToken}}, err
}

// checkExpiry returns the reason to stop working on the call, or nil.
func (c *call) checkExpiry(now time.Time) error {
	if !now.Before(c.deadline) {
		return context.DeadlineExceeded
	}
	return c.ctx.Err()
}

// operation is a submitted operation that is not complete.
//
// At any time it has one owner: a node's table, the retry queue, or the goroutine that removed it from one of those
// under their lock. Only the owner changes or completes it, so its callback runs exactly once. A node's sender may
// still read call, body and the tokens after that, which are immutable.
type operation struct {
	call *call
	// body is the encoded Operation, which every attempt sends unchanged.
	body      []byte
	index     int
	callerTag uint64
	accountID string
	// writeID is the idempotency key of a write, and empty for a read.
	writeID string
	// token is the one that the caller has chosen. It is sent as batchToken, or as appendedToken after body; see assignToken.
	token, batchToken tokenChoice
	appendedToken     string
	// record is nil for a read, and without Options.Record.
	record *recordState

	failureCount int
	lastError    *attemptError
	lastNode     *node
	// isSentRead means that the current attempt counts toward maxSentReads.
	isSentRead       bool
	needsTwoRegions  bool
	matchesAnyRegion bool
	hasMintedID      bool
	wasSent          bool
	readKind         timing.ReadKind
	// dueTime is the deadline of the current attempt or, in the retry queue, when to start the next.
	dueTime time.Time
	// sendDelay runs from the start of the call until the last attempt was sent.
	sendDelay time.Duration
}

// Submit starts operations and returns without waiting. It is the core of the blocking methods, for bulk use.
//
// An operation's own ConsistencyToken is sent instead of the client's.
//
// A payment with an empty ID gets a minted one, written into the caller's message. If operations lists that message again, the later
// element fails with [ErrInvalid]. Submit keeps no reference to the messages. The operations are independent, and execute in any order.
//
// done is called exactly once per operation, with its index in operations and either a result, which is never an
// OperationError, or an error as the blocking methods return it. A refusal is a result with the status [Refused], not
// an error. done is called concurrently from the client's goroutines, or from Submit itself. It must not block, and may
// call Submit. A deadline or cancellation is noticed within about 20 ms.
func (c *Client) Submit(
	ctx context.Context, operations []*pb.Operation, options SubmitOptions,
	done func(index int, result *pb.Result, err error),
) {
	c.submitOperations(ctx, operations, options, int64(c.options.MaxPendingOperations), done)
}

// submitOperations is Submit with the limit maxPendingCount on the pending operations.
func (c *Client) submitOperations(
	ctx context.Context, operations []*pb.Operation, options SubmitOptions, maxPendingCount int64,
	done func(index int, result *pb.Result, err error),
) {
	c = c.getCurrent()
	now := time.Now()
	shared, err := c.newCall(ctx, options, now)
	shared.done = done
	if err == nil {
		err = c.reserveCapacity(len(operations), maxPendingCount)
	}
	if err != nil {
		for index := range operations {
			c.reportFailure(shared, index, err)
		}
		return
	}

	states := make([]operation, len(operations))
	bodySize := 0
	for index, request := range operations {
		state := &states[index]
		state.call, state.index, state.callerTag = shared, index, request.GetTag()
		state.accountID, state.writeID, state.hasMintedID = c.assignID(request, now)
		state.needsTwoRegions, state.readKind = request.GetDurability() == TwoRegions, getReadKind(request)
		state.matchesAnyRegion = request.GetMatchAnyRegion()
		bodySize += request.SizeVT()
	}
	bodies := make([]byte, bodySize)
	accepted := make([]*operation, 0, len(operations))
	repeatedIndexes := findRepeatedMessages(states)
	for index, request := range operations {
		state := &states[index]
		if first, isRepeated := repeatedIndexes[index]; isRepeated {
			c.completeOperation(state, nil, fmt.Errorf("%w: operations[%d] is the same message as operations[%d], so both would get one ID; "+
				"use one message per payment", ErrInvalid, index, first))
			continue
		}
		if state.body, bodies, err = encodeOperation(request, bodies); err != nil {
			c.completeOperation(state, nil, fmt.Errorf("%w: operations[%d]: %w", ErrInvalid, index, err))
			continue
		}
		if err := c.assignToken(state, request); err != nil {
			c.completeOperation(state, nil, err)
			continue
		}
		accepted = append(accepted, state)
	}
	if c.recorder != nil {
		c.recordAndDispatch(accepted, operations, now)
	} else {
		c.dispatchOperations(accepted, now)
	}
}

// findRepeatedMessages maps the index of each operation whose ID was minted for an earlier one of states to the index of that.
func findRepeatedMessages(states []operation) (repeatedIndexes map[int]int) {
	hasMintedID, hasLaterID := false, false
	for index := range states {
		hasMintedID = hasMintedID || states[index].hasMintedID
		hasLaterID = hasLaterID || hasMintedID && !states[index].hasMintedID && states[index].writeID != ""
	}
	if !hasLaterID {
		return nil
	}
	repeatedIndexes, mintedIndexes := map[int]int{}, map[string]int{}
	for index := range states {
		if state := &states[index]; state.hasMintedID {
			mintedIndexes[state.writeID] = index
		} else if first, found := mintedIndexes[state.writeID]; found {
			repeatedIndexes[index] = first
		}
	}
	return repeatedIndexes
}

func (c *Client) reserveCapacity(count int, maxPendingCount int64) error {
	if c.pendingCount.Add(int64(count)) > maxPendingCount {
		c.pendingCount.Add(-int64(count))
		return fmt.Errorf("%w: MaxPendingOperations is %d", ErrQueueFull, c.options.MaxPendingOperations)
	}
	c.route.operationCount.Add(int64(count))
	c.monitor.wake()
	return nil
}

// assignID mints the ID of a payment that has none. It returns the account whose shard executes request.
func (c *Client) assignID(request *pb.Operation, now time.Time) (accountID, writeID string, isMinted bool) {
	var paymentID *string
	// An adjustment, capture, void or refund belongs to the region that owns relatedID.
	var relatedID string
	switch {
	case request.GetTransfer() != nil:
		accountID, paymentID = request.GetTransfer().GetAccountId(), &request.GetTransfer().Id
	case request.GetCreateTransaction() != nil:
		accountID, paymentID = getFirstPayer(request.GetCreateTransaction()), &request.GetCreateTransaction().Id
	case request.GetDeposit() != nil:
		accountID, paymentID = request.GetDeposit().GetAccountId(), &request.GetDeposit().Id
	case request.GetWithdraw() != nil:
		accountID, paymentID = request.GetWithdraw().GetAccountId(), &request.GetWithdraw().Id
	case request.GetCreateHold() != nil:
		accountID, paymentID = request.GetCreateHold().GetAccountId(), &request.GetCreateHold().Id
	case request.GetAdjustHold() != nil:
		accountID, paymentID = request.GetAdjustHold().GetAccountId(), &request.GetAdjustHold().Id
		relatedID = request.GetAdjustHold().GetHoldId()
	case request.GetCaptureHold() != nil:
		accountID, paymentID = request.GetCaptureHold().GetAccountId(), &request.GetCaptureHold().Id
		relatedID = request.GetCaptureHold().GetHoldId()
	case request.GetVoidHold() != nil:
		accountID, paymentID = request.GetVoidHold().GetAccountId(), &request.GetVoidHold().Id
		relatedID = request.GetVoidHold().GetHoldId()
	case request.GetRefund() != nil:
		accountID, paymentID = request.GetRefund().GetAccountId(), &request.GetRefund().Id
		relatedID = request.GetRefund().GetPaymentId()
	case request.GetFreezeAccount() != nil:
		accountID, paymentID = request.GetFreezeAccount().GetAccountId(), &request.GetFreezeAccount().Id
	case request.GetUnfreezeAccount() != nil:
		accountID, paymentID = request.GetUnfreezeAccount().GetAccountId(), &request.GetUnfreezeAccount().Id
	case request.GetCloseAccount() != nil:
		accountID, paymentID = request.GetCloseAccount().GetAccountId(), &request.GetCloseAccount().Id
	case request.GetSetRightsRegions() != nil:
		accountID, paymentID = request.GetSetRightsRegions().GetAccountId(), &request.GetSetRightsRegions().Id
	case request.GetCreateAccount() != nil:
		return request.GetCreateAccount().GetId(), request.GetCreateAccount().GetId(), false
	case request.GetGetPayment() != nil:
		return request.GetGetPayment().GetAccountId(), "", false
	default:
		return request.GetGetAccount().GetId(), "", false
	}
	if isMinted = *paymentID == ""; isMinted {
		owner, _ := ids.Split(relatedID)
		*paymentID = ids.MintOrdered(cmp.Or(owner, c.options.Region), now, rand.Uint64)
	}
	return accountID, *paymentID, isMinted
}

// dispatchOperations hands operations to nodes, with one lock acquisition and one wake-up per node.
func (c *Client) dispatchOperations(operations []*operation, now time.Time) {
	if current := c.getCurrent(); current != c {
		c.moveOperations(operations, current, now)
		return
	}
	rotation := c.rotation.Add(1)
	groups := make([][]*operation, len(c.getNodes()))
	var unassigned []*operation
	for _, pending := range operations {
		if cause := pending.call.checkExpiry(now); cause != nil {
			c.abandonOperation(pending, cause)
		} else if target := c.selectNode(pending.accountID, pending.lastNode, rotation); target == nil || target.index >= len(groups) {
			unassigned = append(unassigned, pending)
		} else if pending.matchesAnyRegion && !c.versionCheck.hasVersion6.Load() {
			c.deferUntilVersion6(pending)
		} else {
			groups[target.index] = append(groups[target.index], pending)
		}
	}
	for index, group := range groups {
		if len(group) > 0 && !c.getNodes()[index].enqueueOperations(group, now) {
			unassigned = append(unassigned, group...)
		}
	}
	if len(unassigned) > 0 {
		c.deferUntilNodeRecovers(unassigned)
	}
}

// handleResult completes an operation with a node's answer, or schedules its retry.
func (c *Client) handleResult(pending *operation, source *node, result *pb.Result) {
	if failure := source.getFailure(result); failure != nil {
		if pending.needsTwoRegions && failure.details.GetCause() == pb.ErrorCause_not_replicated {
			c.recordLocalOutcome(pending)
		}
		if failure.isRetryable() && failure.details.GetCause() != pb.ErrorCause_awaiting_replay {
			c.retryOperations([]*operation{pending}, source, failure)
		} else {
			c.rejectOperation(pending, failure)
		}
		return
	}
	if err := c.recordToken(pending, result); err != nil {
		// Confirming the write without its token could give a stale read later.
		c.abandonOperation(pending, fmt.Errorf("node %s returned an unreadable token: %s", source.name, err.Error()))
		return
	}
	if err := pending.checkDurability(source, result); err != nil {
		c.abandonOperation(pending, err)
		return
	}
	result.Tag = pending.callerTag
	if pending.record != nil {
		c.recordAndComplete(pending, result, nil)
		return
	}
	c.completeOperation(pending, result, nil)
}

// rejectOperation completes an operation with a final error.
func (c *Client) rejectOperation(pending *operation, failure *attemptError) {
	c.replaceRejectedToken(failure, pending.token)
	// A node of an earlier release has no other code for a write that a restore may have kept.
	isRestoredWrite := pending.writeID != "" && errors.Is(failure, ErrRestored)
	if failure.isRetryable() || isRestoredWrite || pending.failureCount > 0 && errors.Is(failure, ErrUnauthorized) {
		c.abandonOperation(pending, &lastAttemptError{failure})
		return
	}
	if pending.record != nil {
		c.recordAndComplete(pending, nil, failure)
		return
	}
	c.completeOperation(pending, nil, failure)
}

// abandonOperation completes an operation that has no final answer.
func (c *Client) abandonOperation(pending *operation, cause error) {
	if pending.needsTwoRegions && pending.wasSent && (errors.Is(cause, context.DeadlineExceeded) || errors.Is(cause, context.Canceled)) {
		c.recordLocalOutcomeIfValid(pending) // The call can end before the node reports not_replicated.
	}
	c.completeOperation(pending, nil, newNoAnswerError(pending.writeID, withLastAttempt(cause, c.explainDelay(pending.lastError))))
}

func (c *Client) completeOperation(pending *operation, result *pb.Result, err error) {
	c.pendingCount.Add(-1)
	if err != nil {
		c.reportFailure(pending.call, pending.index, err)
	} else {
		pending.call.done(pending.index, result, nil)
	}
}

// maxNestedFailures bounds the recursion of a callback that submits the next operation to a client that fails it at once.
const maxNestedFailures = 256

// reportFailure calls the callback of failed, on a new goroutine if maxNestedFailures others are running.
func (c *Client) reportFailure(failed *call, index int, err error) {
	defer c.failureCallbackCount.Add(-1)
	if c.failureCallbackCount.Add(1) > maxNestedFailures {
		go failed.done(index, nil, err)
	} else {
		failed.done(index, nil, err)
	}
}
