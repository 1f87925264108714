// Package flatjson is a fast path in front of protojson, for messages that hold only int64s, fixed64s, booleans, enums, strings
// that need no escapes, maps of such strings, and empty lists. It declines all other input, invalid input included, and the caller
// then uses protojson. So it defines no error and no syntax of its own. It is not for protobuf's well-known types.
package flatjson

import (
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// AppendMessage appends what protojson writes with UseProtoNames and EmitUnpopulated, without whitespace.
func AppendMessage(destination []byte, message proto.Message) (encoded []byte, isSupported bool) {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	e := encoder{output: append(destination, '{')}
	for index := 0; index < fields.Len() && !e.isDeclined; index++ {
		if field := fields.Get(index); field.IsList() { // Get would allocate an empty list.
			e.appendName(field.TextName())
			e.output, e.isDeclined = append(e.output, "[]"...), reflected.Has(field)
		} else if field.ContainingOneof() == nil || reflected.Has(field) {
			e.appendName(field.TextName())
			e.appendValue(field, reflected.Get(field))
		}
	}
	return append(e.output, '}'), !e.isDeclined
}

type encoder struct {
	output     []byte
	isDeclined bool
}

func isLiteralByte(value byte) bool {
	return value >= ' ' && value <= '~' && value != '"' && value != '\\'
}

func isStringMap(field protoreflect.FieldDescriptor) bool {
	return field.IsMap() && field.MapKey().Kind() == protoreflect.StringKind && field.MapValue().Kind() == protoreflect.StringKind
}

func (e *encoder) appendString(text string) {
	for index := range len(text) {
		if !isLiteralByte(text[index]) {
			e.isDeclined = true
			return
		}
	}
	e.output = append(append(append(e.output, '"'), text...), '"')
}

func (e *encoder) appendName(name string) {
	if e.output[len(e.output)-1] != '{' {
		e.output = append(e.output, ',')
	}
	e.appendString(name)
	e.output = append(e.output, ':')
}

func (e *encoder) appendValue(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	switch kind := field.Kind(); {
	case kind == protoreflect.Fixed64Kind:
		e.appendString(strconv.FormatUint(value.Uint(), 10))
	case kind == protoreflect.StringKind:
		e.appendString(value.String())
	case kind == protoreflect.BoolKind:
		e.output = strconv.AppendBool(e.output, value.Bool())
	case kind == protoreflect.Int64Kind:
		e.appendString(strconv.FormatInt(value.Int(), 10))
	case kind == protoreflect.EnumKind:
		if known := field.Enum().Values().ByNumber(value.Enum()); known != nil {
			e.appendString(string(known.Name()))
		} else {
			e.isDeclined = true
		}
	case isStringMap(field):
		e.appendMap(value.Map())
	default:
		e.isDeclined = true
	}
}

func (e *encoder) appendMap(source protoreflect.Map) {
	e.output = append(e.output, '{')
	if source.Len() > 0 {
		type entry struct{ key, value string }
		entries := make([]entry, 0, source.Len())
		source.Range(func(key protoreflect.MapKey, value protoreflect.Value) bool {
			entries = append(entries, entry{key.String(), value.String()})
			return true
		})
		slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.key, b.key) })
		for _, next := range entries {
			e.appendName(next.key)
			e.appendString(next.value)
		}
	}
	e.output = append(e.output, '}')
}
