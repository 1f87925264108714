package knownbugs

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesListEveryExpectedFailure(t *testing.T) {
	module, bugCount := os.DirFS("../../.."), 0
	page, err := fs.ReadFile(module, "docs/known-issues.md")
	require.NoError(t, err)
	callPattern := regexp.MustCompile(`knownbugs\.ExpectFailure\(\w+, "([^"]+)"`)
	for _, root := range []string{"client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(module, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(module, path)
			for _, match := range callPattern.FindAllSubmatch(source, -1) {
				bugCount++
				if !strings.Contains(string(page), "["+string(match[1])+"]") {
					t.Errorf("docs/known-issues.md lacks %s of %s", match[1], path)
				}
			}
			return err
		}))
	}
	require.Positive(t, bugCount)
}
