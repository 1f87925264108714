package turn

import (
	"os"
	"time"
)

func readDuration(name string) time.Duration {
	value, _ := time.ParseDuration(os.Getenv(name))
	return value
}

// These select the variants of the path between gateways and leaders that journal/gateway-batches.md compares.
var (
	ExperimentInterval     = readDuration("X_INTERVAL")
	ExperimentRound        = readDuration("X_ROUND")
	ExperimentIsUnaligned  = os.Getenv("X_UNALIGNED") != ""
	ExperimentHasHalfRound = os.Getenv("X_HALF") != ""
)
