package payeetable

import (
	"log/slog"
	"math/rand/v2"

	"woodhaven.example/escrowdb/internal/core/background"
	"woodhaven.example/escrowdb/internal/core/turn"
)

// Environment is what this package uses of its node.
type Environment struct {
	*turn.Clock
	*turn.Topology
	*turn.Pacing
	Logger     *slog.Logger
	Counters   turn.Counters
	Random     *rand.Rand
	Background *background.Budget
	Backfill   *background.Budget
}

// NewEnvironment returns an Environment that refers to parts of context.
func NewEnvironment(context *turn.Context) Environment {
	return Environment{
		Clock: &context.Clock, Topology: &context.Topology, Pacing: &context.Pacing,
		Logger: context.Logger, Counters: context.Counters, Random: context.Random, Background: &context.Background, Backfill: &context.Backfill,
	}
}
