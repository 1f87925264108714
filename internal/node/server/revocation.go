package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errTokenRevoked = status.Error(codes.Unauthenticated, "the Authorization token of this stream has expired, was revoked, or has changed")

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
		if apiToken.Scope != options.scope || apiToken.Name != options.tokenName {
			revoke()
			return
		}
		var expired <-chan time.Time
		if !apiToken.ExpireTime.IsZero() {
			expired = time.After(time.Until(apiToken.ExpireTime))
		}
		select {
		case <-expired:
			revoke()
			return
		case <-reloaded:
		case <-ctx.Done():
			return
		}
	}
}

// interceptStream makes a stream reject the messages that arrive after its token was revoked. A handler that must also
// end an idle stream waits for callOptions.revoked.
func (s *service) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if isHealthMethod(info.FullMethod) {
		return handler(server, stream)
	}
	revoked, revoke := context.WithCancel(context.Background())
	defer revoke()
	getCallOptions(stream.Context()).revoked = revoked
	go s.watchToken(stream.Context(), revoke)
	return handler(server, revocableStream{stream, revoked})
}

type revocableStream struct {
	grpc.ServerStream
	revoked context.Context
}

func (s revocableStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err == nil && s.revoked.Err() != nil {
		return errTokenRevoked
	}
	return err
}
