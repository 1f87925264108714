package server

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ConfigurationTracker is a Backend that knows whether the node's configuration file may predate one that the node has lost with its volume.
type ConfigurationTracker interface {
	// HasCurrentConfiguration stays true once it is.
	HasCurrentConfiguration() bool
}

var errOutdatedConfiguration = status.Error(codes.Unavailable,
	"the node is starting, and has neither opened an intact disk nor compared its tokens with those of a peer; retry with the same ID")

func (s *service) hasCurrentConfiguration() bool {
	tracker, isTracker := s.backend.(ConfigurationTracker)
	return !isTracker || tracker.HasCurrentConfiguration()
}

// authenticateRequest is parseOptions, unless the configuration may lack a revocation or a new token. A diagnostic request only describes the node,
// and is how an operator finds why that reaches no peer. So a token of the file suffices for it.
func (s *service) authenticateRequest(getValues func(name string) []string, options *callOptions, isDiagnostic bool) error {
	isCurrent := s.hasCurrentConfiguration()
	if !isCurrent && !isDiagnostic {
		return errOutdatedConfiguration
	}
	err := s.parseOptions(getValues, options)
	if !isCurrent && !options.isAuthenticated() {
		return errOutdatedConfiguration
	}
	return err
}
