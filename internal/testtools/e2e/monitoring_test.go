package e2e

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(moduleRoot, path))
	require.NoError(t, err)
	return string(content)
}

func TestAlertsUseExportedMetrics(t *testing.T) {
	cluster := getSharedCluster(t)
	cluster.sendHTTP(t, httpRequest{region: "us", path: "/v1/audit"})
	var exported strings.Builder
	for _, node := range cluster.endpoints.Regions["us"].Nodes {
		response, err := http.Get(node.HTTP + "/metrics")
		require.NoError(t, err)
		_, err = io.Copy(&exported, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	names := regexp.MustCompile(`escrowdb_\w+`).FindAllString(readRepositoryFile(t, "deploy/alerts.yml"), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(exported.String()), "no node exports %s", name)
	}
}

func TestRunbookCoversEveryAlertAndAlarm(t *testing.T) {
	runbook := readRepositoryFile(t, "docs/operations.md")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/alerts.yml"), -1) {
		require.True(t, strings.Contains(runbook, "### "+match[1]+"\n"), "docs/operations.md has no entry for the alert %s", match[1])
	}
	alarmPattern := regexp.MustCompile(`(?:RaiseAlarm|countCondition)\((?:fmt\.Sprintf\()?\s*"([^"]+)"`)
	formatVerb := regexp.MustCompile(`%\w`)
	alarmCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(moduleRoot), "internal", func(path string, _ fs.DirEntry, err error) error {
		if !strings.HasSuffix(path, ".go") {
			return err
		}
		for _, match := range alarmPattern.FindAllStringSubmatch(readRepositoryFile(t, path), -1) {
			alarmCount++
			pattern := regexp.MustCompile("`" + formatVerb.ReplaceAllString(regexp.QuoteMeta(match[1]), `\S+`) + "`")
			require.True(t, pattern.MatchString(runbook), "docs/operations.md has no entry for the alarm %q of %s", match[1], path)
		}
		return nil
	}))
	require.Positive(t, alarmCount)
}
