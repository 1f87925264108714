package ids

import (
	"strconv"
	"strings"
)

// ForwardingPrefix and a timestamp are the name of a transfer that forwards a share of a closed account. ValidateName rejects that, so no
// client can use it for a write. The value is stored.
const ForwardingPrefix = "forward~"

// IsForwardingName reports whether name is that of such a transfer.
func IsForwardingName(name string) bool {
	digits, hasPrefix := strings.CutPrefix(name, ForwardingPrefix)
	if !hasPrefix {
		return false
	}
	_, err := strconv.ParseUint(digits, 10, 64)
	return err == nil && len(name) <= MaxNameLength
}
