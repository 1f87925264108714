package postings

import (
	"encoding/binary"
	"encoding/hex"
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
		if err := decoded.Decode(encoded); value < len(traitsByKind) {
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

// The expected bytes are those of 74d0812.
func TestReleasedFlagsKeepTheirBytes(t *testing.T) {
	name := NewName([]byte("k"))
	for expected, posting := range map[string]Posting{
		"1200020102000021":   {Kind: KindOpening, Detail: []byte{1, 2}, LocalOnly: true, OpensFrozen: true},
		"13016b000000a00161": {Kind: KindDeposit, PaymentName: name, CrossRegion: true, Author: []byte("a")},
	} {
		require.Equal(t, expected, hex.EncodeToString(posting.AppendFields(nil, false)))
	}
}

func TestOpensFrozenAndCrossRegionAreIndependent(t *testing.T) {
	for combination := range 8 {
		posting := Posting{Kind: KindDeposit, OpensFrozen: combination&1 != 0, CrossRegion: combination&2 != 0, Author: []byte("a")}
		hasName := combination&4 != 0
		if hasName {
			posting.PaymentName = NewName([]byte("k"))
		}
		var decoded Posting
		encoded := posting.AppendTo(nil)
		require.NoError(t, decoded.Decode(encoded))
		require.Equal(t, [...]bool{posting.OpensFrozen, posting.CrossRegion}, [...]bool{decoded.OpensFrozen, decoded.CrossRegion})
		require.Equal(t, encoded, decoded.AppendTo(nil))
		require.Equal(t, hasName && posting.OpensFrozen || !hasName && posting.CrossRegion, posting.HasLongFlags())
	}
}

func TestLongFlagsAreChecked(t *testing.T) {
	prefix := (&Posting{Kind: KindDeposit, LocalOnly: true}).AppendTo(nil)
	prefix[len(prefix)-1] = 0
	for flags, expected := range map[postingFlags]error{
		flagLimit: version.ErrUnsupported, flagOpensFrozen: codec.ErrMalformed, flagCrossRegion | shortAliasBit: codec.ErrMalformed, flagCrossRegion: nil,
	} {
		require.ErrorIs(t, new(Posting).Decode(binary.AppendUvarint(prefix, uint64(flags))), expected, "flags %#x", flags)
	}
}
