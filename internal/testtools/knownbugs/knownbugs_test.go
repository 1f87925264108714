package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestExpectFailureInvertsTheResult(t *testing.T) {
	counter := &errorCounter{TB: t}
	ExpectFailure(counter, "open", func(t require.TestingT) { require.Equal(t, 1, 2) })
	require.Zero(t, counter.errorCount)
	ExpectFailure(counter, "fixed", func(t require.TestingT) { require.Equal(t, 1, 1) })
	require.Equal(t, 1, counter.errorCount)
	require.PanicsWithValue(t, "broken", func() { ExpectFailure(counter, "broken", func(require.TestingT) { panic("broken") }) })
}
