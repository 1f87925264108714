package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
)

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

// Marshal returns one line of JSON.
func (m *jsonMarshaler) Marshal(value any) ([]byte, error) {
	data, err := m.JSONPb.Marshal(value)
	if err != nil {
		return nil, err
	}
	// protojson varies its whitespace between builds on purpose.
	var compact bytes.Buffer
	if err := json.Compact(&compact, data); err != nil {
		return nil, err
	}
	compact.WriteByte('\n')
	// A protobuf enum value cannot be named "". The pattern cannot occur inside a string, where quotes are escaped, nor
	// in metadata, whose keys are sorted.
	return bytes.ReplaceAll(compact.Bytes(), []byte(`"status":"confirmed","reason":"none"`), []byte(`"status":"confirmed","reason":""`)), nil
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
		return unmarshalStrict(data, message)
	})
}

func unmarshalStrict(data []byte, message proto.Message) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var object map[string]any
	if err := decoder.Decode(&object); err != nil {
		// The gateway ignores an error that wraps io.EOF.
		return fmt.Errorf("invalid request body: expected a JSON object: %s", err.Error())
	}
	if err := validateObject("", object, message.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		return cmp.Or(findMistypedField(object, message), fmt.Errorf("invalid request body: %.256s", err.Error()))
	}
	return nil
}

// findMistypedField returns an error for the first field of object that protojson rejects, or nil. The errors of
// protojson give a position, and often no field name.
func findMistypedField(object map[string]any, message proto.Message) error {
	for _, name := range slices.Sorted(maps.Keys(object)) {
		// Encoding a decoded value cannot fail.
		data, _ := json.Marshal(map[string]any{name: object[name]})
		if protojson.Unmarshal(data, message.ProtoReflect().New().Interface()) != nil {
			field := findField(message.ProtoReflect().Descriptor(), name)
			return newFieldError(name, fmt.Sprint(object[name]), "expected %s", describeJSONType(field))
		}
	}
	return nil
}

func describeJSONType(field protoreflect.FieldDescriptor) string {
	switch {
	case field.IsMap():
		return "an object whose values are strings"
	case field.IsList():
		return "an array; GET /openapi.json gives the type of its elements"
	case field.Message() == new(durationpb.Duration).ProtoReflect().Descriptor():
		return `a string of seconds, such as "600s"`
	default:
		return "a value of type " + field.Kind().String()
	}
}

func findField(descriptor protoreflect.MessageDescriptor, name string) protoreflect.FieldDescriptor {
	return cmp.Or(descriptor.Fields().ByTextName(name), descriptor.Fields().ByJSONName(name))
}

// validateObject rejects unknown fields, and int64 values such as "100.00" and 1e3, which protojson accepts. A client
// that sends "100.00" most likely means major units. Other type errors are left to protojson.
func validateObject(prefix string, object map[string]any, descriptor protoreflect.MessageDescriptor) error {
	for name, value := range object {
		field := findField(descriptor, name)
		if field == nil {
			return fmt.Errorf("unknown field %s", quoteValue(prefix+name))
		}
		if field.IsMap() {
			continue
		}
		elements, isArray := value.([]any)
		if !isArray {
			if err := validateValue(prefix+name, value, field); err != nil {
				return err
			}
		}
		for index, element := range elements {
			if err := validateValue(fmt.Sprintf("%s%s[%d]", prefix, name, index), element, field); err != nil {
				return err
			}
		}
	}
	return nil
}

func validateValue(path string, value any, field protoreflect.FieldDescriptor) error {
	if object, isObject := value.(map[string]any); isObject && field.Kind() == protoreflect.MessageKind {
		return validateObject(path+".", object, field.Message())
	}
	if field.Kind() != protoreflect.Int64Kind || value == nil {
		return nil
	}
	text := fmt.Sprint(value)
	if _, err := strconv.ParseInt(text, 10, 64); err != nil {
		return fmt.Errorf("invalid %s %s: expected an integer in minor units, at most 9223372036854775807, "+
			"without a decimal point or an exponent", path, quoteValue(text))
	}
	return nil
}

// validateBodyIDs rejects an account_id or hold_id in body that differs from the one in the path. The gateway would
// discard it.
func validateBodyIDs(body []byte, pathParameters map[string]string) error {
	if len(pathParameters) == 0 || len(body) == 0 {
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

// marshalError returns the JSON form of OperationError. Unlike protojson, it accepts invalid UTF-8 in the message.
func marshalError(err error) []byte {
	errorStatus := status.Convert(err)
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	// Encoding an integer and a string into memory cannot fail.
	_ = encoder.Encode(map[string]any{"code": int(errorStatus.Code()), "message": errorStatus.Message()})
	return buffer.Bytes()
}
