package shardtest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"woodhaven.example/escrowdb/internal/wire"
)

// omittedFields hold clock readings and checksums, which a reader of a scenario file cannot verify.
var omittedFields = []protoreflect.Name{
	"timestamp", "time", "create_time", "expire_time", "start_time", "end_time", "start", "end", "first_timestamp", "first_offset",
	"hold_deadline", "clock", "cut", "latest_timestamp", "positions", "change_id", "consistency_token", "balance_digest", "history_digest",
}

// ParseInput decodes the lines after the command, which are in the protobuf text format, into message.
func (s *Scenario) ParseInput(message proto.Message) {
	require.NoError(s.T, prototext.Unmarshal([]byte(s.Command.Input), message), s.Command.Pos)
}

// FormatResponse returns the code and the set fields of response, with one line per element of a list of messages.
func FormatResponse(response *wire.Response) string {
	if response.Code != wire.Code_OK {
		return fmt.Sprintf("%v: %s", response.Code, response.Message)
	}
	return strings.Join(append([]string{"OK"}, formatFields(response.ProtoReflect())...), "")
}

// formatFields returns the fields in the order of their declaration, which prototext does not guarantee to keep stable.
func formatFields(message protoreflect.Message) []string {
	var scalars, elements []string
	for index := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(index)
		if !message.Has(field) || slices.Contains(omittedFields, field.Name()) {
			continue
		}
		switch value := message.Get(field); {
		case !field.IsList():
			scalars = append(scalars, fmt.Sprintf(" %s=%s", field.Name(), formatValue(field, value)))
		case field.FullName() == "escrowdb.wire.FeedPage.payments":
			for _, payment := range message.Interface().(*wire.FeedPage).DecodePayments() {
				elements = append(elements, fmt.Sprintf("\n  payments={%s}", strings.TrimSpace(strings.Join(formatFields(payment.ProtoReflect()), ""))))
			}
		case field.Message() != nil:
			for element := range value.List().Len() {
				elements = append(elements, fmt.Sprintf("\n  %s=%s", field.Name(), formatValue(field, value.List().Get(element))))
			}
		default:
			values := make([]string, value.List().Len())
			for element := range values {
				values[element] = formatValue(field, value.List().Get(element))
			}
			scalars = append(scalars, fmt.Sprintf(" %s=%v", field.Name(), values))
		}
	}
	return append(scalars, elements...)
}

func formatValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch {
	case field.Message() != nil:
		return "{" + strings.TrimPrefix(strings.Join(formatFields(value.Message()), ""), " ") + "}"
	case field.Enum() != nil:
		return string(field.Enum().Values().ByNumber(value.Enum()).Name())
	}
	return value.String()
}
