package server

import (
	"runtime"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/legs"
)

// A gRPC request is scanned before it is decoded, since the decoder allocates a struct for two bytes of input, and skips unknown fields.

const (
	// maxElementCount is the limit on the nested messages and list elements of one gRPC message. A valid operation has fewer than 64.
	maxElementCount = 64 * MaxBatchOperations
	// elementCharge estimates the memory of a decoded element, without its strings.
	elementCharge = 64
)

// listLimits has the limits of the lists that payments and reads have, by their names. The converter checks them for JSON.
var listLimits = [...]struct {
	name     protoreflect.Name
	maxCount int
}{
	{"payees", MaxPayees}, {"legs", legs.MaxLegs}, {"metadata", MaxMetadataEntries}, {"rights_regions", config.MaxRegions},
	{"ids", MaxBatchGetIDs}, {"writes", MaxReplayWrites},
}

// messageSchema is what a scan needs of a message's descriptor, in a form that is faster to index.
type messageSchema struct {
	descriptor protoreflect.MessageDescriptor
	// fields is indexed by number.
	fields []fieldSchema
}

type fieldSchema struct {
	isKnown, isElement bool
	// limitIndex is the index in listLimits plus 1, or 0.
	limitIndex uint8
	// message is nil for a scalar.
	message *messageSchema
}

// requestSchemas has the messages that the requests of the Ledger service can contain. It is constant.
var requestSchemas = buildRequestSchemas()

func buildRequestSchemas() map[protoreflect.MessageDescriptor]*messageSchema {
	schemas := map[protoreflect.MessageDescriptor]*messageSchema{}
	methods := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger").Methods()
	for index := range methods.Len() {
		addSchema(schemas, methods.Get(index).Input())
	}
	return schemas
}

func addSchema(schemas map[protoreflect.MessageDescriptor]*messageSchema, descriptor protoreflect.MessageDescriptor) *messageSchema {
	if descriptor == nil || schemas[descriptor] != nil {
		return schemas[descriptor]
	}
	schema := &messageSchema{descriptor: descriptor}
	schemas[descriptor] = schema
	for index := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(index)
		isList := source.Cardinality() == protoreflect.Repeated
		field := fieldSchema{isKnown: true, isElement: isList || source.Message() != nil, message: addSchema(schemas, source.Message())}
		for limitIndex, limit := range listLimits {
			if isList && limit.name == source.Name() {
				field.limitIndex = uint8(limitIndex + 1)
			}
		}
		schema.fields = append(schema.fields, make([]fieldSchema, max(0, int(source.Number())+1-len(schema.fields)))...)
		schema.fields[source.Number()] = field
	}
	return schema
}

// scanMessage returns the number of elements in data, or an error if it has an unknown field or a list above its limit. It leaves the
// report of malformed data to the decoder.
func (s *messageSchema) scanMessage(data []byte) (elementCount int, err error) {
	var listLengths [len(listLimits) + 1]int
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			break
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
		if valueSize < 0 {
			break
		}
		value := data[tagSize:][:valueSize]
		data = data[tagSize+valueSize:]
		if int(number) >= len(s.fields) || !s.fields[number].isKnown {
			if s.descriptor.ReservedRanges().Has(number) {
				continue
			}
			// The error is retryable, since a node of a later release may know the field, and may have executed an earlier attempt.
			return 0, status.Errorf(codes.Unavailable, "this node's release does not know field %d of %s, and has not executed the request; "+
				"retry with the same ID once all nodes are upgraded", number, s.descriptor.Name())
		}
		field := &s.fields[number]
		if !field.isElement {
			continue
		}
		elementCount++
		listLengths[field.limitIndex]++
		if field.message != nil && wireType == protowire.BytesType {
			body, _ := protowire.ConsumeBytes(value)
			nestedCount, err := field.message.scanMessage(body)
			if err != nil {
				return 0, err
			}
			elementCount += nestedCount
		}
	}
	for index, length := range listLengths[1:] {
		if limit := &listLimits[index]; length > limit.maxCount {
			return 0, newFieldError(string(limit.name)+" length", length, "the limit is %d", limit.maxCount)
		}
	}
	return elementCount, checkElementCount(elementCount)
}

func checkElementCount(count int) error {
	if count > maxElementCount {
		return status.Errorf(codes.InvalidArgument, "the request message has over %d nested messages and list elements", maxElementCount)
	}
	return nil
}

// decodeSlots is a semaphore for the decoding of a body above maxInlineBodySize, which takes up to a hundred times its size.
// More goroutines than processors would only hold that memory for longer.
type decodeSlots chan struct{}

func newDecodeSlots() decodeSlots { return make(decodeSlots, runtime.GOMAXPROCS(0)) }

func (s decodeSlots) runDecoder(bodySize int, decode func() error) error {
	if bodySize > maxInlineBodySize {
		s <- struct{}{}
		defer func() { <-s }()
	}
	return decode()
}
