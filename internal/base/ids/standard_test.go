package ids

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeOrderOfStandardIDs(t *testing.T) {
	for name, expected := range map[string]uint64{
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398f": 0x017f22e279b0 + 1,
		"017F22E2-79B0-7CC3-98C4-DC0C0C07398F": 0x017f22e279b0 + 1,
		"01ARYZ6S41TSV4RRFFQ69G5FAV":           1469918176385 + 1,
		"01aryz6s41tsv4rrffq69g5fav":           1469918176385 + 1,
		"0000000A-0000000000000":               10 + 1,
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f": 0,
		"017f22eg-79b0-7cc3-98c4-dc0c0c07398f": 0,
		"81ARYZ6S41TSV4RRFFQ69G5FAV":           0,
		"invoice-000000000000000017":           0,
	} {
		require.Equal(t, expected, GetTimeOrder([]byte(name)), name)
	}
}

func FuzzGetTimeOrder(f *testing.F) {
	f.Add([]byte("ffffffff-ffff-7fff-bfff-ffffffffffff"))
	f.Add([]byte("7ZZZZZZZZZZZZZZZZZZZZZZZZZ"))
	f.Fuzz(func(t *testing.T, name []byte) { require.LessOrEqual(t, GetTimeOrder(name), uint64(maxTimeOrder)) })
}
