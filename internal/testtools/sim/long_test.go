package sim

import (
	"runtime"
	"testing"
	"time"
)

const (
	minCoresForLongTests = 4
	defaultTestTimeout   = 10 * time.Minute
)

// skipUnlessLongTestsFit is for a test that takes about 10 s of CPU time or more. On few cores, which the end-to-end tests share,
// those tests would together exceed the default timeout. .ci/run sets a longer one.
func skipUnlessLongTestsFit(t *testing.T) {
	t.Helper()
	if deadline, found := t.Deadline(); found && time.Until(deadline) <= defaultTestTimeout && runtime.GOMAXPROCS(0) < minCoresForLongTests {
		t.Skipf("needs %d cores, or -timeout 30m", minCoresForLongTests)
	}
}
