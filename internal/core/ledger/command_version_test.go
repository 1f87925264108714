package ledger_test

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// The numbers are those of the release 74d0812.
func TestVersion5AllowsOnlyItsOwnCommands(t *testing.T) {
	requireVersion := func(isReleased bool, command []byte) {
		t.Helper()
		require.Equal(t, isReleased, ledger.GetCommandVersion(command) == version.V5, "command %x", command)
	}
	encodeWrite := func(posting postings.Posting) []byte { return ledger.AppendWrite(nil, &ledger.Write{Posting: posting}) }
	for value := uint8(3); value < 64; value++ {
		requireVersion(value <= 37, []byte{value})
		requireVersion(value <= 4, encodeWrite(postings.Posting{Kind: postings.KindDeposit, Role: postings.RepairRole(value)}))
		requireVersion(value <= 7, encodeWrite(postings.Posting{Kind: postings.KindCapture, Detail: postings.AppendCaptureDetail(nil, "hold", postings.HoldOptions(value), nil)}))
		if postings.Kind(value) != postings.KindEscape {
			requireVersion(value <= 29, encodeWrite(postings.Posting{Kind: postings.Kind(value)}))
		}
	}
	for reason := range pb.Reason_name {
		requireVersion(reason <= 16, encodeWrite(postings.Posting{Kind: postings.KindDeposit, Refusal: pb.Reason(reason)}))
	}
	requireVersion(false, encodeWrite(postings.Posting{Kind: postings.KindDeposit, CrossRegion: true}))
	requireVersion(true, encodeWrite(postings.Posting{Kind: postings.KindDeposit, PaymentName: postings.NewName([]byte("k")), CrossRegion: true}))
}

// The numbers are those of the release 7594b97d.
func TestVersion6AllowsOnlyItsOwnCommands(t *testing.T) {
	for value := uint8(3); value < math.MaxUint8; value++ {
		require.Equal(t, value <= 120, ledger.GetCommandVersion([]byte{value}) <= version.V6, "command %d", value)
		if kind := postings.Kind(value); kind != postings.KindEscape {
			command := ledger.AppendWrite(nil, &ledger.Write{Posting: postings.Posting{Kind: kind}})
			require.Equal(t, value <= 30, ledger.GetCommandVersion(command) <= version.V6, "kind %d", value)
		}
	}
	matched := postings.Posting{Kind: postings.KindDeposit, MatchAnyRegion: true}
	require.Equal(t, version.V6, ledger.GetCommandVersion(ledger.AppendWrite(nil, &ledger.Write{Posting: matched})))
}

// applyLocalOnlyCommands applies local_only withdrawals of 61, 101 and 60, as 72d9fb2 encodes them, to an account with a local
// share of 60 and a balance of 100.
func applyLocalOnlyCommands(t *testing.T, number version.Number) (results []ledger.Result, streamEnd stream.Cursor) {
	c := NewClusterAtVersion(t, number)
	c.RequireConfirmed(US, NewOpening("us.alice", 60, 40))
	target := c.GetReplica(US, "us.alice")
	for _, encoded := range []string{
		"0214016100003d07030875732e616c6963650000", "0214016200006507030875732e616c6963650000", "0214016300003c07030875732e616c6963650000",
	} {
		entry, err := hex.DecodeString(encoded)
		require.NoError(t, err)
		c.ApplyEntry(target, entry)
		entryResults, _ := target.GetResults()
		results = append(results, ledger.Result{Outcome: entryResults[0].Outcome, Refusal: entryResults[0].Refusal})
	}
	return results, target.History.GetStreamEnd(US)
}

// The expected values are those of 72d9fb2. A replica that decided otherwise would diverge during an upgrade.
func TestReleasedLocalOnlyCommandsApplyAsBefore(t *testing.T) {
	results, streamEnd := applyLocalOnlyCommands(t, 0)
	refused := ledger.Result{Outcome: ledger.Decided, Refusal: pb.Reason_rights_unavailable}
	require.Equal(t, []ledger.Result{refused, refused, {Outcome: ledger.Decided}}, results)
	require.Equal(t, stream.Cursor{Offset: 114, Hash: 2598540174}, streamEnd)
}

func TestLeaderDecidesLocalOnlyRefusalsFromVersion4(t *testing.T) {
	results, _ := applyLocalOnlyCommands(t, version.V4)
	require.Equal(t, []ledger.Result{{Outcome: ledger.ShareTooSmall}, {Outcome: ledger.ShareTooSmall}, {Outcome: ledger.Decided}}, results)
}
