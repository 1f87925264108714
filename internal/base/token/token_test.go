package token

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

const documentedText = "v2.c9f3a01bc.r1.h1800000000000.e2.n32.s13.p27.t18fae27693b40000"

func TestPositionHasTheDocumentedFields(t *testing.T) {
	parsed, err := Parse(documentedText)
	require.NoError(t, err)
	origin := Origin{Cluster: 0x9f3a01bc, Region: 1, HistoryID: testHistoryID, RestoreCount: 2}
	require.Equal(t, []Position{{Origin: origin, ShardCount: 32, Shard: 13, PayeeShard: 27, Timestamp: testTimestamp}}, parsed.Positions)
	require.Equal(t, documentedText, parsed.String())
}

func TestParseRejectsAMalformedPosition(t *testing.T) {
	for size := 1; size < len(documentedText); size++ {
		_, err := Parse(documentedText[:size])
		require.Error(t, err, "truncated to %d", size)
	}
	for _, change := range [][2]string{
		{".s13", ".s32"}, {".p27", ".p32"}, {".s13", ""}, {".n32", ""}, {".r1", ""}, {".r1", ".r256"}, {".r1", ".r-1"}, {".r1", ".r" + strings.Repeat("9", 30)},
		{".c9", ".cx"}, {".e2", ".x2"}, {"0000$", "00000$"}, {"v2", "v3"},
	} {
		text := strings.TrimSuffix(strings.Replace(documentedText+"$", change[0], change[1], 1), "$")
		_, err := Parse(text)
		require.Error(t, err, text)
	}
	_, err := Parse(strings.Repeat(documentedText+"~", MaxElements+1))
	require.ErrorContains(t, err, "limit of 128")
}

func TestTruncatedTokenKeepsItsNewestWrite(t *testing.T) {
	var merged Token
	for shard := range uint16(4) {
		merged = merged.AddPosition(Position{ShardCount: 4, Shard: shard, PayeeShard: shard, Timestamp: testTimestamp + uint64(shard)})
	}
	text, accepted := merged.String(), []Token{}
	for size := 1; size < len(text); size++ {
		if truncated, err := Parse(text[:size]); err == nil {
			require.True(t, truncated.Covers(merged.Positions[3]), "truncated to %d", size)
			accepted = append(accepted, truncated)
		}
	}
	knownbugs.ExpectFailure(t, "truncated-token-gives-stale-read", func(t require.TestingT) {
		for _, truncated := range accepted {
			require.Len(t, truncated.Positions, len(merged.Positions))
		}
	})
}

func TestParseAcceptsSeveralTokensOfBothFormats(t *testing.T) {
	parsed, err := Parse(documentedText + ", " + Join(Vector{testTimestamp}.String(), documentedText) + ",")
	require.NoError(t, err)
	require.Len(t, parsed.Positions, 2)
	require.Equal(t, []Vector{{testTimestamp}}, parsed.Vectors)
}

func drawPositions(t *rapid.T) []Position {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Position {
		draw := func(limit int) int { return rapid.IntRange(0, limit).Draw(t, "field") }
		p := Position{Origin: Origin{Cluster: 7, Region: uint8(draw(1)), RestoreCount: uint8(draw(1))}, Timestamp: uint64(1 + draw(40))}
		if draw(9) > 0 {
			p.ShardCount, p.Shard, p.PayeeShard = 4, uint16(draw(3)), []uint16{0, 1, 2, 3, AllShards}[draw(4)]
			p.ArrivalCount = uint64(draw(2))
		}
		return p
	}), 0, 40).Draw(t, "positions")
}

func TestMergeAndCompactionCoverEveryPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := drawPositions(t)
		text := Token{}.Merge(Token{Positions: positions}).Compact(CompactSize).String()
		require.Equal(t, text, url.QueryEscape(text))
		merged, err := Parse(text)
		require.NoError(t, err)
		for _, position := range positions {
			require.True(t, merged.Covers(position), "%v", position)
		}
		require.LessOrEqual(t, len(slices.DeleteFunc(merged.Positions, Position.IsRegionWide)), CompactSize)
	})
}

// mergeByDocumentedRule uses nothing of this package.
func mergeByDocumentedRule(texts ...string) string {
	latest := map[string]string{}
	for element := range strings.SplitSeq(strings.Join(texts, "~"), "~") {
		key, _, _ := strings.Cut(element, ".t")
		latest[key] = max(latest[key], element)
	}
	return strings.Join(slices.Sorted(maps.Values(latest)), "~")
}

func TestDocumentedRuleEqualsMerge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := Token{Positions: drawPositions(t)}, Token{Positions: drawPositions(t)}
		byRule, err := Parse(mergeByDocumentedRule(a.String(), b.String()))
		require.NoError(t, err)
		require.ElementsMatch(t, Token{}.Merge(a).Merge(b).Positions, Token{}.Merge(byRule).Positions)
	})
}

func TestTokenOfOnePayerNeverNamesItsWholeRegion(t *testing.T) {
	var merged Token
	for index := range uint16(100) {
		merged = merged.AddPosition(Position{ShardCount: 32, Shard: 5, PayeeShard: 7 * index % 32, Timestamp: uint64(index) + 1}).Compact(CompactSize)
		require.False(t, slices.ContainsFunc(merged.Positions, Position.IsRegionWide))
	}
	require.Len(t, merged.Positions, CompactSize)
}

func TestPositionCoversTheSameAccountsAfterADoubling(t *testing.T) {
	position := Position{ShardCount: 3, Shard: 1, PayeeShard: 1}
	for index := range 1000 {
		accountID := fmt.Sprint("us.", index)
		require.Equal(t, ids.GetShard(accountID, 6)/2 == 1, position.CoversAccount(accountID))
	}
}
