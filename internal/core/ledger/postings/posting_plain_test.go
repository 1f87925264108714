package postings

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/ids"
)

func TestPlainDecodingMatchesGeneralDecoding(t *testing.T) {
	random, now, plainCount := rand.New(rand.NewPCG(1, 0)), time.Unix(1_800_000_000, 0), 0
	for range 50_000 {
		_, name := ids.Split(ids.MintOrdered("eu", now, random.Uint64))
		posting := Posting{
			Kind: Kind(random.IntN(int(Kind(len(traitsByKind))))), Timestamp: uint64(now.UnixNano()), PaymentName: NewName([]byte(name)),
			Account: AccountKey(random.Uint32() >> random.IntN(32)), Amount: random.Int64() >> random.IntN(64),
			Detail: make([]byte, random.IntN(140)),
		}
		payload := posting.AppendTo(nil)
		switch random.IntN(4) {
		case 0:
			payload[random.IntN(len(payload))] ^= 1 << random.IntN(8)
		case 1:
			payload[len(payload)-1-random.IntN(8)] ^= 1 << (4 + random.IntN(4))
		case 2:
			payload = payload[:len(payload)-random.IntN(4)]
		}
		if plain := (Posting{LocalOnly: true}); plain.decodePlain(payload) {
			var expected Posting
			reader := codec.NewReader(payload)
			expected.ReadFields(&reader, true)
			require.NoError(t, reader.Err())
			require.False(t, reader.HasMore())
			require.Equal(t, expected, plain)
			plainCount++
		}
	}
	require.Greater(t, plainCount, 5000)
}
