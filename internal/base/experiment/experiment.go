// Package experiment alternates parameter values by the wall clock.
package experiment

import (
	"os"
	"strconv"
	"strings"
	"time"
)

const period = 5 * time.Second

// variants is parsed from EXP_VARIANTS, such as "a=1,b=2;a=3".
var variants = parseVariants()

func parseVariants() (parsed []map[string]float64) {
	for variant := range strings.SplitSeq(os.Getenv("EXP_VARIANTS"), ";") {
		values := map[string]float64{}
		for pair := range strings.SplitSeq(variant, ",") {
			key, text, _ := strings.Cut(pair, "=")
			values[key], _ = strconv.ParseFloat(text, 64)
		}
		parsed = append(parsed, values)
	}
	return parsed
}

// GetValue returns the value of key in the current variant.
func GetValue(key string, fallback float64) float64 {
	if value, found := variants[int(time.Now().UnixNano()/int64(period))%len(variants)][key]; found {
		return value
	}
	return fallback
}

// GetDuration is GetValue for milliseconds.
func GetDuration(key string, fallback time.Duration) time.Duration {
	return time.Duration(GetValue(key, float64(fallback)/1e6) * 1e6)
}
