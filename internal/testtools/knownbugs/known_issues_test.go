package knownbugs

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listNames returns the first group of each match of pattern in the file.
func listNames(t *testing.T, module fs.FS, path string, pattern *regexp.Regexp) (names []string) {
	content, err := fs.ReadFile(module, path)
	require.NoError(t, err)
	for _, match := range pattern.FindAllSubmatch(content, -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func TestKnownIssuesListEveryExpectedFailure(t *testing.T) {
	module := os.DirFS("../../..")
	var testedNames []string
	callPattern := regexp.MustCompile(`knownbugs\.ExpectFailure\([\w.]+, "?([^",]+)`)
	for _, root := range []string{"client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(module, root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, "_test.go") {
				testedNames = append(testedNames, listNames(t, module, path, callPattern)...)
			}
			return err
		}))
	}
	require.NotEmpty(t, testedNames)
	pageNames := listNames(t, module, "docs/known-issues.md", regexp.MustCompile(`(?m)\[([\w-]+)\]\(\.\./journal/bugs/[^)]+\) \|$`))
	require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(testedNames))), pageNames, "the expected failures, and the rows of docs/known-issues.md")
	readmeNames := listNames(t, module, "README.md", regexp.MustCompile(`(?m)^- .*: \[([\w-]+)\]\(journal/bugs/[^)]+\)$`))
	require.Equal(t, pageNames, readmeNames, "the rows of docs/known-issues.md, and the known issues of README.md")
}
