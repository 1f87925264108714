package token

import (
	"hash/crc32"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testTimestamp, testHistoryID = 1_800_000_000_000_000_000, 1_800_000_000_000

func TestVectorRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var vector Vector
		copy(vector[:], rapid.SliceOfN(rapid.Uint64Min(1), 1, MaxComponents).Draw(t, "components"))
		text := vector.String()
		require.Equal(t, text, url.QueryEscape(text))
		parsed, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, Token{Vectors: []Vector{vector}}, parsed)
	})
}

func TestParseRejectsACorruptVector(t *testing.T) {
	text := Vector{0, 1 << 60, 7}.String()
	for index := range len(text) {
		replacement := "A"
		if text[index] == 'A' {
			replacement = "B"
		}
		_, err := Parse(text[:index] + replacement + text[index+1:])
		require.Error(t, err, "character %d replaced", index)
		if index > 0 {
			_, err = Parse(text[:index])
			require.Error(t, err, "truncated to %d", index)
		}
	}
	_, err := Parse(strings.Repeat("A", maxTextLength+1))
	require.ErrorContains(t, err, "limit")
}

func TestVectorsMergeUnlessARestoreSeparatesThem(t *testing.T) {
	merged := Token{}.AddVector(Vector{testTimestamp + 5, testTimestamp}).AddVector(Vector{testTimestamp, 0, testTimestamp})
	require.Equal(t, []Vector{{testTimestamp + 5, testTimestamp, testTimestamp}}, merged.Vectors)
	for name, pair := range map[string][]Vector{
		"shift":      {{testTimestamp}, {testTimestamp + MinRestoreShift}},
		"history ID": {{testTimestamp, testHistoryID}, {testTimestamp, testHistoryID + 1}},
		"no history": {{testTimestamp}, {testTimestamp, testHistoryID}},
		"loss mark":  {{testTimestamp, 0, 3}, {testTimestamp, 0, 4}},
	} {
		require.Equal(t, pair, Token{}.AddVector(pair[0]).AddVector(pair[1]).Vectors, name)
	}
}

func TestRemovalOfARejectedVectorKeepsLaterWrites(t *testing.T) {
	rejected := Token{Vectors: []Vector{{testTimestamp, testTimestamp, testHistoryID}}}
	require.Empty(t, Token{}.Merge(rejected).RemoveOrigins(rejected).Vectors)
	later := Vector{0, testTimestamp + 1, testHistoryID}
	require.Equal(t, []Vector{later}, Token{}.Merge(rejected).AddVector(later).RemoveOrigins(rejected).Vectors)
}

func TestEmbeddedHistoryIDRoundsComponentsUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var vector Vector
		generator := rapid.SliceOfN(rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64Range(1<<60, 1<<60+1000)), MaxComponents, MaxComponents)
		copy(vector[:], append(generator.Draw(t, "components"), rapid.Uint64Range(MinHistoryID, maxHistoryID-1).Draw(t, "historyID")))
		parsed, err := parseVector(vector.String())
		require.NoError(t, err)
		require.Equal(t, vector.String(), parsed.String())
		require.Equal(t, vector[MaxComponents], parsed[MaxComponents])
		for index, component := range vector {
			require.LessOrEqual(t, parsed[index]-component, min(component, MaxRounding))
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(Vector{1, 0, 3}.String())
	f.Add(strings.Repeat("A", maxTextLength))
	f.Add(documentedText)
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, crc32.ChecksumIEEE([]byte(text)), computeChecksum([]byte(text)))
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		reparsed, err := Parse(parsed.String())
		require.NoError(t, err)
		require.Equal(t, parsed.Positions, reparsed.Positions)
	})
}
