package wire

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// listHeaderFields returns the numbers of the fields of an Envelope that only describe its sender.
func listHeaderFields() (numbers []protowire.Number) {
	for _, name := range []protoreflect.Name{
		"disk", "wall_time", "clock", "can_lead", "lateness", "saturation_percent",
		"configuration_version", "configuration_digest", "membership_version", "restore_version", "cluster_version",
	} {
		numbers = append(numbers, new(Envelope).ProtoReflect().Descriptor().Fields().ByName(name).Number())
	}
	return numbers
}

// headerFields is computed at the first use, since the descriptors do not exist while variables are initialized.
var headerFields = sync.OnceValue(listHeaderFields)

// IsAnnouncement reports whether an encoded Envelope has no message, and only tells its sender's disk position and time. No request waits
// for such an envelope, and its receiver answers at most one per second.
func IsAnnouncement(payload []byte) bool {
	for len(payload) > 0 {
		number, _, size := protowire.ConsumeField(payload)
		if size < 0 || !slices.Contains(headerFields(), number) {
			return false
		}
		payload = payload[size:]
	}
	return true
}
