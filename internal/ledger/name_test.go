package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
)

func mintName(timestamp cut.Timestamp, random uint64) string {
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(timestamp)), func() uint64 { return random }))
	return name
}

func TestNameSurvivesEncodingAtAnyTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamp := rapid.Uint64().Draw(t, "timestamp")
		age := rapid.Int64Range(-300_000, 300_000).Draw(t, "age") * int64(time.Millisecond)
		for _, text := range []string{
			mintName(timestamp-uint64(age), rapid.Uint64().Draw(t, "random")),
			rapid.StringMatching(`[0-9A-Za-z]{8}-[0-9A-Za-z_]{13}`).Draw(t, "similar"),
			rapid.String().Draw(t, "text"), "00000000-0000000000000", "zzzzzzzz-zzzzzzzzzzzzz",
		} {
			posting, decoded := Posting{Kind: KindDeposit, Timestamp: timestamp, PaymentName: NewName([]byte(text))}, Posting{}
			require.NoError(t, decoded.Decode(posting.AppendTo(nil)))
			require.Equal(t, text, decoded.PaymentName.String())
			require.True(t, decoded.PaymentName.isEqual(&posting.PaymentName))
		}
	})
}

func TestRecentNameTakes12Bytes(t *testing.T) {
	const timestamp = 500_000 * time.Hour
	for age, expectedSize := range map[time.Duration]int{-31 * time.Second: 16, -29 * time.Second: 12, 232 * time.Second: 12, time.Hour: 16} {
		name := NewName([]byte(mintName(uint64(timestamp-age), 1)))
		encoded, _ := name.appendTo(nil, uint64(timestamp))
		require.Len(t, encoded, expectedSize, "age %v", age)
	}
}

func TestPackedNamesAreFoundByRetriesAndFollowUps(t *testing.T) {
	c := newTestCluster(t)
	holdName, captureName := mintName(c.now, 1), mintName(0, 2)
	hold, capture := newHold("us.a", holdName, "us.b", 30), newCapture("us.a", captureName, holdName, 20, false)
	c.requireConfirmed(us, newOpening("us.a", 100), newOpening("us.b", 0), hold, capture)
	c.now += uint64(time.Hour)
	for shard := range testShardCount {
		c.restartReplica(us, shard)
	}
	c.requireConfirmed(us, hold, capture)
	c.requireOutcome(us, newVoid("us.a", mintName(c.now, 3), holdName), pb.Reason_hold_closed)
	c.requireBalance(us, "us.a", 80, 0)
}
