package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// fingerprintWindowSize is the number of each owner's accounts in one fingerprint.
const fingerprintWindowSize = 512

// CountFingerprintWindows returns the number of rounds in which ComputeFingerprint covers all accounts.
func (l *Ledger) CountFingerprintWindows() int {
	counts := l.Accounts.GetCounts()
	return slices.Max(counts[:])/fingerprintWindowSize + 1
}

// ComputeFingerprint hashes the replicated state, which includes a running hash of all history, and one window of the
// account table. Consecutive rounds take consecutive windows, so that all accounts are covered at a bounded cost per
// call. Replicas that have applied the same entries return the same values.
func (l *Ledger) ComputeFingerprint(round uint64) (window uint32, hash uint64) {
	counts := l.Accounts.GetCounts()
	window = uint32(round % uint64(l.CountFingerprintWindows()))
	state := l.buildState()
	state.TimeMarks, state.TimeMarkLags = nil, nil
	for _, origin := range state.Origins {
		origin.OffsetBounds, origin.SummarizedPeriods = nil, nil // They decide no outcome, and a checkpoint may lack them.
	}
	digest, buffer := xxhash.New(), wire.Marshal(state)
	_, _ = digest.Write(buffer)
	start := int(window) * fingerprintWindowSize
	for owner, count := range counts {
		if start < count {
			l.Accounts.FoldAccounts(postings.NewAccountKey(owner, start), min(count-start, fingerprintWindowSize))
		}
		for counter := start; counter < min(count, start+fingerprintWindowSize); counter++ {
			key := postings.NewAccountKey(owner, counter)
			if l.version >= version.V5 && counter%accounts.PrefetchBatchSize == 0 {
				l.Accounts.PrefetchKeySlots(key)
			}
			if l.Accounts.IsForeign(key) {
				continue
			}
			account := l.Accounts.GetAccount(key)
			buffer = binary.LittleEndian.AppendUint16(append(buffer[:0], l.Accounts.GetAccountID(key)...),
				uint16(account.Currency))
			for _, share := range account.Shares[:l.History.CountRegions()] {
				buffer = postings.AppendSum(buffer, share)
			}
			if buffer = postings.AppendSum(buffer, account.Held); account.Frozen {
				buffer = append(buffer, 1)
			}
			if l.version >= version.V5 {
				buffer = l.appendLookupState(buffer, key)
			}
			_, _ = digest.Write(buffer)
		}
	}
	return window, digest.Sum64()
}

// appendLookupState appends what leads to an account, to its postings and to its freezes.
func (l *Ledger) appendLookupState(buffer []byte, key postings.AccountKey) []byte {
	row := l.Accounts.GetRow(key)
	foundKey, isFound := l.Accounts.FindAccount(l.Accounts.GetAccountID(key))
	if !isFound {
		foundKey = ^key
	}
	for _, field := range [...]uint64{uint64(foundKey), uint64(row.GetIDHash()), uint64(row.GetNewest()), row.GetPostingCount()} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	if row.IsClosed() {
		buffer = append(buffer, l.Accounts.GetEncodedClosure(key)...)
	}
	if row.IsFrozen() {
		buffer = append(buffer, l.Accounts.GetEncodedFreezeList(key)...)
	}
	return buffer
}
