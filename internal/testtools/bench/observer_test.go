package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttemptIsCheckedAgainstTheTimeoutOfItsSender(t *testing.T) {
	d := &dispatcher{run: &run{Options: Options{CheckDeadlines: true, Interface: InterfaceJSON}}, metrics: new(loadMetrics)}
	require.Equal(t, attemptTimeout, d.getCheckedTimeout(&request{}))
	require.Equal(t, attemptTimeout+responseGrace, d.getCheckedTimeout(&request{isReaction: true}))
}
