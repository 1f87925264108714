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
// route does not read, which the gateway would ignore.
func parseQuery(request *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newFieldError("query", request.URL.RawQuery, "%v", err)
	}
	if len(query) == 0 {
		return query, nil
	}
	pattern, _ := runtime.HTTPPattern(request.Context())
	// Pattern.String writes the path variable {id} as {id=*}.
	fields := queryFieldsByRoute[request.Method+" "+strings.ReplaceAll(pattern.String(), "=*}", "}")]
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if err := fields.validateName(name); err != nil {
			return nil, err
		}
	}
	// An empty parameter, as in "?page_size=", counts as absent.
	maps.DeleteFunc(query, func(_ string, values []string) bool { return len(values) == 1 && values[0] == "" })
	return query, nil
}

// validateName accepts snake_case and camelCase, as the gateway does.
func (f queryFields) validateName(name string) error {
	var expectedNames []string
	for _, field := range f {
		if name == field.TextName() || name == field.JSONName() {
			return nil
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
	return status.Errorf(codes.InvalidArgument, "unknown query parameter %s: %s", quoteValue(name), hint)
}
