package server

import (
	"net/url"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// queryFields lists the request fields that a route reads from the query string.
type queryFields []protoreflect.FieldDescriptor

// decodeQuery sets the fields of message that rawQuery names. It rejects a parameter that the route does not read.
func (f queryFields) decodeQuery(rawQuery string, message proto.Message) error {
	if rawQuery == "" {
		return nil
	}
	var setFields uint64 // By the field's index.
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		escapedName, escapedText, _ := strings.Cut(parameter, "=")
		name, nameErr := url.QueryUnescape(escapedName)
		text, textErr := url.QueryUnescape(escapedText)
		if nameErr != nil || textErr != nil || strings.Contains(parameter, ";") {
			return newFieldError("query", rawQuery, "expected percent-encoded name=value pairs, separated by &")
		} else if parameter == "" {
			continue
		}
		field, err := f.findField(name)
		if err != nil {
			return err
		}
		if setFields&(1<<field.Index()) != 0 {
			return status.Errorf(codes.InvalidArgument, "duplicate query parameter %q: expected it at most once", field.TextName())
		}
		// An empty parameter, as in "?page_size=", counts as absent.
		if setFields |= 1 << field.Index(); text != "" {
			if err := decodeQueryValue(name, strings.Clone(text), field, message); err != nil {
				return err
			}
		}
	}
	return nil
}

func decodeQueryValue(name, text string, field protoreflect.FieldDescriptor, message proto.Message) error {
	if runtime.PopulateFieldFromPath(message, name, text) == nil {
		return nil
	}
	form, _ := findValueForm(field)
	if strings.Contains(text, " ") {
		return newFieldError(name, text, "expected %s; in a query, write + as %%2B", form.description)
	}
	return newFieldError(name, text, "expected %s", form.description)
}

// findField accepts snake_case and camelCase, as protojson does.
func (f queryFields) findField(name string) (protoreflect.FieldDescriptor, error) {
	for _, field := range f {
		if name == field.TextName() || name == field.JSONName() {
			return field, nil
		}
	}
	var expectedNames []string
	for _, field := range f {
		expectedNames = append(expectedNames, field.TextName())
	}
	hint := "this route takes " + strings.Join(expectedNames, ", ")
	switch {
	case name != "consistency" && strings.HasPrefix(strings.ToLower(name), "consistency"):
		hint = "send a consistency token in the " + tokenHeader + " header"
	case len(f) == 0:
		hint = "this route takes no query parameters"
	}
	return nil, status.Errorf(codes.InvalidArgument, "unknown query parameter %s: %s", quoteValue(name), hint)
}
