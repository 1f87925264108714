package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/flatjson"
)

// typicalResponseSize is enough for the outcome of a write, and for an account without metadata.
const typicalResponseSize = 320

// jsonMarshaler is protojson with snake_case names, explicit zero values, and integers in integer notation only.
type jsonMarshaler struct {
	runtime.JSONPb
}

func newJSONMarshaler() *jsonMarshaler {
	return &jsonMarshaler{runtime.JSONPb{
		MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true},
	}}
}

// MarshalJSON returns message as the HTTP API writes it.
func MarshalJSON(message proto.Message) ([]byte, error) { return newJSONMarshaler().Marshal(message) }

// UnmarshalJSON reads message as the HTTP API does.
func UnmarshalJSON(data []byte, message proto.Message) error { return unmarshalStrict(data, message) }

// Marshal returns one line of JSON.
func (m *jsonMarshaler) Marshal(value any) ([]byte, error) {
	data, err := m.marshalCompact(value)
	if err != nil {
		return nil, err
	}
	data = append(data, '\n')
	// A protobuf enum value cannot be named "". The pattern cannot start inside a string, where a backslash precedes each
	// quote, nor occur in metadata, whose keys are sorted.
	return bytes.ReplaceAll(data, []byte(`,"status":"confirmed","reason":"none"`), []byte(`,"status":"confirmed","reason":""`)), nil
}

func (m *jsonMarshaler) marshalCompact(value any) ([]byte, error) {
	if message, isMessage := value.(proto.Message); isMessage {
		if data, isSupported := flatjson.AppendMessage(make([]byte, 0, typicalResponseSize), message); isSupported {
			return data, nil
		}
	}
	data, err := m.JSONPb.Marshal(value)
	if err != nil {
		return nil, err
	}
	// protojson varies its whitespace between builds on purpose.
	var compact bytes.Buffer
	err = json.Compact(&compact, data)
	return compact.Bytes(), err
}

// NewDecoder returns a decoder that reads all of reader as one message.
func (m *jsonMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(value any) error {
		message, isMessage := value.(proto.Message)
		if !isMessage {
			return fmt.Errorf("cannot decode a request body into %T, expected a protobuf message", value)
		}
		data, err := io.ReadAll(reader)
		if err != nil {
			return err
		}
		if _, isReplay := message.(*pb.ReplayWritesRequest); isReplay {
			data = removeEmptyReasons(data)
		}
		return unmarshalStrict(data, message)
	})
}

// removeEmptyReasons deletes the reason that Marshal writes as "" from each answer in the body of ReplayWrites. It returns a
// malformed body unchanged.
func removeEmptyReasons(data []byte) []byte {
	var body map[string][]map[string]json.RawMessage
	if json.Unmarshal(data, &body) != nil {
		return data
	}
	for _, write := range body["writes"] {
		var answer map[string]json.RawMessage
		if json.Unmarshal(write["answer"], &answer) == nil && string(answer["reason"]) == `""` {
			delete(answer, "reason")
			write["answer"], _ = json.Marshal(answer)
		}
	}
	// Encoding what Unmarshal has accepted cannot fail.
	data, _ = json.Marshal(body)
	return data
}

var errUndiagnosedBody = errors.New("invalid request body: expected the JSON object that GET /openapi.json describes")

func unmarshalStrict(data []byte, message proto.Message) error {
	if flatjson.DecodeMessage(data, message, protojson.UnmarshalOptions{}) {
		return nil
	}
	decoder, descriptor := json.NewDecoder(bytes.NewReader(data)), message.ProtoReflect().Descriptor()
	decoder.UseNumber()
	var object map[string]any
	if protojson.Unmarshal(data, message) == nil && decoder.Decode(&object) == nil && hasPlainAmounts(object, descriptor) {
		return nil
	}
	return cmp.Or(diagnoseBody(data, descriptor), errUndiagnosedBody)
}

func findField(descriptor protoreflect.MessageDescriptor, name string) protoreflect.FieldDescriptor {
	return cmp.Or(descriptor.Fields().ByTextName(name), descriptor.Fields().ByJSONName(name))
}

// hasPlainAmounts reports whether an object that protojson has accepted is free of int64 values such as "100.00" and
// 1e3. A client that sends "100.00" most likely means major units.
func hasPlainAmounts(object map[string]any, descriptor protoreflect.MessageDescriptor) bool {
	for name, value := range object {
		if field := findField(descriptor, name); !field.IsMap() && !isPlainValue(value, field) {
			return false
		}
	}
	return true
}

func isPlainValue(value any, field protoreflect.FieldDescriptor) bool {
	switch value := value.(type) {
	case []any:
		return !slices.ContainsFunc(value, func(element any) bool { return !isPlainValue(element, field) })
	case map[string]any:
		return hasPlainAmounts(value, field.Message())
	default:
		return field.Kind() != protoreflect.Int64Kind || value == nil || isPlainInteger(fmt.Sprint(value))
	}
}

func isPlainInteger(text string) bool {
	_, err := strconv.ParseInt(text, 10, 64)
	return err == nil
}

// validateBodyIDs rejects an account_id or hold_id in body that differs from the one in the path. The gateway would
// discard it.
func validateBodyIDs(body []byte, pathParameters map[string]string) error {
	if len(pathParameters) == 0 || !mayContainPathID(body) {
		return nil
	}
	var fields struct {
		SnakeCaseAccount string `json:"account_id"`
		CamelCaseAccount string `json:"accountId"`
		SnakeCaseHold    string `json:"hold_id"`
		CamelCaseHold    string `json:"holdId"`
	}
	// The route's decoder reports malformed JSON.
	_ = json.Unmarshal(body, &fields)
	for _, field := range [...]struct{ noun, name, value string }{
		{"account", "account_id", cmp.Or(fields.SnakeCaseAccount, fields.CamelCaseAccount)},
		{"hold", "hold_id", cmp.Or(fields.SnakeCaseHold, fields.CamelCaseHold)},
	} {
		if expected := pathParameters[field.name]; expected != "" && field.value != "" && field.value != expected {
			return newFieldError(field.name, field.value, "the path names %s %s", field.noun, quoteValue(expected))
		}
	}
	return nil
}

// mayContainPathID is false if no name in body can match a field of validateBodyIDs, in any case or with escapes.
func mayContainPathID(body []byte) bool {
	body = bytes.ToLower(body)
	return bytes.Contains(body, []byte(`"account`)) || bytes.Contains(body, []byte(`"hold`)) || bytes.ContainsRune(body, '\\')
}

// marshalError returns the JSON form of OperationError. Unlike protojson, it accepts invalid UTF-8 in the message.
func marshalError(err error) []byte {
	errorStatus := status.Convert(err)
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	body := map[string]any{"code": int(errorStatus.Code()), "message": errorStatus.Message()}
	if details := pb.FindErrorDetails(err); details != nil {
		body["details"] = map[string]string{
			"cause": details.Cause.String(), "field": details.Field, "replacement_token": details.ReplacementToken, "rejected_token": details.RejectedToken,
		}
	}
	// Encoding integers and strings into memory cannot fail.
	_ = encoder.Encode(body)
	return buffer.Bytes()
}
