package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

// An earlier release sends only version.GetRelease, which is equal in all builds without Git metadata.
func TestWorkerRejectsAnEarlierReleaseOfTheSameName(t *testing.T) {
	worker := &RestoreWorker{Cluster: configtest.NewCluster(1, 3, 3, "us")}
	header := http.Header{"Authorization": {"Bearer " + worker.Cluster.AddToken("operator", config.ScopeAdmin)}, releaseHeader: {version.GetRelease()}}
	require.ErrorContains(t, worker.checkCaller(header), "with the same binary")
	header.Set(releaseHeader, describeRelease())
	require.NoError(t, worker.checkCaller(header))
}
