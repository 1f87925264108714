package config_test

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestStoppedNodeRejectsTheDeletionOfItsLastAdminToken(t *testing.T) {
	path, cluster := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(1, 3, 3, "us")
	cluster.AddToken("admin", config.ScopeAdmin)
	var file map[string]any
	require.NoError(t, json.Unmarshal(cluster.Encode(), &file))
	file["tokens"] = []any{}
	content, err := json.Marshal(file)
	require.NoError(t, err)
	require.NoError(t, config.WriteFile(path, content))
	_, err = config.LoadAccepted(path, time.Now())
	require.ErrorIs(t, err, config.ErrLastAdmin)

	// A merge of two revocations can leave none, and the node must still start.
	cluster.Tokens = nil
	require.NoError(t, cluster.Save(path))
	_, err = config.LoadAccepted(path, time.Now())
	require.NoError(t, err)
}
