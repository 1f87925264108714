package server

import (
	"maps"
	"net/url"
	"slices"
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
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return newFieldError("query", rawQuery, "expected percent-encoded name=value pairs, separated by &")
	}
	setFields := make([]protoreflect.FieldNumber, 0, 8)
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch field, err := f.findField(name); {
		case err != nil:
			return err
		case slices.Equal(query[name], []string{""}):
			// An empty parameter, as in "?page_size=", counts as absent.
		case len(query[name]) > 1 || slices.Contains(setFields, field.Number()):
			return status.Errorf(codes.InvalidArgument, "duplicate query parameter %q: expected it at most once", name)
		default:
			if err := decodeQueryValue(name, query.Get(name), field, message); err != nil {
				return err
			}
			setFields = append(setFields, field.Number())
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
	var expectedNames []string
	for _, field := range f {
		if name == field.TextName() || name == field.JSONName() {
			return field, nil
		}
		expectedNames = append(expectedNames, field.TextName())
	}
	hint := "this route takes " + strings.Join(expectedNames, ", ")
	switch {
	case strings.HasPrefix(strings.ToLower(name), "consistency"):
		hint = "send a consistency token in the " + tokenHeader + " header"
	case len(f) == 0:
		hint = "this route takes no query parameters"
	}
	return nil, status.Errorf(codes.InvalidArgument, "unknown query parameter %s: %s", quoteValue(name), hint)
}
