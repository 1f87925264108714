package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/version"
)

// The numbers are those of the release 72d9fb2.
func TestCommandVersionCoversEveryEnumeration(t *testing.T) {
	requireVersion := func(isReleased bool, command []byte) {
		t.Helper()
		require.Equal(t, isReleased, GetCommandVersion(command) == version.Negotiated, "command %x", command)
	}
	encodeWrite := func(posting Posting) []byte { return AppendWrite(nil, &Write{Posting: posting}) }
	for value := uint8(3); value < 64; value++ {
		requireVersion(value <= 13, []byte{value})
		requireVersion(value <= 3, encodeWrite(Posting{Kind: KindDeposit, Role: RepairRole(value)}))
		if Kind(value) != kindEscape {
			requireVersion(value <= 19, encodeWrite(Posting{Kind: Kind(value)}))
		}
	}
	for reason := range pb.Reason_name {
		requireVersion(reason <= 11, encodeWrite(Posting{Kind: KindDeposit, Refusal: pb.Reason(reason)}))
	}
	flagged := encodeWrite(Posting{Kind: KindDeposit, LocalOnly: true, OpensFrozen: true})
	requireVersion(true, flagged)
	flagged[len(flagged)-3] |= 0x80 // The reserve and the payee count follow the flags.
	requireVersion(false, flagged)
}
