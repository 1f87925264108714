package server

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/jsonerror"
)

// valueForm describes a type that is one value in a JSON body or a query string.
type valueForm struct {
	// prototype is a message whose JSON form is one such value.
	prototype   proto.Message
	description string
}

var stringForm = valueForm{new(wrapperspb.StringValue), "a string of valid UTF-8"}

// valueForms is indexed by the type's name in ledger.proto.
var valueForms = map[string]valueForm{
	"string":  stringForm,
	"bool":    {new(wrapperspb.BoolValue), "true or false"},
	"int32":   {new(wrapperspb.Int32Value), "a non-negative integer within the field's limit"},
	"uint32":  {new(wrapperspb.UInt32Value), "a non-negative integer within the field's limit"},
	"uint64":  {new(wrapperspb.UInt64Value), "a non-negative integer"},
	"fixed64": {new(wrapperspb.UInt64Value), "a non-negative integer"},
	"enum":    {new(wrapperspb.StringValue), "the name of one of the field's values"},
	"int64": {
		new(wrapperspb.Int64Value), "an integer in minor units, at most 9223372036854775807, without a decimal point or an exponent",
	},
	"google.protobuf.Duration":  {new(durationpb.Duration), `a string of seconds, such as "600s"`},
	"google.protobuf.Timestamp": {new(timestamppb.Timestamp), expectedTimeForm},
}

// findValueForm returns false for a field whose values are JSON objects.
func findValueForm(field protoreflect.FieldDescriptor) (valueForm, bool) {
	typeName := field.Kind().String()
	if field.Message() != nil {
		typeName = string(field.Message().FullName())
	}
	form, found := valueForms[typeName]
	switch field.Enum() {
	case pb.Consistency_session.Descriptor():
		form.description = "linearizable or session"
	case pb.Durability_two_regions.Descriptor():
		form.description = "one_region or two_regions"
	}
	return form, found
}

func (f valueForm) diagnoseValue(path string, value json.RawMessage) error {
	_, isAmount := f.prototype.(*wrapperspb.Int64Value)
	if protojson.Unmarshal(value, f.prototype.ProtoReflect().New().Interface()) != nil ||
		(isAmount && !isPlainInteger(strings.Trim(string(value), `"`))) {
		return newJSONValueError(path, value, f.description)
	}
	return nil
}

// newJSONValueError shows value as the client wrote it, so that the number 5 differs from the string "5".
func newJSONValueError(path string, value json.RawMessage, expectedForm string) error {
	var compact bytes.Buffer
	if json.Compact(&compact, value) != nil || compact.Len() > maxQuotedLength || !utf8.Valid(value) {
		return newFieldError(path, strings.Trim(string(value), `"`), "expected %s", expectedForm)
	}
	return newFieldError(path, &compact, "expected %s", expectedForm)
}

// diagnoseBody returns an error for the first defect of a body that failed to decode, or nil if it finds none. The
// errors of protojson have an unstable text, and often no field name.
func diagnoseBody(body []byte, descriptor protoreflect.MessageDescriptor) error {
	var value json.RawMessage
	if err := json.Unmarshal(body, &value); err != nil {
		return fmt.Errorf("invalid request body: %w", jsonerror.Explain(body, err))
	}
	if value[0] != '{' {
		return newJSONValueError("request body", value, "a JSON object")
	}
	return diagnoseObject("", value, descriptor)
}

// visitMembers calls visit with the members of a well-formed JSON object in order, duplicates included.
func visitMembers(path string, object json.RawMessage, visit func(name string, value json.RawMessage) error) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	for decoder.More() {
		nameOffset := decoder.InputOffset()
		name, err := decoder.Token()
		if err != nil {
			return err
		}
		// The decoder has replaced any invalid UTF-8 in name.
		if err := stringForm.diagnoseValue(path, bytes.TrimLeft(object[nameOffset:decoder.InputOffset()], ", \t\r\n")); err != nil {
			return err
		}
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		if err := visit(name.(string), value); err != nil {
			return err
		}
	}
	return nil
}

func diagnoseObject(prefix string, object json.RawMessage, descriptor protoreflect.MessageDescriptor) error {
	isSet := map[protoreflect.FieldNumber]bool{}
	return visitMembers("field name", object, func(name string, value json.RawMessage) error {
		field := findField(descriptor, name)
		switch {
		case field == nil:
			names := make([]string, descriptor.Fields().Len())
			for index := range names {
				names[index] = descriptor.Fields().Get(index).TextName()
			}
			return fmt.Errorf("unknown field %s: expected one of %s", quoteValue(prefix+name), strings.Join(names, ", "))
		case isSet[field.Number()]:
			return fmt.Errorf("duplicate field %s: expected it at most once", quoteValue(prefix+name))
		}
		isSet[field.Number()] = true
		return diagnoseField(prefix+name, value, field)
	})
}

func diagnoseField(path string, value json.RawMessage, field protoreflect.FieldDescriptor) error {
	switch {
	case string(value) == "null":
		return nil
	case field.IsMap():
		return diagnoseStringMap(path, value)
	case !field.IsList():
		return diagnoseElement(path, value, field)
	}
	var elements []json.RawMessage
	if json.Unmarshal(value, &elements) != nil {
		return newJSONValueError(path, value, "an array")
	}
	for index, element := range elements {
		if err := diagnoseElement(fmt.Sprintf("%s[%d]", path, index), element, field); err != nil {
			return err
		}
	}
	return nil
}

func diagnoseStringMap(path string, object json.RawMessage) error {
	if object[0] != '{' {
		return newJSONValueError(path, object, "an object whose values are strings")
	}
	isSet := map[string]bool{}
	return visitMembers(path+" key", object, func(key string, value json.RawMessage) error {
		if isSet[key] {
			return fmt.Errorf("duplicate %s key %s: expected it at most once", path, quoteValue(key))
		}
		isSet[key] = true
		return stringForm.diagnoseValue(path+"["+quoteValue(key)+"]", value)
	})
}

func diagnoseElement(path string, value json.RawMessage, field protoreflect.FieldDescriptor) error {
	if form, found := findValueForm(field); found {
		var name string
		if field.Enum() != nil && json.Unmarshal(value, &name) == nil && field.Enum().Values().ByName(protoreflect.Name(name)) == nil {
			return newJSONValueError(path, value, form.description)
		}
		return form.diagnoseValue(path, value)
	}
	if value[0] != '{' {
		return newJSONValueError(path, value, "an object")
	}
	return diagnoseObject(path+".", value, field.Message())
}
