package server

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/httpio"
)

// maxPathSegments is the most that a route has.
const maxPathSegments = 6

// jsonRoute is the google.api.http option of a method: a GET, or a POST whose body is the whole request message.
type jsonRoute struct {
	httpMethod string
	segments   []pathSegment
	query      queryFields
	method     *method
}

// pathSegment is literal, unless it is the value of field.
type pathSegment struct {
	literal string
	field   protoreflect.FieldDescriptor
}

// listJSONRoutes returns the routes that ledger.proto declares for methods, which has the keys of grpcRouter.methods.
func listJSONRoutes(methods map[string]*method) (routes []jsonRoute) {
	ledger := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger")
	for index := range ledger.Methods().Len() {
		descriptor := ledger.Methods().Get(index)
		rule := proto.GetExtension(descriptor.Options(), annotations.E_Http).(*annotations.HttpRule)
		if rule == nil {
			continue
		}
		route := jsonRoute{httpMethod: http.MethodPost, method: methods["/"+string(ledger.FullName())+"/"+string(descriptor.Name())]}
		path, fields := cmp.Or(rule.GetGet(), rule.GetPost()), descriptor.Input().Fields()
		for text := range strings.SplitSeq(path[1:], "/") {
			segment := pathSegment{literal: text}
			if strings.HasPrefix(text, "{") {
				segment.field = fields.ByTextName(strings.Trim(text, "{}"))
			}
			route.segments = append(route.segments, segment)
		}
		if rule.GetGet() != "" {
			route.httpMethod = http.MethodGet
			for fieldIndex := range fields.Len() {
				if field := fields.Get(fieldIndex); !strings.Contains(path, "{"+field.TextName()+"}") {
					route.query = append(route.query, field)
				}
			}
		}
		routes = append(routes, route)
	}
	return routes
}

// splitPath returns the unescaped segments of path, in the memory of buffer. It returns nil for a path that no route can match.
func splitPath(path string, buffer *[maxPathSegments]string) []string {
	segments := buffer[:0]
	for escaped := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		segment, err := url.PathUnescape(escaped)
		if err != nil || segment == "" || len(segments) == maxPathSegments {
			return nil
		}
		segments = append(segments, segment)
	}
	return segments
}

func (r *jsonRoute) matchesPath(segments []string) bool {
	if len(segments) != len(r.segments) {
		return false
	}
	for index := len(segments) - 1; index >= 0; index-- {
		if expected := &r.segments[index]; expected.field == nil && expected.literal != segments[index] {
			return false
		}
	}
	return true
}

// jsonRouter serves the JSON routes, and passes all other requests to a standard handler.
type jsonRouter struct {
	service *service
	routes  []jsonRoute
	others  http.Handler
}

func (r *jsonRouter) findRoute(httpMethod string, segments []string) *jsonRoute {
	for index := range r.routes {
		if route := &r.routes[index]; route.httpMethod == httpMethod && route.matchesPath(segments) {
			return route
		}
	}
	return nil
}

// openCall is an httpio.Handler.
func (r *jsonRouter) openCall(request *httpio.Request) httpio.Call {
	var buffer [maxPathSegments]string
	path, query, _ := strings.Cut(request.Target, "?")
	route := r.findRoute(request.Method, splitPath(path, &buffer))
	if route == nil {
		return httpio.ServeStandard(request, r.others)
	}
	if r.service.rejectOnArrival(request, route.method, false) {
		return nil
	}
	c := &jsonCall{route: route, segments: buffer, query: query}
	if err := c.open(r.service, request, c.route.method, c); err != nil {
		c.sendResponse(nil, err)
		return nil
	}
	request.MaxBodySize, c.options.acceptsLargeResponse = MaxBodySize, true
	return c
}

// serveUnknownRoute answers a request that matches no route.
func (r *jsonRouter) serveUnknownRoute(writer http.ResponseWriter, request *http.Request) {
	httpStatus, segments := http.StatusNotFound, splitPath(request.URL.EscapedPath(), new([maxPathSegments]string))
	if r.findRoute(http.MethodGet, segments) != nil || r.findRoute(http.MethodPost, segments) != nil {
		httpStatus = http.StatusMethodNotAllowed
	}
	writeResponse(writer, newErrorResponse(httpStatus, status.Errorf(codes.Unimplemented,
		"no route for %s %s; GET /openapi.json lists the routes", request.Method, quoteValue(request.URL.Path))))
}

type jsonCall struct {
	call
	route    *jsonRoute
	segments [maxPathSegments]string
	query    string
}

// HandleBody implements httpio.Call.
func (c *jsonCall) HandleBody(body []byte, err error) {
	switch {
	case errors.Is(err, httpio.ErrBodyTooLarge):
		_ = c.request.Send(newErrorResponse(http.StatusRequestEntityTooLarge,
			status.Errorf(codes.InvalidArgument, "request body exceeds the limit of %d bytes", MaxBodySize)))
	case err != nil:
		c.sendResponse(nil, convertBodyError(err))
	default:
		c.invokeUnary(body)
	}
}

// Cancel implements httpio.Call. A client that has only shut down its sending side awaits the outcome, so a write goes on. A read keeps
// its slot only for the default timeout, since its client has probably gone.
func (c *jsonCall) Cancel() {
	if c.options.timeout > DefaultTimeout && (c.route.httpMethod == http.MethodGet || strings.HasSuffix(c.segments[1], ":batchGet")) {
		time.AfterFunc(DefaultTimeout, c.call.Cancel)
	}
}

func (c *jsonCall) decodeRequest(body []byte, value any) error {
	message := value.(proto.Message)
	// A POST takes no query parameter, so its body overwrites none.
	err := c.route.query.decodeQuery(c.query, message)
	if err == nil && c.route.httpMethod == http.MethodPost {
		err = decodeBody(body, message)
	}
	if err != nil {
		return err
	}
	reflected := message.ProtoReflect()
	for index, segment := range c.route.segments {
		if segment.field == nil {
			continue
		}
		if sent, name := reflected.Get(segment.field).String(), segment.field.TextName(); sent != "" && sent != c.segments[index] {
			return newFieldError(name, sent, "the path names %s %s", strings.TrimSuffix(name, "_id"), quoteValue(c.segments[index]))
		}
		// The node may keep an ID for long, which must not retain the request's target.
		reflected.Set(segment.field, protoreflect.ValueOfString(strings.Clone(c.segments[index])))
	}
	return nil
}

func (c *jsonCall) sendResponse(message any, err error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	if err == nil {
		*buffer, err = appendJSON((*buffer)[:0], message.(proto.Message))
	}
	response := &httpio.Response{Status: http.StatusOK, Header: joinFields(jsonHeader, c.header), Body: *buffer, IsLast: true, MaxDelay: c.maxResponseDelay}
	if err != nil {
		response = convertErrorToResponse(err)
	} else if write, isWrite := message.(*pb.WriteResponse); isWrite && write.Status == pb.Status_refused {
		response.Status = http.StatusPaymentRequired
	}
	_ = c.request.Send(response) // It fails only if the client has gone.
}
