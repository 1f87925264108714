package e2e

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern       = regexp.MustCompile("(?s)```.*?```")
	relativeLinkPattern    = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headingPattern         = regexp.MustCompile(`(?m)^#+ (.+)$`)
	anchorExclusionPattern = regexp.MustCompile(`[^\w -]`)
)

// listAnchors returns the anchors that GitHub derives from the headings of a Markdown text.
func listAnchors(text string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(text, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorExclusionPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksInTheDocsResolve(t *testing.T) {
	module := os.DirFS(moduleRoot)
	pages, err := fs.Glob(module, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	for _, page := range append(pages, "README.md", "CHANGELOG.md") {
		text := codeBlockPattern.ReplaceAllString(readRepositoryFile(t, page), "")
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(text, -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			if _, err := fs.Stat(module, target); assert.NoError(t, err, page) && anchor != "" {
				assert.Contains(t, listAnchors(readRepositoryFile(t, target)), anchor, "%s links to %s", page, target)
			}
		}
	}
}
