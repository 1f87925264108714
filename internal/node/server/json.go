package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/flatjson"
)

// MarshalJSON returns message as the HTTP API writes it: one line of protojson with snake_case names and explicit zero values.
func MarshalJSON(message proto.Message) ([]byte, error) { return appendJSON(nil, message) }

// UnmarshalJSON reads message as the HTTP API does, with integers in integer notation only.
func UnmarshalJSON(data []byte, message proto.Message) error { return unmarshalStrict(data, message) }

// appendJSON is MarshalJSON into empty, which has the length 0.
func appendJSON(empty []byte, message proto.Message) ([]byte, error) {
	data, isSupported := flatjson.AppendMessage(empty, message)
	if !isSupported {
		spaced, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(message)
		// protojson varies its whitespace between builds on purpose.
		compact := bytes.NewBuffer(empty)
		if err = cmp.Or(err, json.Compact(compact, spaced)); err != nil {
			return nil, status.Errorf(codes.Internal, "cannot encode the response: %v", err)
		}
		data = compact.Bytes()
	}
	// A protobuf enum value cannot be named "". The pattern cannot start inside a string, where a backslash precedes each
	// quote, nor occur in metadata, whose keys are sorted.
	if pattern := []byte(`,"status":"confirmed","reason":"none"`); bytes.Contains(data, pattern) {
		data = append(data[:0], bytes.ReplaceAll(data, pattern, []byte(`,"status":"confirmed","reason":""`))...)
	}
	return append(data, '\n'), nil
}

// decodeBody reads the body of a JSON route.
func decodeBody(data []byte, message proto.Message) error {
	if _, isReplay := message.(*pb.ReplayWritesRequest); isReplay {
		data = removeEmptyReasons(data)
	}
	err := unmarshalStrict(data, message)
	if _, isStatus := status.FromError(err); !isStatus {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return err
}

// removeEmptyReasons deletes the reason that MarshalJSON writes as "" from each answer in the body of ReplayWrites. It returns a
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

// marshalError returns the JSON form of OperationError. Unlike protojson, it accepts invalid UTF-8 in the message.
func marshalError(err error) []byte {
	errorStatus := status.Convert(err)
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	body := map[string]any{"code": int(errorStatus.Code()), "message": errorStatus.Message()}
	if details := pb.FindErrorDetails(err); details != nil {
		fields := map[string]any{
			"cause": details.Cause.String(), "field": details.Field, "replacement_token": details.ReplacementToken, "rejected_token": details.RejectedToken,
		}
		if body["details"] = fields; details.Rewind != nil {
			fields["rewind"] = map[string]any{"time": details.Rewind.Time.AsTime(), "cursor": details.Rewind.Cursor}
		}
	}
	// Encoding integers and strings into memory cannot fail.
	_ = encoder.Encode(body)
	return buffer.Bytes()
}
