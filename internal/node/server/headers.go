package server

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
)

// DefaultTimeout applies to an operation without a timeout.
const DefaultTimeout = 2 * time.Second

const (
	authorizationHeader    = "Authorization"
	tokenHeader            = "Consistency-Token"
	timeoutHeader          = "Request-Timeout"
	batchIntervalHeader    = "Batch-Interval"
	acceptLargeHeader      = "Accept-Large-Response"
	acceptPaceHeader       = "Accept-Pace"
	acceptNotServingHeader = "Accept-Not-Serving"
	hintFenceHeader        = "Hint-Fence"
	regionHeader           = "Expected-Region"
)

// callOptions holds the parsed HTTP headers or gRPC metadata of a call.
type callOptions struct {
	secret, tokenName string
	scope             config.Scope
	// cluster and expireTime are those with which the secret was authenticated.
	cluster    *config.Cluster
	expireTime time.Time
	// revoked ends when the secret stops being valid. Only streams have it.
	revoked context.Context
	// token has the elements of all Consistency-Token headers.
	token string
	// timeout is 0 if the header is absent.
	timeout time.Duration
	// batchInterval is the minimum time between the result messages of an Execute stream.
	batchInterval time.Duration
	// acceptsPace lets the node raise batchInterval, for both directions of the stream.
	acceptsPace bool
	// acceptsNotServing means that the client probes any node that has set not_serving. The SDK of version 6 probes only gateways.
	acceptsNotServing bool
	// acceptsLargeResponse means that the client reads more than MaxMessageSize.
	acceptsLargeResponse bool
	// hintFence is nil unless the client repeats a hint with each new fence itself.
	hintFence *uint64
	// isVersionCheck means that a status needs only what the server knows itself.
	isVersionCheck bool
	// relaysMemberships means that the call has config.RelayHeader.
	relaysMemberships bool
	// call is nil outside the methods that a client has called.
	call *call
	// client is the wire.Request.client of the connection. It wraps around, so that it takes two bytes on the wire.
	client uint32
}

type callOptionsKey struct{}

// parseHeaders returns ctx with the callOptions of a request that has no call.
func (s *service) parseHeaders(ctx context.Context, getValues func(name string) []string, isDiagnostic bool) (context.Context, error) {
	options := new(callOptions)
	return context.WithValue(ctx, callOptionsKey{}, options), s.authenticateRequest(getValues, options, isDiagnostic)
}

// parseOptions authenticates a call and fills options. It runs before the body is read.
func (s *service) parseOptions(getValues func(name string) []string, options *callOptions) error {
	var err error
	if err = s.authenticateCall(getValues(authorizationHeader), options); err != nil {
		return s.metrics.countRejection(err)
	}
	for _, name := range getValues(regionHeader) {
		cluster, ownRegion := options.cluster, s.node.Region()
		if region, isKnown := cluster.FindRegion(name); isKnown && region != ownRegion {
			return status.Errorf(codes.Unavailable, "this is node %s of region %s, and the client expects region %s; update its endpoints",
				cluster.GetNodeOrTombstone(s.node).Name, cluster.Regions[ownRegion].Name, name)
		}
	}
	if options.token, err = s.converter.normalizeToken(tokenHeader, strings.Join(getValues(tokenHeader), ",")); err != nil {
		return err
	}
	for _, text := range getValues(timeoutHeader) {
		options.timeout, err = time.ParseDuration(text)
		if err != nil || options.timeout <= 0 || options.timeout > timing.MaxRequestTimeout {
			return newFieldError(timeoutHeader, text,
				"expected a positive duration such as 500ms, at most %.0fs", timing.MaxRequestTimeout.Seconds())
		}
	}
	for _, text := range getValues(batchIntervalHeader) {
		options.batchInterval, err = time.ParseDuration(text)
		if err != nil || options.batchInterval < 0 || options.batchInterval > timing.MaxBatchInterval {
			return newFieldError(batchIntervalHeader, text, "expected a duration from 0s to %v", timing.MaxBatchInterval)
		}
	}
	for _, text := range getValues(acceptPaceHeader) {
		if options.acceptsPace = text == "true"; !options.acceptsPace && text != "false" {
			return newFieldError(acceptPaceHeader, text, "expected true or false")
		}
	}
	for _, text := range getValues(hintFenceHeader) {
		fence, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return newFieldError(hintFenceHeader, text, "expected 0, or the value of an earlier response's trailer")
		}
		options.hintFence = &fence
	}
	options.acceptsNotServing = slices.Contains(getValues(acceptNotServingHeader), "true")
	options.acceptsLargeResponse = slices.Contains(getValues(acceptLargeHeader), "true")
	options.isVersionCheck = len(getValues(version.CheckHeader)) > 0
	options.relaysMemberships = len(getValues(config.RelayHeader)) > 0
	return nil
}

// authenticateCall sets the secret, the token name and the scope of options.
func (s *service) authenticateCall(values []string, options *callOptions) error {
	if len(values) != 1 {
		return status.Errorf(codes.Unauthenticated,
			"found %d Authorization headers, expected one of the form \"Bearer TOKEN\"", len(values))
	}
	scheme, secret, _ := strings.Cut(values[0], " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return status.Error(codes.Unauthenticated, "invalid Authorization header: expected \"Bearer TOKEN\"")
	}
	return s.authenticateSecret(strings.TrimSpace(secret), options)
}

func (s *service) authenticateSecret(secret string, options *callOptions) error {
	cluster := s.cluster.Load()
	apiToken, found := cluster.Authenticate(secret)
	if !found {
		return status.Error(codes.Unauthenticated, "invalid Authorization header: unknown token")
	}
	if s.hasExpired(apiToken.ExpireTime) {
		return status.Errorf(codes.Unauthenticated, "invalid Authorization header: token %q expired at %s", apiToken.Name,
			apiToken.ExpireTime.Format(time.RFC3339))
	}
	options.secret, options.tokenName, options.scope = secret, apiToken.Name, apiToken.Scope
	options.cluster, options.expireTime = cluster, apiToken.ExpireTime
	return nil
}

func (s *service) hasExpired(expireTime time.Time) bool {
	return !expireTime.IsZero() && s.getTimeUntil(expireTime) <= 0
}

// getCallOptions returns the options that parseOptions filled. It panics for a call that was not authenticated.
func getCallOptions(ctx context.Context) *callOptions {
	return ctx.Value(callOptionsKey{}).(*callOptions)
}

func (o *callOptions) isAuthenticated() bool { return o.cluster != nil }

func (o *callOptions) requireScope(required config.Scope) error {
	if !o.scope.Allows(required) {
		return status.Errorf(codes.PermissionDenied,
			"the Authorization token has scope %v, and this operation requires scope %v", o.scope, required)
	}
	return nil
}

// selectTimeout returns the shorter of Request-Timeout and the time until the gRPC deadline, or the default if the
// call has neither.
func (o *callOptions) selectTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	switch {
	case hasDeadline && o.timeout != 0:
		return min(time.Until(deadline), o.timeout)
	case hasDeadline:
		return min(time.Until(deadline), timing.MaxRequestTimeout)
	case o.timeout != 0:
		return o.timeout
	default:
		return DefaultTimeout
	}
}

// roundUpToMilliseconds returns at least 1.
func roundUpToMilliseconds(timeout time.Duration) uint32 {
	return uint32(max(1, (timeout+time.Millisecond-1)/time.Millisecond))
}
