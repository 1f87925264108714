package client

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	// MaxBatchOperations is the limit on the operations in one message. Submit splits larger slices.
	MaxBatchOperations = 8192
	// maxBatchBytes limits the operations of one message, and one operation. Exceeding the server's message size
	// limit would break the stream for every call.
	maxBatchBytes = 1 << 20
)

// Field numbers of OperationBatch and Operation.
const (
	batchOperationsField = 1
	batchTokenField      = 2
	batchTimeoutField    = 3
	batchSeparateField   = 4
	operationTagField    = 1
	operationTokenField  = 15
)

// encodeOperation encodes request at the start of buffer, and returns the encoding and the rest of buffer.
func encodeOperation(request *pb.Operation, buffer []byte) (body, rest []byte, err error) {
	size := request.SizeVT()
	if request.GetRequest() == nil {
		return nil, buffer, errors.New("request is not set")
	}
	if err := validateSize(size); err != nil {
		return nil, buffer, err
	}
	_, err = request.MarshalToSizedBufferVT(buffer[:size])
	return buffer[:size], buffer[size:], err
}

// validateEncoding rejects a unary request that gRPC would fail with a code that looks retryable.
func validateEncoding(request proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return cmp.Or(protorange.Range(request.ProtoReflect(), validateUTF8), err)
	}
	return validateSize(len(encoded))
}

func validateUTF8(values protopath.Values) error {
	if text, isString := values.Index(-1).Value.Interface().(string); isString && !utf8.ValidString(text) {
		return fmt.Errorf("%s is %.128q, expected valid UTF-8", strings.TrimPrefix(values.Path[1:].String(), "."), text)
	}
	return nil
}

func validateSize(size int) error {
	if size > maxBatchBytes {
		return fmt.Errorf("request has %d bytes, the limit is %d", size, maxBatchBytes)
	}
	return nil
}

// encodedBatch is an OperationBatch in wire format. The empty value is the probe.
type encodedBatch []byte

// getEncodedSize returns the size of body and appendedToken in a batch.
func (o *operation) getEncodedSize() int {
	if o.appendedToken == "" {
		return len(o.body)
	}
	return len(o.body) + protowire.SizeTag(operationTokenField) + protowire.SizeBytes(len(o.appendedToken))
}

// countBatch returns how many leading attempts fit in one message, and the size of their bodies.
func countBatch(attempts []attempt) (count, bodySize int) {
	token := attempts[0].operation.getToken()
	for _, next := range attempts[:min(len(attempts), MaxBatchOperations)] {
		size := next.operation.getEncodedSize()
		if next.operation.getToken() != token || count > 0 && bodySize+size > maxBatchBytes {
			break
		}
		count++
		bodySize += size
	}
	return count, bodySize
}

// encodeBatch joins the encoded operations. Each attempt's tag follows the body, where it overrides the caller's
// tag, since the last value of a protobuf field wins.
func encodeBatch(attempts []attempt, bodySize int, token string, timeout time.Duration) encodedBatch {
	const maxFramingSize = 16
	batch := make([]byte, 0, bodySize+len(token)+(len(attempts)+1)*maxFramingSize)
	for _, next := range attempts {
		size := next.operation.getEncodedSize() + protowire.SizeTag(operationTagField) + protowire.SizeVarint(next.tag)
		batch = protowire.AppendTag(batch, batchOperationsField, protowire.BytesType)
		batch = protowire.AppendVarint(batch, uint64(size))
		batch = append(batch, next.operation.body...)
		if text := next.operation.appendedToken; text != "" {
			batch = protowire.AppendString(protowire.AppendTag(batch, operationTokenField, protowire.BytesType), text)
		}
		batch = protowire.AppendTag(batch, operationTagField, protowire.VarintType)
		batch = protowire.AppendVarint(batch, next.tag)
	}
	batch = protowire.AppendTag(batch, batchTokenField, protowire.BytesType)
	batch = protowire.AppendString(batch, token)
	batch = protowire.AppendVarint(protowire.AppendTag(batch, batchSeparateField, protowire.VarintType), 1)
	batch = protowire.AppendTag(batch, batchTimeoutField, protowire.VarintType)
	// A timeout_ms of 0 would select the server's default.
	return protowire.AppendVarint(batch, uint64(max(timeout.Milliseconds(), 1)))
}

// streamCodec is the gRPC codec of the Execute stream: it sends an encodedBatch and receives a ResultBatch.
type streamCodec struct{}

func (streamCodec) Name() string { return "proto" }

func (streamCodec) Marshal(message any) (mem.BufferSlice, error) {
	batch, ok := message.(encodedBatch)
	if !ok {
		return nil, fmt.Errorf("message has type %T, expected an encoded batch", message)
	}
	return mem.BufferSlice{mem.SliceBuffer(batch)}, nil
}

func (streamCodec) Unmarshal(data mem.BufferSlice, message any) error {
	batch, ok := message.(*pb.ResultBatch)
	if !ok {
		return fmt.Errorf("message has type %T, expected a ResultBatch", message)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return decodeResults(buffer.ReadOnlyData(), batch)
}
