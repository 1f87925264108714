package timing

import (
	"cmp"
	"os"
	"strings"
	"time"
)

var variants = strings.Fields(cmp.Or(os.Getenv("VARIANTS"), "base"))

// HasVariant reports whether the variant of the current 4 s has the letter.
func HasVariant(letter string) bool {
	return strings.Contains(variants[time.Now().Unix()/4%int64(len(variants))], letter)
}
