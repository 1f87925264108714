package topology

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDefaultRoundTripsAreSymmetric(t *testing.T) {
	topology := NewDefault()
	require.NoError(t, topology.Validate())
	expectedRoundTrips := [][]time.Duration{
		{0, 80, 120, 180, 220}, {80, 0, 190, 160, 140}, {120, 190, 0, 250, 240}, {180, 160, 250, 0, 200}, {220, 140, 240, 200, 0},
	}
	for from, row := range expectedRoundTrips {
		for to, expected := range row {
			require.Equal(t, expected*time.Millisecond, 2*topology.GetLink(from, to).GetOneWayDelay())
		}
	}
}

func TestParseJSONConvertsUnits(t *testing.T) {
	topology, err := ParseJSON([]byte(`{"regions": ["a", "b"], "links": [
		{"between": ["b", "a"], "round_trip_ms": 5, "jitter_ms": 0.5, "loss_percent": 1, "bandwidth_mbit_s": 200}]}`))
	require.NoError(t, err)
	link := topology.GetLink(0, 1)
	require.Equal(t, 2500*time.Microsecond, link.GetOneWayDelay())
	require.Equal(t, 500*time.Microsecond, link.GetJitter())
	require.InDelta(t, 25e6, link.GetBytesPerSecond(), 0)
}

func TestParseJSONNamesInvalidField(t *testing.T) {
	withLinks := func(links string) string { return `{"regions": ["a", "b"], "links": [` + links + `]}` }
	for _, testCase := range []struct{ input, expected string }{
		{`{}`, "regions has 0 entries"},
		{`{"regions": ["a"], "zones": 3}`, `unknown field "zones"`},
		{`{"regions": ["a"]} {}`, "unexpected data"},
		{`{"regions": ["a", "a"]}`, `regions[1]: duplicate name "a"`},
		{withLinks(``), `no entry between "a" and "b"`},
		{withLinks(`{"between": ["a"]}`), "links[0].between"},
		{withLinks(`{"between": ["a", "c"]}`), `links[0].between names "c"`},
		{withLinks(`{"between": ["a", "b"]}, {"between": ["b", "a"]}`), "duplicates links[0]"},
		{withLinks(`{"between": ["a", "b"], "round_trip_ms": -1}`), "links[0].round_trip_ms is -1"},
		{withLinks(`{"between": ["a", "b"], "loss_percent": 101}`), "links[0].loss_percent is 101"},
		{strings.Repeat(" ", maxFileSize+1), "exceeds the limit"},
	} {
		_, err := ParseJSON([]byte(testCase.input))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func FuzzParseJSON(f *testing.F) {
	seed, err := json.Marshal(NewDefault())
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		topology, err := ParseJSON(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(topology)
		require.NoError(t, err)
		decoded, err := ParseJSON(encoded)
		require.NoError(t, err)
		require.Equal(t, topology, decoded)
	})
}
