// Package longtests keeps `go test ./...` within its default timeout on a machine with few cores.
package longtests

import (
	"runtime"
	"testing"
	"time"
)

const (
	minCoresForLongTests = 4
	defaultTestTimeout   = 10 * time.Minute
)

// SkipUnlessTimeoutSuffices is for the longest simulations and end-to-end tests. Their packages run at the same time, so on few
// cores those tests would together exceed the default timeout. .ci/run sets a longer one.
func SkipUnlessTimeoutSuffices(t *testing.T) {
	t.Helper()
	if deadline, found := t.Deadline(); found && time.Until(deadline) <= defaultTestTimeout && runtime.GOMAXPROCS(0) < minCoresForLongTests {
		t.Skipf("needs %d cores, or -timeout 30m", minCoresForLongTests)
	}
}
