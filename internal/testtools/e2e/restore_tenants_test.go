package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

const sharedAccessKey = "all"

// tenantStore is a mock of S3. An access key other than sharedAccessKey is the name of the only region whose objects it finds.
type tenantStore struct{ objects sync.Map }

func (s *tenantStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
	accessKey, _, _ := strings.Cut(credential, "/")
	path := request.URL.Path
	switch body, found := s.objects.Load(path); {
	case request.Method == http.MethodPut:
		data, _ := io.ReadAll(request.Body)
		s.objects.Store(path, data)
	case request.URL.Query().Has("list-type"):
		_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
	case found && (accessKey == sharedAccessKey || strings.Contains(path, "/"+accessKey+"/")):
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body.([]byte)))
	default:
		writer.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(writer, "<Error><Code>NoSuchKey</Code></Error>")
	}
}

func (s *tenantStore) hasProbe(region string) (found bool) {
	for path := range s.objects.Range {
		found = found || strings.HasSuffix(path.(string), "/"+region+"/probe")
	}
	return found
}

func TestJointRestoreOnNodesThatReadOnlyTheirOwnStore(t *testing.T) {
	store := new(tenantStore)
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": sharedAccessKey, "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	c := startRecordingCluster(t)
	c.requireSuccess(t, "cluster", "archive", "--archive", "s3://bucket?region=test&use_path_style=true&endpoint="+server.URL)
	require.Eventually(t, func() bool { return store.hasProbe("us") && store.hasProbe("eu") }, operationTimeout, 10*time.Millisecond)
	for _, region := range []string{"us", "eu"} {
		t.Setenv("AWS_ACCESS_KEY_ID", region)
		c.startRestoreWorkers(t, listNodes(region)...)
	}
	output, err := c.restoreOnNodes(t, "us", "eu", "--keep-credentials", "--config", devcluster.GetNodeConfigPath(c.directory, "us-1"))
	// A restore that took the other region's store for empty would lose the writes of its restore points.
	require.Contains(t, output, "the bucket has no object below")
	knownbugs.ExpectFailure(t, "joint-restore-needs-other-regions-store", func(t require.TestingT) { require.NoError(t, err, output) })
}
