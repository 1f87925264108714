package main

import (
	"math"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func executeCommand(t *testing.T, arguments string) (string, error) {
	t.Cleanup(func() { debug.SetMemoryLimit(math.MaxInt64) })
	var output strings.Builder
	command := newRootCommand()
	command.SetOut(&output)
	command.SetArgs(strings.Fields(arguments))
	err := command.Execute()
	return output.String(), err
}

func TestRunBeyondALimitFailsAndTheSweepContinues(t *testing.T) {
	for limit, expected := range map[string]string{
		"--timeout 50ms": "the run has not ended within --timeout 50ms",
		"--memory 1":     `the runs of seeds \[[78]\] use \d+ MiB, and --memory allows 1 MiB`,
	} {
		output, err := executeCommand(t, "--seed 7 --seeds 2 --workers 1 --faults= --duration 100h "+limit)
		require.ErrorContains(t, err, "seeds [7 8] failed")
		require.Regexp(t, "seed 7 FAILED: at .*: "+expected, output)
		require.Regexp(t, "seed 8 FAILED: at .*: "+expected, output)
	}
}

func TestInvalidLimits(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--timeout 0s": "--timeout is 0s, expected a positive duration",
		"--memory 0":   "--memory is 0, expected at least 1",
	} {
		_, err := executeCommand(t, arguments)
		require.EqualError(t, err, expected)
	}
}
