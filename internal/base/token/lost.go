package token

import (
	"fmt"
	"strings"
)

const replacementPrefix = "; to read the restored state, use the consistency token "

// FormatLostMessage returns the error message for a token whose write a restore of region may have lost.
func FormatLostMessage(region string, replacement []uint64) string {
	return fmt.Sprintf("a restore of region %s may have lost the write of this consistency token%s%s", region, replacementPrefix,
		Format(replacement))
}

// FindReplacement returns the token in a result of FormatLostMessage, and "" for any other message.
func FindReplacement(message string) string {
	_, replacement, _ := strings.Cut(message, replacementPrefix)
	return replacement
}
