package bench

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRandomIDShare(t *testing.T) {
	pattern := regexp.MustCompile(`^us\.[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	options, randomCount := newTestOptions(t, &fakeLedger{}, "retail"), 0
	options.RandomIDShare = 0.25
	for range 4000 {
		if pattern.MatchString(options.mintID("us", time.Now())) {
			randomCount++
		}
	}
	require.InDelta(t, 1000, randomCount, 200)
	options.RandomIDShare = 1.5
	require.ErrorContains(t, options.validate(), "random ID share is 1.5")
}
