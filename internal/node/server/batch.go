package server

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/protoscan"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// MaxBatchOperations is the limit on operations in one OperationBatch.
const MaxBatchOperations = 8192

// Field numbers of OperationBatch.operations, Operation.transfer and Operation.get_account.
const (
	operationsFieldNumber = 1
	transferFieldNumber   = 5
	getAccountFieldNumber = 6
)

// boundedBatch decodes an OperationBatch only if it has at most MaxBatchOperations.
//
// A batch of transfers and account reads takes one allocation: a copy of the message, into which all strings point.
// The operations themselves are overwritten by the next message.
type boundedBatch struct {
	batch          pb.OperationBatch
	operationCount int
	slots          []operationSlot
}

type operationSlot struct {
	operation pb.Operation
	variant   pb.Operation_Transfer
	transfer  pb.TransferRequest

	readVariant pb.Operation_GetAccount
	read        pb.GetAccountRequest
}

// UnmarshalVT is called by Codec.
func (b *boundedBatch) UnmarshalVT(data []byte) error {
	b.batch, b.operationCount = pb.OperationBatch{Operations: b.batch.Operations[:0]}, protoscan.CountFields(data, operationsFieldNumber)
	if b.operationCount > MaxBatchOperations {
		return nil
	}
	clear(b.slots)
	b.slots = slices.Grow(b.slots[:0], b.operationCount)[:b.operationCount]
	return protoscan.VisitElements(bytes.Clone(data), operationsFieldNumber, b.appendOperation, b.batch.UnmarshalVTUnsafe)
}

func (b *boundedBatch) appendOperation(body []byte) error {
	slot := &b.slots[len(b.batch.Operations)]
	b.batch.Operations = append(b.batch.Operations, &slot.operation)
	// The decoder fills a variant that is already set.
	switch protoscan.FindField(body, transferFieldNumber, getAccountFieldNumber) {
	case transferFieldNumber:
		slot.variant.Transfer, slot.operation.Request = &slot.transfer, &slot.variant
	case getAccountFieldNumber:
		slot.readVariant.GetAccount, slot.operation.Request = &slot.read, &slot.readVariant
	default:
	}
	return slot.operation.UnmarshalVTUnsafe(body)
}

// convertBatch returns the valid operations of batch as requests with their tags, and the others as rejections.
func (s *service) convertBatch(
	batch *pb.OperationBatch, options *callOptions,
) (requests []*wire.Request, tags []uint64, rejections []completion) {
	batchToken := s.converter.newBatchToken(options.token, batch)
	var batchErr error
	timeoutMs := cmp.Or(batch.TimeoutMs, roundUpToMilliseconds(cmp.Or(options.timeout, DefaultTimeout)))
	if int64(timeoutMs) > timing.MaxRequestTimeout.Milliseconds() {
		batchErr = newFieldError("timeout_ms", timeoutMs, "the limit is %d", timing.MaxRequestTimeout.Milliseconds())
	}

	slab := make([]struct {
		request wire.Request
		payees  [1]*pb.Payee
		payee   pb.Payee
	}, len(batch.Operations))
	requests, tags = make([]*wire.Request, 0, len(slab)), make([]uint64, 0, len(slab))
	for index, operation := range batch.Operations {
		slot := &slab[index]
		slot.request.TimeoutMs, slot.request.Client = timeoutMs, options.client
		scope := config.ScopePayments
		switch operation.Request.(type) {
		case *pb.Operation_GetAccount, *pb.Operation_GetPayment:
			scope = config.ScopeRead
		case *pb.Operation_CreateAccount, *pb.Operation_Deposit, *pb.Operation_Withdraw:
			scope = config.ScopeFunding
		case *pb.Operation_FreezeAccount, *pb.Operation_UnfreezeAccount:
			scope = config.ScopeFreezes
		case *pb.Operation_CloseAccount:
			scope = closureScope
		case *pb.Operation_Transfer:
			slot.payees[0] = &slot.payee
			slot.request.Payees = slot.payees[:]
		}
		err := batchErr
		if !options.scope.Allows(scope) {
			err = options.requireScope(scope)
		} else if err == nil {
			err = s.converter.ConvertOperation(operation, &slot.request)
		}
		if err == nil {
			err = s.converter.attachToken(batchToken, operation, &slot.request)
		}
		if err != nil {
			rejections = append(rejections, completion{tag: operation.Tag, err: err})
			continue
		}
		slot.request.SetTokenName(options.tokenName)
		requests, tags = append(requests, &slot.request), append(tags, operation.Tag)
	}
	return requests, tags, rejections
}

// resultRenderer builds ResultBatch messages in memory that it reuses.
type resultRenderer struct {
	converter *Converter
	message   pb.ResultBatch
	slots     []resultSlot
	// retryDelay is sent with each RESOURCE_EXHAUSTED.
	retryDelay time.Duration
}

type resultSlot struct {
	result  pb.Result
	variant pb.Result_Write
	write   pb.WriteResponse

	accountVariant pb.Result_Account
	account        pb.Account
}

// renderResults returns a message that is valid until the next call. That suffices because Send marshals before it
// returns and the server has no stats handler that could retain the message.
func (r *resultRenderer) renderResults(completions []completion) *pb.ResultBatch {
	if len(r.slots) < len(completions) {
		r.slots = make([]resultSlot, min(2*len(completions), maxResultsPerMessage))
	}
	r.message.Results = r.message.Results[:0]
	for index := range completions {
		r.renderResult(&completions[index], &r.slots[index])
		r.message.Results = append(r.message.Results, &r.slots[index].result)
	}
	return &r.message
}

func (r *resultRenderer) renderResult(c *completion, slot *resultSlot) {
	slot.result.Tag, slot.result.Timing = c.tag, c.response.GetTiming()
	err := c.err
	if err == nil {
		err = convertRequestError(c.request, c.response)
	}
	switch {
	case err != nil:
		slot.result.Response = &pb.Result_Error{Error: newOperationError(err, r.retryDelay)}
	case c.request.Operation == wire.Operation_GET_ACCOUNT:
		slot.accountVariant.Account = r.converter.fillAccountResult(c.request, c.response, &slot.account)
		slot.result.Response = &slot.accountVariant
	case c.request.Operation == wire.Operation_GET_PAYMENT:
		slot.result.Response = &pb.Result_Payment{Payment: r.converter.RenderPayment(c.request, c.response)}
	default:
		r.converter.fillWriteResponse(c.request, c.response, &slot.write)
		slot.variant.Write = &slot.write
		slot.result.Response = &slot.variant
	}
}
