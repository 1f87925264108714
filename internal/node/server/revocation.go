package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

var errTokenRevoked = status.Error(codes.Unauthenticated, "the Authorization token of this call has expired or was revoked")

// errTokenChanged is retryable, since the token may still allow the call.
var errTokenChanged = status.Error(codes.Unavailable, "the name or scope of this call's Authorization token has changed; retry with the same ID")

// expiryCheckInterval bounds how long a stream outlives its token after a step of the clock or of its lag.
const expiryCheckInterval = time.Second

// ClockTracker is a Backend that knows by how much the node's wall clock is behind those of the other nodes.
type ClockTracker interface {
	GetClockLag() time.Duration
}

// getTimeUntil is time.Until by the later of the node's clock and the cluster's.
func (s *service) getTimeUntil(expireTime time.Time) time.Duration {
	now := time.Now()
	if tracker, isTracker := s.backend.(ClockTracker); isTracker {
		now = now.Add(tracker.GetClockLag())
	}
	return expireTime.Sub(now)
}

// checkToken returns an error unless the token of a call is still what it was when the headers arrived. The client
// decides how much later it sends the message, so every execution is preceded by this check.
func (s *service) checkToken(options *callOptions) error {
	if s.cluster.Load() == options.cluster && !s.hasExpired(options.expireTime) {
		return nil
	}
	var current callOptions
	if s.authenticateSecret(options.secret, &current) != nil {
		return errTokenRevoked
	}
	if current.scope != options.scope || current.tokenName != options.tokenName {
		return errTokenChanged
	}
	return nil
}

// authorizeCall returns an error unless the token of the call ctx is valid now, and allows required.
func (s *service) authorizeCall(ctx context.Context, required config.Scope) error {
	options := getCallOptions(ctx)
	if err := s.checkToken(options); err != nil {
		return err
	}
	return options.requireScope(required)
}

// announceReload wakes every watchToken.
func (s *service) announceReload() {
	if previous := s.reloaded.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}

// watchToken calls revoke once the call's token has expired, or no longer has its name and scope. It returns when ctx ends.
func (s *service) watchToken(ctx context.Context, revoke func()) {
	options := getCallOptions(ctx)
	for {
		reloaded := *s.reloaded.Load()
		apiToken, _ := s.cluster.Load().Authenticate(options.secret)
		if apiToken.Scope != options.scope || apiToken.Name != options.tokenName || s.hasExpired(apiToken.ExpireTime) {
			revoke()
			return
		}
		var expiryCheck <-chan time.Time
		if !apiToken.ExpireTime.IsZero() {
			expiryCheck = time.After(min(s.getTimeUntil(apiToken.ExpireTime), expiryCheckInterval))
		}
		select {
		case <-expiryCheck:
		case <-reloaded:
		case <-ctx.Done():
			return
		}
	}
}

// serveRevocableStream makes a stream reject the messages that arrive after its token was revoked. A handler that must also
// end an idle stream waits for callOptions.revoked.
func (s *service) serveRevocableStream(server any, stream grpc.ServerStream, handler grpc.StreamHandler) error {
	revoked, revoke := context.WithCancel(context.Background())
	defer revoke()
	getCallOptions(stream.Context()).revoked = revoked
	go s.watchToken(stream.Context(), revoke)
	return handler(server, revocableStream{stream, s})
}

type revocableStream struct {
	grpc.ServerStream
	service *service
}

func (s revocableStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.service.checkToken(getCallOptions(s.Context()))
}

// isRead reports whether request changes nothing. Its token is checked again before its result leaves, since it may have waited for later
// writes. Any other request may have been executed, which an authorization error would deny.
func isRead(request *wire.Request) bool {
	return !request.IsWrite() && request.Operation != wire.Operation_SET_HINT
}
