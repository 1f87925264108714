package postings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
)

func mintNameAt(timestamp cut.Timestamp, random uint64) string {
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(timestamp)), func() uint64 { return random }))
	return name
}

func TestNameSurvivesEncodingAtAnyTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamp := rapid.Uint64().Draw(t, "timestamp")
		age := rapid.Int64Range(-300_000, 300_000).Draw(t, "age") * int64(time.Millisecond)
		for _, text := range []string{
			mintNameAt(timestamp-uint64(age), rapid.Uint64().Draw(t, "random")),
			rapid.StringMatching(`[0-9A-Za-z]{8}-[0-9A-Za-z_]{13}`).Draw(t, "similar"),
			rapid.String().Draw(t, "text"), "00000000-0000000000000", "zzzzzzzz-zzzzzzzzzzzzz",
		} {
			posting, decoded := Posting{Kind: KindDeposit, Timestamp: timestamp, PaymentName: NewName([]byte(text))}, Posting{}
			require.NoError(t, decoded.Decode(posting.AppendTo(nil)))
			require.Equal(t, text, decoded.PaymentName.String())
			require.True(t, decoded.PaymentName.IsEqual(&posting.PaymentName))
		}
	})
}

func TestRecentNameTakes12Bytes(t *testing.T) {
	const timestamp = 500_000 * time.Hour
	for age, expectedSize := range map[time.Duration]int{-31 * time.Second: 16, -29 * time.Second: 12, 232 * time.Second: 12, time.Hour: 16} {
		name := NewName([]byte(mintNameAt(uint64(timestamp-age), 1)))
		encoded, _ := name.appendTo(nil, uint64(timestamp))
		require.Len(t, encoded, expectedSize, "age %v", age)
	}
}
