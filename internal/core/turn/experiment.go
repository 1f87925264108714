package turn

import (
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Variant is one form of the path between gateways and leaders. journal/gateway-batches.md compares them.
type Variant struct {
	Interval, Round                        time.Duration
	IsUnaligned, HasHalfRound, DefersReads bool
	LateStepCount                          time.Duration
}

var currentVariant atomic.Pointer[Variant]

// GetVariant returns the variant of the current 4 s of wall time.
func GetVariant() *Variant { return currentVariant.Load() }

func init() {
	var variants []*Variant
	for text := range strings.SplitSeq(os.Getenv("X_VARIANTS"), ",") {
		variant := &Variant{
			IsUnaligned: strings.Contains(text, "unaligned"), HasHalfRound: strings.Contains(text, "half"),
			DefersReads: strings.Contains(text, "defer"), LateStepCount: 19,
		}
		if variant.Interval, _ = time.ParseDuration(strings.Split(text, "+")[0]); variant.IsUnaligned {
			variant.Round = 4 * time.Millisecond
		}
		if strings.Contains(text, "tight") {
			variant.LateStepCount = 5
		}
		variants = append(variants, variant)
	}
	if currentVariant.Store(variants[0]); len(variants) > 1 {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				currentVariant.Store(variants[time.Now().Unix()/4%int64(len(variants))])
			}
		}()
	}
}
