package turn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleCoreIntervalsGrowWithTheShardCount(t *testing.T) {
	for shardCount, expected := range map[int]struct{ cutInterval, backgroundSpacing time.Duration }{
		1:   {50 * time.Millisecond, 30 * time.Millisecond},
		4:   {50 * time.Millisecond, 30 * time.Millisecond},
		15:  {50 * time.Millisecond, 45 * time.Millisecond},
		100: {240 * time.Millisecond, 300 * time.Millisecond},
	} {
		tuning := NewSingleCoreTuning().ApplyDefaults(shardCount)
		require.Equal(t, expected.cutInterval, tuning.CutInterval, "%d shards", shardCount)
		require.Equal(t, expected.backgroundSpacing, tuning.BackgroundSpacing, "%d shards", shardCount)
	}
}
