// Package secondhalf gives half of the tests of sim a timeout of its own, on a machine with few cores.
package secondhalf

import (
	"testing"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

func TestHalfOfTheParentPackage(t *testing.T) {
	longtests.RunSkippedTests(t, "../../../..", "..", longtests.SimulatorPattern)
}
