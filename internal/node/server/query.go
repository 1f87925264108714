package server

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// queryFields lists the request fields that a route reads from the query string.
type queryFields []protoreflect.FieldDescriptor

// queryFieldsByRoute has keys such as "GET /v1/accounts/{account_id}/entries". Other routes take no query parameters.
var queryFieldsByRoute = indexQueryFields()

func indexQueryFields() map[string]queryFields {
	statementFields := new(pb.GetStatementRequest).ProtoReflect().Descriptor().Fields()
	fieldsByRoute := map[string]queryFields{
		"GET " + statementCSVPath: {statementFields.ByName("start_time"), statementFields.ByName("end_time")},
	}
	methods := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger").Methods()
	for methodIndex := range methods.Len() {
		method := methods.Get(methodIndex)
		path := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule).GetGet()
		if path == "" {
			continue
		}
		route, fields := "GET "+path, method.Input().Fields()
		for fieldIndex := range fields.Len() {
			if field := fields.Get(fieldIndex); !strings.Contains(path, "{"+field.TextName()+"}") {
				fieldsByRoute[route] = append(fieldsByRoute[route], field)
			}
		}
	}
	return fieldsByRoute
}

// parseQuery returns the query parameters of a request that the gateway has routed. It rejects a parameter that the
// route does not read, which the gateway would ignore, and a malformed one, for which it would show its parser's error.
func parseQuery(request *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newFieldError("query", request.URL.RawQuery, "expected percent-encoded name=value pairs, separated by &")
	}
	if len(query) == 0 {
		return query, nil
	}
	pattern, _ := runtime.HTTPPattern(request.Context())
	// Pattern.String writes the path variable {id} as {id=*}.
	fields := queryFieldsByRoute[request.Method+" "+strings.ReplaceAll(pattern.String(), "=*}", "}")]
	isSet := map[protoreflect.FieldNumber]bool{}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch field, err := fields.findField(name); {
		case err != nil:
			return nil, err
		case slices.Equal(query[name], []string{""}):
			// An empty parameter, as in "?page_size=", counts as absent.
			delete(query, name)
		case len(query[name]) > 1 || isSet[field.Number()]:
			return nil, status.Errorf(codes.InvalidArgument, "duplicate query parameter %q: expected it at most once", name)
		default:
			if err := validateQueryValue(name, query.Get(name), field); err != nil {
				return nil, err
			}
			isSet[field.Number()] = true
		}
	}
	return query, nil
}

func validateQueryValue(name, text string, field protoreflect.FieldDescriptor) error {
	if runtime.PopulateFieldFromPath(dynamicpb.NewMessage(field.ContainingMessage()), name, text) == nil {
		return nil
	}
	form, _ := findValueForm(field)
	if strings.Contains(text, " ") {
		return newFieldError(name, text, "expected %s; in a query, write + as %%2B", form.description)
	}
	return newFieldError(name, text, "expected %s", form.description)
}

// findField accepts snake_case and camelCase, as the gateway does.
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
