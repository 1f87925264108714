package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSurgeCompressesTheSchedule(t *testing.T) {
	surge := Surge{Factor: 4, Start: 5 * time.Second, Duration: 10 * time.Second}
	for at, expected := range map[time.Duration]time.Duration{3: 3, 5: 5, 9: 6, 45: 15, 47: 17} {
		require.Equal(t, expected*time.Second, surge.convertTime(at*time.Second))
		require.Equal(t, at*time.Second, Surge{}.convertTime(at*time.Second))
	}
}

func TestSurgeWithDeferredRetriesResolvesEveryPayment(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, &fakeLedger{lostAnswerInterval: 13}, "peak")
	options.Interface, options.DeferRetries, options.Exclusive = InterfaceGRPC, true, true
	options.Surge = Surge{Factor: 3, Start: 100 * time.Millisecond, Duration: 100 * time.Millisecond}
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.InDelta(t, 1000, report.PaymentCount, 130)
	require.Positive(t, report.UnknownAttemptCount)
	require.Zero(t, report.UnknownCount)

	options.Surge.Duration = time.Second
	_, err = Run(t.Context(), options)
	require.ErrorContains(t, err, "surge duration is 1s")
}
