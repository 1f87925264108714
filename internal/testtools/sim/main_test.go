package sim

import (
	"os"
	"runtime"
	"testing"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// ballastPerCore is never written, and raises the heap size at which the garbage collector runs by as much. Most runs have a small live heap
// and a high allocation rate. A higher GOGC would also multiply the heap of the few large ones.
const ballastPerCore = 256 << 20

func TestMain(m *testing.M) {
	ballast := make([]byte, runtime.GOMAXPROCS(0)*ballastPerCore)
	exitCode := longtests.RunExclusively(m, "../longtests")
	runtime.KeepAlive(ballast)
	os.Exit(exitCode)
}
