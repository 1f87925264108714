package ledger

import (
	"woodhaven.example/escrowdb/internal/version"
)

// earlierVersions lists the highest command type and posting kind of each version before version.Latest, oldest first.
// What a released command does never changes, since replicas of different releases apply it: a change needs a new
// command type or kind.
var earlierVersions = [...]struct {
	number      version.Number
	lastCommand uint8
	lastKind    Kind
}{
	{version.Initial, commandPeerOffset, KindUnfreeze},
	{version.Negotiated, commandElapsedTime, KindSummaryDebit},
}

// GetCommandVersion returns the cluster version from which a command of this type may be proposed.
func GetCommandVersion(commandType uint8) version.Number {
	for _, earlier := range earlierVersions {
		if commandType <= earlier.lastCommand {
			return earlier.number
		}
	}
	return version.Latest
}

// GetVersion returns the cluster version from which a posting of kind k may be made.
func (k Kind) GetVersion() version.Number {
	for _, earlier := range earlierVersions {
		if k <= earlier.lastKind {
			return earlier.number
		}
	}
	return version.Latest
}
