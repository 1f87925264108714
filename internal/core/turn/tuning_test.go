package turn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleCoreIntervalsGrowWithTheShardCount(t *testing.T) {
	for shardCount, expected := range map[int]struct{ cutInterval, pulseInterval time.Duration }{
		1:   {50 * time.Millisecond, 8 * time.Millisecond},
		4:   {50 * time.Millisecond, 8 * time.Millisecond},
		16:  {50 * time.Millisecond, 12 * time.Millisecond},
		100: {240 * time.Millisecond, 75 * time.Millisecond},
	} {
		tuning := NewSingleCoreTuning().ApplyDefaults(shardCount)
		require.Equal(t, expected.cutInterval, tuning.CutInterval, "%d shards", shardCount)
		require.Equal(t, expected.pulseInterval, tuning.PulseInterval, "%d shards", shardCount)
	}
}
