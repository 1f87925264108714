package flatjson

import (
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxInputSize bounds the memory that a decoded string retains, since all of them point into one copy of the input.
const maxInputSize = 1 << 10

// DecodeMessage is options.Unmarshal for an empty message. It takes integers only as decimal digits. If it declines,
// message may be partly filled; options.Unmarshal resets it.
func DecodeMessage(data []byte, message proto.Message, options protojson.UnmarshalOptions) (isSupported bool) {
	if len(data) > maxInputSize {
		return false
	}
	d, reflected := decoder{input: string(data), skipsUnknownEnums: options.DiscardUnknown}, message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	unsetMask := ^uint64(0) // By field index.
	d.readObject(func(name string) {
		field := fields.ByTextName(name)
		if field == nil {
			field = fields.ByJSONName(name)
		}
		if d.requireTrue(field != nil && unsetMask&(1<<field.Index()) != 0 && field.ContainingOneof() == nil) {
			unsetMask &^= 1 << field.Index()
			d.readValue(reflected, field)
		}
	})
	d.skipWhitespace()
	return !d.isDeclined && d.input == ""
}

type decoder struct {
	input                         string
	skipsUnknownEnums, isDeclined bool
}

// requireTrue declines the input unless condition holds, and reports whether decoding can continue.
func (d *decoder) requireTrue(condition bool) bool {
	d.isDeclined = d.isDeclined || !condition
	return !d.isDeclined
}

func (d *decoder) readWhile(matches func(byte) bool) (prefix string) {
	size := 0
	for size < len(d.input) && matches(d.input[size]) {
		size++
	}
	prefix, d.input = d.input[:size], d.input[size:]
	return prefix
}

func (d *decoder) skipWhitespace() {
	d.readWhile(func(value byte) bool { return value == ' ' || value == '\n' || value == '\r' || value == '\t' })
}

func (d *decoder) skipPrefix(prefix string) (found bool) {
	d.input, found = strings.CutPrefix(d.input, prefix)
	return found
}

func (d *decoder) skipToken(token string) bool {
	d.skipWhitespace()
	return d.skipPrefix(token)
}

func (d *decoder) readString() string {
	d.requireTrue(d.skipToken(`"`))
	text := d.readWhile(isLiteralByte)
	d.requireTrue(d.skipPrefix(`"`))
	return text
}

func (d *decoder) readInteger() int64 {
	isQuoted := d.skipToken(`"`)
	digits := d.readWhile(func(value byte) bool { return value >= '0' && value <= '9' })
	value, err := strconv.ParseInt(digits, 10, 64)
	d.requireTrue(err == nil && (digits[0] != '0' || digits == "0") && (!isQuoted || d.skipPrefix(`"`)))
	return value
}

// readObject calls readMember with the input at each member's value.
func (d *decoder) readObject(readMember func(name string)) {
	if !d.requireTrue(d.skipToken("{")) || d.skipToken("}") {
		return
	}
	for hasMember := true; hasMember && !d.isDeclined; hasMember = d.skipToken(",") {
		if name := d.readString(); d.requireTrue(d.skipToken(":")) {
			readMember(name)
		}
	}
	d.requireTrue(d.skipToken("}"))
}

func (d *decoder) readValue(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch kind := field.Kind(); {
	case field.IsList():
		d.requireTrue(d.skipToken("[") && d.skipToken("]"))
	case kind == protoreflect.Fixed64Kind:
		message.Set(field, protoreflect.ValueOfUint64(uint64(d.readInteger())))
	case kind == protoreflect.StringKind:
		message.Set(field, protoreflect.ValueOfString(d.readString()))
	case kind == protoreflect.Int64Kind:
		message.Set(field, protoreflect.ValueOfInt64(d.readInteger()))
	case kind == protoreflect.BoolKind:
		value := d.skipToken("true")
		d.requireTrue(value || d.skipToken("false"))
		message.Set(field, protoreflect.ValueOfBool(value))
	case kind == protoreflect.EnumKind:
		if known := field.Enum().Values().ByName(protoreflect.Name(d.readString())); known != nil {
			message.Set(field, protoreflect.ValueOfEnum(known.Number()))
		} else {
			d.requireTrue(d.skipsUnknownEnums)
		}
	case isStringMap(field):
		d.readObject(func(name string) {
			entries, key := message.Mutable(field).Map(), protoreflect.ValueOfString(name).MapKey()
			previousCount := entries.Len()
			entries.Set(key, protoreflect.ValueOfString(d.readString()))
			d.requireTrue(entries.Len() > previousCount)
		})
	default:
		d.isDeclined = true
	}
}
