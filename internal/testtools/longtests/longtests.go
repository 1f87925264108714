// Package longtests keeps `go test ./...` far within its default timeout on two cores (journal/test-time.md).
package longtests

import (
	"flag"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

const defaultTestTimeout = 10 * time.Minute

// isShortRun reports whether go test runs all tests of the package with at most its default timeout. It requires parsed flags.
func isShortRun() bool {
	timeout := flag.Lookup("test.timeout").Value.(flag.Getter).Get().(time.Duration)
	return timeout > 0 && timeout <= defaultTestTimeout && flag.Lookup("test.run").Value.String() == ""
}

// SkipUnlessTimeoutSuffices marks a long test. It runs if -run selects it, or with a longer timeout, as in .ci/run.
func SkipUnlessTimeoutSuffices(t *testing.T) {
	t.Helper()
	if isShortRun() {
		t.Skip("a long test needs -run, or -timeout 30m")
	}
}

// RunExclusively is m.Run for a package that keeps every core busy, or whose real clusters fail their deadlines beside such a package.
// In a run without the long tests, it first waits until no other caller runs. It locks lockDirectory, which all callers must share.
func RunExclusively(m *testing.M, lockDirectory string) (exitCode int) {
	if flag.Parse(); !isShortRun() {
		return m.Run()
	}
	directory, err := os.Open(lockDirectory)
	if err == nil {
		defer directory.Close()
		err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		fmt.Printf("lock %s: %v\n", lockDirectory, err)
		return 1
	}
	return m.Run()
}
