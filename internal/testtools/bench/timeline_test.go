package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func TestTimelineReportsLongestGapAndWindows(t *testing.T) {
	var builder timelineBuilder
	for _, payment := range []struct {
		class              checker.Class
		startMs, latencyMs int
	}{
		{checker.ClassConfirmed, 4800, 10},
		{checker.ClassConfirmed, 4900, 250},
		{checker.ClassJustifiedRefusal, 4950, 10},
		{checker.ClassConfirmed, 5100, 10},
		{checker.ClassConfirmed, 5180, 3000},
		{checker.ClassUnknown, 5185, 0},
		{checker.ClassFalseRefusal, 5185, 5},
		{checker.ClassConfirmed, 5190, 20},
	} {
		builder.addPayment(payment.class, flagAnswered,
			time.Duration(payment.startMs)*time.Millisecond, time.Duration(payment.latencyMs)*time.Millisecond)
	}
	expected := ShardTimeline{LongestGapMs: 300, LongestGapStartSeconds: 4.81, WindowOnTimeShares: []float64{0.5, 0.4}}
	require.Equal(t, expected, builder.buildTimeline(5200*time.Millisecond))
}
