package checkpoint_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

func FuzzLoadImageBlock(f *testing.F) {
	f.Add(OpenFuzzLedger(f).Accounts.AppendImageAccount(nil, 0, FuzzRegionCount))
	f.Fuzz(func(t *testing.T, block []byte) {
		loaded := OpenFuzzLedger(t)
		if loaded.Files.LoadImageBlock(block) == nil {
			loaded.Accounts.RebuildKeys(1 << 30)
			require.Equal(t, len(block) > 0, loaded.Accounts.CountAccounts()+loaded.Holds.OpenHolds.Len() > 1)
		}
	})
}
