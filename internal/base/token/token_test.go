package token

import (
	"hash/crc32"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFormatRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamps := rapid.SliceOfN(rapid.Uint64(), 0, MaxComponents).Draw(t, "timestamps")
		text := Format(timestamps)
		require.Equal(t, text, url.QueryEscape(text))
		parsed, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, Merge(timestamps, nil), Merge(parsed, make([]uint64, len(timestamps))))
	})
}

func TestParseRejectsCorruptText(t *testing.T) {
	text := Format([]uint64{0, 1 << 60, 7})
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

func TestMergeTakesMaximumWithoutModifyingArguments(t *testing.T) {
	a, b := []uint64{5, 1}, []uint64{2, 3, 4}
	require.Equal(t, []uint64{5, 3, 4}, Merge(a, b))
	require.Equal(t, []uint64{5, 3, 4}, Merge(b, a))
	require.Equal(t, []uint64{5, 1}, a)
	require.Equal(t, []uint64{2, 3, 4}, b)
}

func FuzzParse(f *testing.F) {
	f.Add(Format([]uint64{1, 0, 3}))
	f.Add(strings.Repeat("A", maxTextLength))
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, crc32.ChecksumIEEE([]byte(text)), computeChecksum([]byte(text)))
		timestamps, err := Parse(text)
		if err != nil {
			return
		}
		reparsed, err := Parse(Format(timestamps))
		require.NoError(t, err)
		require.Equal(t, Format(timestamps), Format(reparsed))
	})
}

func BenchmarkFormat(b *testing.B) {
	timestamps := []uint64{0, 1 << 60}
	var text string
	for b.Loop() {
		text = Format(timestamps)
	}
	require.Len(b, text, 20)
}

// A released SDK knows no embedded history ID. It merges the components of the texts, whose rounding must cover both writes.
func TestEmbeddedHistoryIDSurvivesAMergeOfComponents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		historyID := rapid.Uint64Range(MinHistoryID, maxHistoryID-1).Draw(t, "historyID")
		generator := rapid.SliceOfN(rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64Range(1<<60, 1<<60+1000)), MaxComponents, MaxComponents)
		a, b := append(generator.Draw(t, "a"), historyID), append(generator.Draw(t, "b"), historyID)
		embeddedA, embeddedB := embedHistoryID(a), embedHistoryID(b)
		text := Format(Merge(embeddedA[:], embeddedB[:]))
		require.Equal(t, Format(Merge(a, b)), text)
		parsed, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, text, Format(parsed))
		require.Equal(t, historyID, parsed[MaxComponents])
		for index, component := range Merge(a, b) {
			require.LessOrEqual(t, parsed[index]-component, min(component, MaxRounding))
		}
	})
}
