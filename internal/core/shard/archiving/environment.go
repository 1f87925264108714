package archiving

import (
	"math/rand/v2"

	"woodhaven.example/escrowdb/internal/core/background"
	"woodhaven.example/escrowdb/internal/core/turn"
)

// Environment is what this package uses of its node.
type Environment struct {
	*turn.Clock
	*turn.Topology
	*turn.Pacing
	*turn.Diagnostics
	Counters   turn.Counters
	Random     *rand.Rand
	Background *background.Budget
}

// getLocalSize returns the size of the history that a replica keeps.
func (e Environment) getLocalSize() uint64 {
	return e.Tuning.LocalHistory / uint64(max(e.HostedShardCount, 1))
}

// NewEnvironment returns an Environment that refers to parts of context.
func NewEnvironment(context *turn.Context) Environment {
	return Environment{
		Clock: &context.Clock, Topology: &context.Topology, Pacing: &context.Pacing, Diagnostics: &context.Diagnostics,
		Counters: context.Counters, Random: context.Random, Background: &context.Background,
	}
}
