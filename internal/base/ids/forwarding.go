package ids

import (
	"strconv"
	"strings"
)

// ForwardingPrefix and a timestamp are the name of a transfer that forwards a share of a closed account. ValidateName rejects that, so no
// client can use it for a write. The value is stored.
const ForwardingPrefix = "forward~"

// FormatForwardingName returns the name of such a transfer.
func FormatForwardingName(timestamp uint64) string {
	return ForwardingPrefix + strconv.FormatUint(timestamp, 10)
}

// ParseForwardingName is the inverse of FormatForwardingName.
func ParseForwardingName(name string) (timestamp uint64, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(name, ForwardingPrefix)
	if !hasPrefix {
		return 0, false
	}
	timestamp, err := strconv.ParseUint(digits, 10, 64)
	return timestamp, err == nil && len(name) <= MaxNameLength
}

// IsForwardingName reports whether name is that of such a transfer.
func IsForwardingName(name string) bool {
	_, isValid := ParseForwardingName(name)
	return isValid
}
