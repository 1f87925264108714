package e2e

import (
	"os"
	"path/filepath"
	"regexp"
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
	const page, medianSharePattern = "docs/performance.md", ` [\d.]+, \*\*0\.(\d\d)(\d)\*\*`
	// The groups of each pair of patterns match the same digits.
	for readmePattern, pagePattern := range map[string]string{
		`in large batches \| ([\d,]+) payments/s`:          "`confirmed_per_second` \\| [\\d,]+, (\\d+,\\d+), ",
		`(\d+)\.(\d)% confirmed within 30 ms through gRPC`: "`grpc` \\| 120 \\|" + medianSharePattern,
		`(\d+)\.(\d)% through the SDK`:                     "`sdk` \\| 120 \\|" + medianSharePattern,
		`(\d+)\.(\d)% through JSON over HTTP/2`:            "`json --http 2` \\| 120 \\|" + medianSharePattern,
		`after a partition of (\d+) s`:                     `60 machines\\\*, one region isolated for (\d+) s`,
		`lag is under 2 s after ([\d.]+) s`:                `lag is under 2 s [^|]*\| ([\d.]+)`,
		`history complete after (\d+) s`:                   `Seconds until the history is complete \| (\d+)`,
		`(\d+)% within 30 ms in the first 5 s`:             `of the first 5 s \| 0\.(\d\d):`,
		`120,000 payments/s \| (\d+)\.(\d)%`:               `\| 120,000, one run \| \**0\.(\d\d)(\d)`,
		`(\d+)\.(\d)% at 180,000/s`:                        `\| 180,000, three runs[^|]*\| [\d.]+, 0\.(\d\d)(\d),`,
		// A star marks a report that is invalid because a generator lagged.
		`(\d+)\.(\d)% within 30 ms, but .* lagged in both`: `no gateway \| 600,000 \|.*\| 0\.(\d\d)(\d)\\\*`,
		`(\d+)\.(\d)% from 250 clients`:                    `\| 50 \| 600,000 \|.*\| 0\.(\d\d)(\d)\\\*`,
	} {
		expected := findInDocument(t, page, pagePattern)[0][1:]
		for _, claim := range findInDocument(t, "README.md", readmePattern) {
			require.Equal(t, expected, claim[1:], claim[0])
		}
	}
}
