package postings

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/core/cut"
)

// The prefixes of the names of the refusals that the replay command generates.
const (
	// InferredExpiryPrefix marks one that expires a hold.
	InferredExpiryPrefix = "restore-expiry-"
	// PeriodCompletionPrefix marks one which states that the record has a line of every write in the summarized period of its timestamp.
	PeriodCompletionPrefix = "restore-complete-"
)

func (p *Posting) isReplayCommandRefusal() bool {
	return p.IsRefused() && (p.hasNamePrefix(InferredExpiryPrefix) || p.CompletesPeriod())
}

// HasRefusalsInDigest reports whether a NameDigest has the refusals of kind k. A net change has no record of any refusal.
func (k Kind) HasRefusalsInDigest() bool { return k.hasTrait(traitRefusalsInDigest) }

// NewAccountScopedName returns the second name of a refusal in a NameDigest, which tells it from a write with name on another account.
// It is no valid name of a write, and has no time order.
func NewAccountScopedName(accountID []byte, name *Name) Name {
	return Name{Text: binary.LittleEndian.AppendUint64([]byte{'/'}, MixHash(name.ComputeHash(), xxhash.Sum64(accountID)))}
}

// NewKeyScopedName is NewAccountScopedName for a confirmed hold, adjustment, void or empty part of a transaction, whose posting has only the key of its account.
func NewKeyScopedName(account AccountKey, name *Name) Name {
	return Name{Text: binary.LittleEndian.AppendUint64([]byte{'/', '/'}, MixHash(name.ComputeHash(), uint64(account)))}
}

// CompletesPeriod reports whether the name of the refusal p has PeriodCompletionPrefix.
func (p *Posting) CompletesPeriod() bool {
	return p.hasNamePrefix(PeriodCompletionPrefix)
}

// EncodeSummarizedTimestamp returns the Derived of a replayed refusal whose first timestamp is in a period with a NameDigest. A later
// restore needs that to remove the refusal from the digest again.
func EncodeSummarizedTimestamp(timestamp cut.Timestamp) []byte {
	return (&Progress{Sequence: timestamp}).AppendTo(nil)
}

// GetSummarizedTimestamp is the inverse of EncodeSummarizedTimestamp. It returns 0 for any other refusal.
func (p *Posting) GetSummarizedTimestamp() cut.Timestamp { return p.GetProgress().Sequence }
