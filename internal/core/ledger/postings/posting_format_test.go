package postings

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestStoredReasonsKeepTheirValues(t *testing.T) {
	for index, name := range []string{
		"insufficient_funds", "rights_unavailable", "account_not_found", "currency_mismatch", "account_frozen", "hold_not_found",
		"hold_closed", "hold_expired", "amount_exceeds_hold", "payment_not_found", "amount_exceeds_payment",
		"freeze_id_required", "freeze_not_found", "too_many_freezes", "amount_below_captured", "payee_mismatch",
	} {
		posting := Posting{Kind: KindWithdrawal, Refusal: pb.Reason(pb.Reason_value[name])}
		encoded := posting.AppendTo(nil)
		require.EqualValues(t, index+1, encoded[len(encoded)-1], name)
	}
	for value := range pb.Reason_name {
		var decoded Posting
		require.NoError(t, decoded.Decode((&Posting{Kind: KindWithdrawal, Refusal: pb.Reason(value)}).AppendTo(nil)))
		require.EqualValues(t, value, decoded.Refusal)
	}
}

func TestUnknownReasonIsUnsupported(t *testing.T) {
	encoded := (&Posting{Kind: KindWithdrawal, Refusal: pb.Reason_account_frozen}).AppendTo(nil)
	encoded[len(encoded)-1] = 200
	err := new(Posting).Decode(encoded)
	require.ErrorIs(t, err, version.ErrUnsupported)
	require.ErrorContains(t, err, "refusal reason 200")
}

func TestEveryKindRoundTripsOrIsUnsupported(t *testing.T) {
	for value := int(KindOpening); value <= math.MaxUint8; value++ {
		if Kind(value) == KindEscape {
			continue
		}
		posting := Posting{Kind: Kind(value), Timestamp: 77, Amount: 5, Detail: []byte{1, 2}, LocalOnly: true}
		encoded := posting.AppendTo(nil)
		require.EqualValues(t, 77, GetTimestamp(encoded))
		require.False(t, IsMarker(encoded))
		var decoded Posting
		if err := decoded.Decode(encoded); posting.Kind < kindLimit {
			require.NoError(t, err)
			require.True(t, posting.HasSameBody(&decoded))
		} else {
			require.ErrorIs(t, err, version.ErrUnsupported)
			require.ErrorContains(t, err, fmt.Sprintf("posting kind %d ", value))
		}
	}
}

func TestEscapedShortKindIsMalformed(t *testing.T) {
	encoded := (&Posting{Kind: KindEscape + 1}).AppendTo(nil)
	encoded[HeaderSize] = byte(KindDeposit)
	require.ErrorIs(t, new(Posting).Decode(encoded), codec.ErrMalformed)
}
