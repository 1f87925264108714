package longtests

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"
)

// These select the tests that take about half of their package's time. The end-to-end tests among them start clusters of their own.
const (
	SimulatorPattern = "^Test[M-Z]"
	EndToEndPattern  = "Restor|Replay|Archiv|Release|Upgrad"
)

// isSplit reports whether this run has few cores and the default timeout, and was asked for all tests. It requires parsed flags.
func isSplit() bool {
	timeout := flag.Lookup("test.timeout").Value.(flag.Getter).Get().(time.Duration)
	isFiltered := flag.Lookup("test.run").Value.String()+flag.Lookup("test.skip").Value.String() != ""
	return runtime.GOMAXPROCS(0) < minCoresForLongTests && timeout > 0 && timeout <= defaultTestTimeout && !isFiltered
}

// LeaveToOtherPackage is for a TestMain that has parsed the flags. On few cores it skips the tests that match pattern, which another package then
// runs with RunSkippedTests. The timeout applies to each package, and the tests cannot move there, since they share unexported helpers.
func LeaveToOtherPackage(pattern string) error {
	if !isSplit() {
		return nil
	}
	fmt.Printf("with fewer than %d cores, another package runs the tests that match %q\n", minCoresForLongTests, pattern)
	return flag.Set("test.skip", pattern)
}

// RunSkippedTests runs the tests that the package in packageDirectory skips with LeaveToOtherPackage(pattern).
func RunSkippedTests(t *testing.T, moduleRoot, packageDirectory, pattern string) {
	if !isSplit() {
		t.Skipf("the package in %s runs all its tests", packageDirectory)
	}
	if err := ListSources(moduleRoot); err != nil {
		t.Fatal(err)
	}
	deadline, _ := t.Deadline()
	command := exec.Command("go", "test", "-run", pattern, "-timeout", time.Until(deadline).String(),
		"-short="+strconv.FormatBool(testing.Short()), "-v="+strconv.FormatBool(testing.Verbose()), packageDirectory)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		t.Fatalf("%v: %v", command, err)
	}
}

// ListSources makes a cached result of the test depend on all sources. The test cache does not see the inputs of a go command that a
// test runs. It does see the directories that a test lists.
func ListSources(moduleRoot string) error {
	for _, directory := range []string{"api", "client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(moduleRoot, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}
