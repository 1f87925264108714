package plantedbugs

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// applySubstitutions returns the content of each changed file, by absolute path.
func applySubstitutions(t *testing.T, bug plantedBug) map[string]string {
	contents := map[string]string{}
	for _, change := range bug.substitutions {
		path, err := filepath.Abs(filepath.Join("../..", change.path))
		require.NoError(t, err)
		if contents[path] == "" {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(content)
		}
		require.Equal(t, 1, strings.Count(contents[path], change.original),
			"occurrences of %q in %s; adapt the substitution in bugs_test.go to the new code", change.original, change.path)
		contents[path] = strings.Replace(contents[path], change.original, change.replacement, 1)
	}
	return contents
}

func TestEverySubstitutionAppliesOnce(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, scenarioBugs, slices.Concat(slices.Collect(maps.Values(unitBugs))...)) {
		t.Run(bug.name, func(t *testing.T) { require.NotEmpty(t, applySubstitutions(t, bug)) })
	}
}

// A test that has been renamed would catch none of its bugs, which only the full run shows.
func TestEveryNamedTestExists(t *testing.T) {
	tests := slices.Collect(maps.Keys(unitBugs))
	for name := range linkBugs {
		tests = append(tests, unitTest{"testtools/sim", name})
	}
	for _, test := range tests {
		paths, err := filepath.Glob(filepath.Join("../..", test.directory, "*_test.go"))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(paths, func(path string) bool {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			return strings.Contains(string(content), "func "+test.name+"(")
		}), "%s has no %s", test.directory, test.name)
	}
}
