// Package secondhalf gives half of the tests of e2e a timeout of its own, on a machine with few cores.
package secondhalf

import (
	"testing"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

func TestHalfOfTheParentPackage(t *testing.T) { longtests.RunParentTests(t, longtests.EndToEndPattern) }
