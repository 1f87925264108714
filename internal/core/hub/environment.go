package hub

import "woodhaven.example/escrowdb/internal/core/turn"

// Environment is what this package uses of its node.
type Environment struct {
	*turn.Clock
	*turn.Topology
	*turn.Pacing
	Counters turn.Counters
}

// NewEnvironment returns an Environment that refers to parts of context.
func NewEnvironment(context *turn.Context) Environment {
	return Environment{Clock: &context.Clock, Topology: &context.Topology, Pacing: &context.Pacing, Counters: context.Counters}
}
