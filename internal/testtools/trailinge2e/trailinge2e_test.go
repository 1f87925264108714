// Package trailinge2e gives half of the tests of e2e a timeout of its own, on a machine with few cores. Go starts packages in alphabetical
// order, so this name puts sim between the halves: two dev clusters at once overload two cores (journal/test-time.md).
package trailinge2e

import (
	"testing"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

func TestHalfOfTheEndToEndTests(t *testing.T) {
	longtests.RunSkippedTests(t, "../../..", "../e2e", longtests.EndToEndPattern)
}
