package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// findInDocument returns all matches of pattern, and requires at least one.
func findInDocument(t *testing.T, path, pattern string) [][]string {
	content, err := os.ReadFile(filepath.Join(moduleRoot, path))
	require.NoError(t, err)
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1)
	require.NotEmpty(t, matches, "%s has no match of %s", path, pattern)
	return matches
}

func TestReadmeFiguresAgreeWithPerformancePage(t *testing.T) {
	const page = "docs/performance.md"
	secondsPattern, secondsByNodeCount := regexp.MustCompile(`\d+\.\d+`), map[string][]string{}
	seconds := secondsPattern.FindAllString(findInDocument(t, page, `balances agree \(limit.*`)[0][0], -1)
	for index, heading := range findInDocument(t, page, "(\\d+) nodes, (?:`ap` isolated|three groups) \\|") {
		secondsByNodeCount[heading[1]] = append(secondsByNodeCount[heading[1]], seconds[index])
	}
	invalidNodeCount := findInDocument(t, page, `(\d+)-node report is marked \*\*invalid`)[0][1]

	// A row that starts with "The same" has the machines of the row above.
	for _, rows := range findInDocument(t, "README.md", `(?m)^\| (\d+) .*machines.*(?:\n\| The same.*)*`) {
		for _, claim := range regexp.MustCompile(`(?i)balances agree.*? s\b`).FindAllString(rows[0], -1) {
			require.Subset(t, secondsByNodeCount[rows[1]], secondsPattern.FindAllString(claim, -1), rows[0])
		}
		require.Equal(t, rows[1] == invalidNodeCount, strings.Contains(rows[0], "invalid"), rows[0])
	}
}
