// Package version numbers the formats that nodes exchange and store.
package version

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
)

// ErrUnsupported means that intact data has a format, command or value that this binary does not implement. It is not
// corruption: the caller must stop and leave the data unchanged.
var ErrUnsupported = errors.New("not supported by this release of escrowdb")

// Number identifies a set of peer messages, Raft commands, posting kinds and disk records. It has three uses:
//
//   - The wire version of a connection is the highest Number that both nodes support.
//   - The cluster version is a Number that every node supports. Nothing newer is proposed or stored. It only rises.
//   - The format version of a disk is the highest cluster version that its node has seen.
type Number = uint32

// Initial is the version of the first release, Negotiated that of the second, and so on. CHANGELOG.md lists what each enables.
const (
	Initial    Number = 2
	Negotiated Number = 3
	V4         Number = 4
	V5         Number = 5
	V6         Number = 6
	V7         Number = 7

	// Oldest is the lowest version at which this binary runs. It must not exceed the previous release's Latest. A node raises the
	// configuration and the disk of a lower version to it.
	Oldest = V5
	// Latest is the highest version at which this binary runs. docs/testing.md says when to raise it.
	Latest = V7
)

// CheckHeader is the gRPC metadata key that marks a status request which needs only the node's name, the regions and the cluster version. A node
// answers it from its configuration, also in an overload.
const CheckHeader = "version-check"

// Range is the versions from Min to Max.
type Range struct{ Min, Max Number }

// GetSupported returns the range of this binary.
func GetSupported() Range { return Range{Min: Oldest, Max: Latest} }

// String returns the range for a message.
func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// Check returns an error that wraps ErrUnsupported unless r contains the value of the named field.
func (r Range) Check(name string, value Number) error {
	if value < r.Min || value > r.Max {
		return fmt.Errorf("%s is %d, expected %s: it is %w", name, value, r, ErrUnsupported)
	}
	return nil
}

// Require returns an error that names feature if the cluster version current is below required.
func Require(current, required Number, feature string) error {
	if current < required {
		return fmt.Errorf("the cluster version is %d, but %s needs %d; run escrowdb cluster upgrade", current, feature, required)
	}
	return nil
}

// GetRelease returns the module version of this binary, which the Go toolchain derives from the Git tag or commit.
var GetRelease = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
})
