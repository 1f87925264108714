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
	// The groups of each pair of patterns match the same digits.
	for readmePattern, pagePattern := range map[string]string{
		`in large batches \| ([\d,]+ to [\d,]+) payments/s`: "EscrowDB, `bulk`, with history \\| 15 \\| ([\\d,]+ to [\\d,]+)",
		`after a partition of (\d+) s`:                      `60 machines\\\*, one region isolated for (\d+) s`,
		`lag is under 2 s after ([\d.]+) s`:                 `lag is under 2 s [^|]*\| ([\d.]+)`,
		`history complete after (\d+) s`:                    `Seconds until the history is complete \| (\d+)`,
		`(\d+)% within 30 ms in the first 5 s`:              `of the first 5 s \| 0\.(\d\d):`,
		`120,000 payments/s \| (\d+)\.(\d)%`:                `\| 120,000, one run \| \**0\.(\d\d)(\d)`,
		`(\d+)\.(\d)% at 180,000/s`:                         `\| 180,000, three runs[^|]*\| [\d.]+, 0\.(\d\d)(\d),`,
		// A star marks an invalid report.
		`600,000 payments/s \| (\d+)\.(\d)% within 30 ms \|`: `\| 600,000 \|[^|]*\| 0\.(\d\d)(\d):`,
		`(\d+)\.(\d)% within 30 ms; the report is invalid`:   `\| 1,000,000 \|[^|]*\| 0\.(\d\d)(\d)\\\*`,
	} {
		expected := findInDocument(t, page, pagePattern)[0][1:]
		for _, claim := range findInDocument(t, "README.md", readmePattern) {
			require.Equal(t, expected, claim[1:], claim[0])
		}
	}

	// A row that starts with "The same" has the machines of the row above.
	pageText := findInDocument(t, page, `(?s).+`)[0][0]
	for _, rows := range findInDocument(t, "README.md", `(?m)^\| (\d+) .*machines.*(?:\n\| The same.*)*`) {
		isInvalid := regexp.MustCompile(`(?m)^\| ` + rows[1] + `\b.*\\\*`).MatchString(pageText)
		require.Equal(t, isInvalid, strings.Contains(rows[0], "invalid"), rows[0])
	}
}
