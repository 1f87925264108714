package ledger_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Each line has an entry of one shard in TestLedgerMatchesModel of release d572b19, and that release's fingerprint after it.
func TestReleasedEntriesGiveTheReleasedFingerprints(t *testing.T) {
	lines, err := os.ReadFile("testdata/entries_d572b19.txt")
	require.NoError(t, err)
	target := NewCluster(t).Replicas[US][0]
	for line := range strings.Lines(string(lines)) {
		var entry []byte
		var expected uint64
		_, err := fmt.Sscanf(line, "%x %x", &entry, &expected)
		require.NoError(t, err)
		require.NoError(t, target.Apply(entry))
		_, actual := target.ComputeFingerprint(0)
		require.Equal(t, expected, actual, "fingerprint after the entry %x", entry)
	}
	require.Equal(t, version.V4, target.GetVersion())
}

// applyDepositBeforeOpening applies, at version.V4, a cut at limit. Region 2 has a deposit at timestamp 10 to an account that region 1 opens at 20.
func applyDepositBeforeOpening(t *testing.T, limit cut.Timestamp) (*Shard, error) {
	target, key := NewShard(t, 0), postings.NewAccountKey(1, 0)
	target.MustApply(ledger.AppendVersion(nil, version.V4))
	for index, posting := range []postings.Posting{
		{Kind: postings.KindOpening, Timestamp: 20, Account: key, AccountID: []byte("eu.a"), Detail: postings.AppendOpeningDetail(nil, USD, nil)},
		{Kind: postings.KindDeposit, Timestamp: 10, Account: key, Amount: 5, PaymentName: postings.NewName([]byte("deposit"))},
	} {
		var records stream.Backlog
		records.Append(posting.AppendTo(nil))
		records.Append(postings.AppendMarker(nil, &cut.Cut{Number: 1, Vector: cut.Vector{0, 30, 30}}, 1+index, ShardRegionCount))
		target.MustApply(ledger.AppendReplicate(nil, 1+index, records.Batch))
	}
	return target, target.Apply(ledger.AppendCut(nil, &cut.Cut{Number: 1, Vector: cut.Vector{0, limit, limit}}, ShardRegionCount))
}

// Release d572b19 fails at both cuts with postings.ErrInvariant, so it has no state that could differ. It can derive the state from the
// arrivals of a snapshot only if the opening comes first there.
func TestVersion4PostponesAPostingOnlyUntilAnOpeningInItsCut(t *testing.T) {
	target, err := applyDepositBeforeOpening(t, 30)
	require.NoError(t, err)
	var kinds []postings.Kind
	require.NoError(t, target.History.ScanArrivals(0, target.History.GetArrivalCount(), func(record *postings.Record) error {
		kinds = append(kinds, record.Kind)
		return nil
	}))
	require.Equal(t, []postings.Kind{postings.KindOpening, postings.KindDeposit}, kinds)

	_, err = applyDepositBeforeOpening(t, 15)
	require.ErrorIs(t, err, postings.ErrInvariant)
}
