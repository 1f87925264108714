package relay

import "woodhaven.example/escrowdb/internal/core/turn"

// Environment is what this package uses of its node.
type Environment struct {
	*turn.Clock
	*turn.Topology
	*turn.Diagnostics
	Counters         turn.Counters
	GetProbeSilence  turn.ProbeSilenceFunc
	RelaySwitchTimes *turn.RegionTimes
}

// NewEnvironment returns an Environment that refers to parts of context.
func NewEnvironment(context *turn.Context) Environment {
	return Environment{
		Clock: &context.Clock, Topology: &context.Topology, Diagnostics: &context.Diagnostics, Counters: context.Counters,
		GetProbeSilence: context.GetProbeSilence, RelaySwitchTimes: &context.RelaySwitchTimes,
	}
}
