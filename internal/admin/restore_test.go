package admin

import (
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/backup"
	"woodhaven.example/escrowdb/internal/config/configtest"
)

func TestRestoreReportEncodesEmptyListsAsArrays(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	source, err := backup.Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	defer source.Close()
	restore := Restore{
		Cluster: cluster, Regions: []int{0}, Sources: []*backup.Archive{source},
		OutputDirectory: filepath.Join(t.TempDir(), "restored"), Logger: log.New(t.Output(), "", 0),
	}
	_, err = restore.Run(t.Context())
	require.NoError(t, err)

	content, err := os.ReadFile(filepath.Join(restore.OutputDirectory, "report.json"))
	require.NoError(t, err)
	require.Contains(t, string(content), `"repairs": []`)
	require.Contains(t, string(content), `"warnings": []`)
	require.NotContains(t, string(content), "null")
}
