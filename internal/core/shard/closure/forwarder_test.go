package closure

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/turn"
)

func TestTransientFailureHidesNoAlarmOfAnotherAccount(t *testing.T) {
	context := turn.NewContext(configtest.NewCluster(1, 3, 3, "us"), 0, turn.Tuning{}, nil, slog.New(slog.DiscardHandler))
	forwarder := NewForwarder(Options{Diagnostics: &context.Diagnostics})
	forwarder.failAttempt(&attempt{key: 1})
	forwarder.failWithAlarm(&attempt{key: 2, accountID: "us.first"}, "is missing")
	forwarder.failWithAlarm(&attempt{key: 3, accountID: "us.second"}, "is missing")
	require.Len(t, context.ListAlarms(), 1)
	require.Contains(t, context.ListAlarms()[0], "us.first")
}
