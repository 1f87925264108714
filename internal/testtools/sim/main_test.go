package sim

import (
	"flag"
	"log"
	"runtime"
	"testing"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// ballastPerCore is never written, and raises the heap size at which the garbage collector runs by as much. Most runs have a small live heap
// and a high allocation rate. A higher GOGC would also multiply the heap of the few large ones.
const ballastPerCore = 256 << 20

func TestMain(m *testing.M) {
	flag.Parse()
	if err := longtests.LeaveToOtherPackage(longtests.SimulatorPattern); err != nil {
		log.Fatal(err)
	}
	ballast := make([]byte, runtime.GOMAXPROCS(0)*ballastPerCore)
	m.Run()
	runtime.KeepAlive(ballast)
}
