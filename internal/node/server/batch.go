package server

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/protoscan"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/wire"
)

// MaxBatchOperations is the limit on operations in one OperationBatch.
const MaxBatchOperations = 8192

// Field numbers of OperationBatch.operations, Operation.tag, Operation.transfer and Operation.get_account.
const (
	operationsFieldNumber = 1
	tagFieldNumber        = 1
	transferFieldNumber   = 5
	getAccountFieldNumber = 6
)

var (
	batchSchema     = requestSchemas[new(pb.OperationBatch).ProtoReflect().Descriptor()]
	operationSchema = batchSchema.fields[operationsFieldNumber].message
	// The pools keep an idle stream from holding the memory of its largest batch.
	batchMemoryPool = sync.Pool{New: func() any { return new(batchMemory) }}
	rendererPool    = sync.Pool{New: func() any { return new(resultRenderer) }}
)

// boundedBatch decodes an OperationBatch only if it has at most MaxBatchOperations, and of an operation that fails its scan only the tag.
//
// A batch of transfers and account reads takes one allocation: a copy of the message, into which all strings point.
// The operations themselves are valid until releaseMemory, or the next message.
type boundedBatch struct {
	batch          pb.OperationBatch
	operationCount int
	// size and elementCount are those of the message.
	size, elementCount int
	// scanErr is the failure of the scan of the batch's own fields, and operationErrors has those of its operations, by index.
	scanErr         error
	operationErrors map[int]error
	memory          *batchMemory
}

type batchMemory struct {
	slots      []operationSlot
	operations []*pb.Operation
}

type operationSlot struct {
	operation pb.Operation
	variant   pb.Operation_Transfer
	transfer  pb.TransferRequest

	readVariant pb.Operation_GetAccount
	read        pb.GetAccountRequest
}

// releaseMemory empties b.
func (b *boundedBatch) releaseMemory() {
	if b.memory != nil {
		clear(b.memory.slots)
		batchMemoryPool.Put(b.memory)
	}
	*b = boundedBatch{}
}

// UnmarshalVT is called by Codec.
func (b *boundedBatch) UnmarshalVT(data []byte) error {
	b.releaseMemory()
	if b.operationCount, b.size = protoscan.CountFields(data, operationsFieldNumber), len(data); b.operationCount > MaxBatchOperations {
		return nil
	}
	b.memory = batchMemoryPool.Get().(*batchMemory)
	b.memory.slots = slices.Grow(b.memory.slots[:0], b.operationCount)[:b.operationCount]
	b.memory.operations = slices.Grow(b.memory.operations[:0], b.operationCount)
	b.batch.Operations = b.memory.operations
	return protoscan.VisitElements(bytes.Clone(data), operationsFieldNumber, b.appendOperation, b.decodeField)
}

// decodeField takes one field of the batch other than an operation.
func (b *boundedBatch) decodeField(field []byte) error {
	if b.scanErr != nil {
		return nil
	}
	if _, b.scanErr = batchSchema.scanMessage(field); b.scanErr != nil {
		return nil
	}
	return b.batch.UnmarshalVTUnsafe(field)
}

func (b *boundedBatch) appendOperation(body []byte) error {
	index := len(b.batch.Operations)
	slot := &b.memory.slots[index]
	b.batch.Operations = append(b.batch.Operations, &slot.operation)
	elementCount, scanErr := operationSchema.scanMessage(body)
	if scanErr != nil {
		if b.operationErrors == nil {
			b.operationErrors = map[int]error{}
		}
		b.operationErrors[index], slot.operation.Tag = scanErr, protoscan.FindVarint(body, tagFieldNumber)
		return nil
	}
	b.elementCount += elementCount
	if err := checkElementCount(b.elementCount); err != nil {
		return err
	}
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

// getTimeoutMs returns the timeout of the operations, which convertBatch checks.
func (b *boundedBatch) getTimeoutMs(options *callOptions) uint32 {
	return cmp.Or(b.batch.TimeoutMs, roundUpToMilliseconds(cmp.Or(options.timeout, DefaultTimeout)))
}

// estimateOperationSize returns the average memory of an operation in flight that the limits on their number do not bound.
func (b *boundedBatch) estimateOperationSize(options *callOptions) int {
	size := b.size + b.elementCount*elementCharge
	// An operation with a token of its own gets a copy of the shared one.
	sharedSize := min(len(options.token)+len(b.batch.ConsistencyToken), token.MaxElements*maxUnpaddedElementSize)
	for _, operation := range b.batch.Operations {
		if operation.ConsistencyToken != "" {
			size += sharedSize
		}
	}
	return size / max(1, len(b.batch.Operations))
}

// convertBatch returns the valid operations of message as requests with their tags, and the others as rejections.
func (s *service) convertBatch(
	message *boundedBatch, options *callOptions,
) (requests []*wire.Request, tags []uint64, rejections []completion) {
	batch, batchErr, timeoutMs := &message.batch, message.scanErr, message.getTimeoutMs(options)
	batchToken := s.converter.newBatchToken(options.token, batch)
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
		if scanErr := message.operationErrors[index]; scanErr != nil {
			err = scanErr
		} else if !options.scope.Allows(scope) {
			err = options.requireScope(scope)
		} else if err == nil {
			err = cmp.Or(s.converter.ConvertOperation(operation, &slot.request), s.converter.checkSecondRegion(&slot.request))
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
		slot.result.Response = &pb.Result_Error{Error: newOperationError(err, selectRetryDelay(c.response, r.retryDelay))}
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
