package ledger

import (
	"encoding/binary"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// commandLimits holds the highest value of each enumeration that a command can contain.
type commandLimits struct {
	command      uint8
	kind         postings.Kind
	nameEncoding postings.NameEncoding
	role         postings.RepairRole
	reason       postings.StoredReason
}

// earlierVersions lists the limits of each version from version.Oldest to before version.Latest, oldest first. What a
// released command does never changes, since replicas of different releases apply it: a change needs a value above these.
var earlierVersions = [...]struct {
	number version.Number
	limits commandLimits
}{
	{version.V5, commandLimits{commandWatchedKeys, postings.KindHint, postings.NameRecent, postings.RoleUnreserved, postings.ToStoredReason(pb.Reason_payee_mismatch)}},
	{version.V6, commandLimits{commandForwarding, postings.KindClosure, postings.NameRecent, postings.RoleUnreserved, postings.ToStoredReason(pb.Reason_successor_closed)}},
}

func (used commandLimits) getVersion() version.Number {
	for _, earlier := range earlierVersions {
		if limits := earlier.limits; used.command <= limits.command && used.kind <= limits.kind &&
			used.nameEncoding <= limits.nameEncoding && used.role <= limits.role && used.reason <= limits.reason {
			return earlier.number
		}
	}
	return version.Latest
}

// GetCommandVersion returns the cluster version, at least version.Oldest, from which the encoded command may be proposed.
func GetCommandVersion(command []byte) version.Number {
	reader := codec.NewReader(command)
	used := commandLimits{command: reader.ReadUint8()}
	if used.command == commandWrite {
		var posting postings.Posting
		if posting.ReadFields(&reader, false); reader.Err() != nil {
			return version.Latest
		}
		used.kind, used.nameEncoding = posting.Kind, postings.NameEncoding(command[1]>>postings.NameEncodingShift)
		used.role, used.reason = posting.Role, postings.ToStoredReason(posting.Refusal)
		if posting.HasHoldOption(^(postings.KeepOpen | postings.AllowExcess | postings.AllowMissing)) {
			return version.Latest
		}
		return max(used.getVersion(), posting.GetFlagsVersion())
	}
	return used.getVersion()
}

// AppendVersion appends the command from which the shard applies the rules of number, which is at least version.V4.
func AppendVersion(entry []byte, number version.Number) []byte {
	return binary.AppendUvarint(append(entry, commandVersion), uint64(number))
}

// GetVersion returns the highest number that AppendVersion has committed, or 0. Unlike a node's cluster version, it is the
// same on all replicas at one entry.
func (l *Ledger) GetVersion() version.Number { return l.version }
