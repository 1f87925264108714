package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newFingerprintLedger(accountCount int) *Ledger {
	const regionCount = 5
	l := newLedger(Options{RegionCount: regionCount})
	for index := range accountCount {
		l.Accounts.Add(index%regionCount, fmt.Appendf(nil, "us.account-%d", index), 1)
	}
	return l
}

func TestFingerprintsCoverEveryAccount(t *testing.T) {
	const windowCount = 3
	l := newFingerprintLedger(5 * (windowCount*fingerprintWindowSize - 1))
	var healthy [windowCount]uint64
	for round := range healthy {
		_, healthy[round] = l.ComputeFingerprint(uint64(round))
	}
	for _, counter := range []int{0, fingerprintWindowSize - 1, fingerprintWindowSize, windowCount*fingerprintWindowSize - 2} {
		key := postings.NewAccountKey(4, counter)
		l.Accounts.SetStoredShare(key, l.Accounts.GetRow(key), 3, money.NewSum(1))
		for round := range uint64(2 * windowCount) {
			window, hash := l.ComputeFingerprint(round)
			require.Equal(t, int(window) == counter/fingerprintWindowSize, hash != healthy[window], "counter %d, round %d", counter, round)
		}
		l.Accounts.SetStoredShare(key, l.Accounts.GetRow(key), 3, money.Sum{})
	}
}

func TestFingerprintCoversLookupStateFromVersion5(t *testing.T) {
	key := postings.NewAccountKey(0, 0)
	for name, damage := range map[string]func(l *Ledger, row accounts.Row){
		"newest posting": func(l *Ledger, row accounts.Row) { l.Accounts.SetNewest(key, row, 1, 0) },
		"posting count":  func(l *Ledger, row accounts.Row) { l.Accounts.SetNewest(key, row, 0, 1) },
		"hash of the ID": func(_ *Ledger, row accounts.Row) { row[1] ^= 1 << 63 },
		"freeze list": func(l *Ledger, row accounts.Row) {
			l.Accounts.SetFreezes(key, row, accounts.FreezeRegister{}, []postings.Freeze{{Timestamp: 2}})
		},
	} {
		for _, number := range []version.Number{version.V4, version.V5} {
			l := newFingerprintLedger(1)
			l.version = number
			l.Accounts.SetFreezes(key, l.Accounts.GetRow(key), accounts.FreezeRegister{}, []postings.Freeze{{Timestamp: 1}})
			_, expected := l.ComputeFingerprint(0)
			damage(l, l.Accounts.GetRow(key))
			_, actual := l.ComputeFingerprint(0)
			require.Equal(t, number == version.V5, actual != expected, "%s at version %d", name, number)
		}
	}
}

func BenchmarkComputeFingerprint(b *testing.B) {
	l := newFingerprintLedger(3_000_000)
	l.version = version.Latest
	for round := uint64(0); b.Loop(); round++ {
		l.ComputeFingerprint(round)
	}
}
