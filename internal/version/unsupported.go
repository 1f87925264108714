// Package version defines the versions of this binary: its release, its wire versions and its cluster versions.
package version

import "errors"

// ErrUnsupported means that intact data has a format, command or value that this binary does not implement. It is not
// corruption: the caller must stop and leave the data unchanged.
var ErrUnsupported = errors.New("not supported by this release of escrowdb")
