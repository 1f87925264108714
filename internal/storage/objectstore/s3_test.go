//go:build external

package objectstore

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

// isolateAWSEnvironment sets static credentials, which SeaweedFS also adopts, and disables every other source.
func isolateAWSEnvironment(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, metadataDisabledVariable: "true",
	} {
		t.Setenv(name, value)
	}
}

// startSeaweedFS starts an S3-compatible server on loopback, without waiting for it.
func startSeaweedFS(t *testing.T) (endpoint string, stopServer func()) {
	directory, port := t.TempDir(), porttest.FindFreePort(t)
	server := exec.Command("weed", "server", "-dir", directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=16", "-volume.max=32", "-s3", fmt.Sprint("-s3.port=", port), "-s3.port.iceberg=0",
		"-s3.localSocket", filepath.Join(directory, "s3.sock"), "-filer.localSocket", filepath.Join(directory, "filer.sock"))
	for _, flag := range []string{
		"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc",
	} {
		server.Args = append(server.Args, fmt.Sprintf("-%s=%d", flag, porttest.FindFreePort(t)))
	}
	output := t.Output()
	server.Dir, server.Stdout, server.Stderr = directory, output, output
	require.NoError(t, server.Start(), "this test needs the program weed of SeaweedFS")
	stopServer = sync.OnceFunc(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	t.Cleanup(stopServer)
	return fmt.Sprint("http://127.0.0.1:", port), stopServer
}

func TestSeaweedFS(t *testing.T) {
	isolateAWSEnvironment(t)
	endpoint, stopServer := startSeaweedFS(t)
	options := "?region=us-east-1&use_path_style=true&endpoint=" + endpoint
	bucket := openBucket(t, "s3://archive"+options, testKey)
	var client *s3.Client
	require.True(t, bucket.objects.As(&client))
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, createError := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("archive")})
		assert.NoError(attempt, bucket.PutObject(ctx, "probe", make([]byte, 1<<20)), "CreateBucket returned %v", createError)
	}, 2*time.Minute, 100*time.Millisecond)

	checkRangeReads(t, bucket)

	_, err := openBucket(t, "s3://missing"+options, testKey).GetRange(t.Context(), testName, 0, 0)
	require.ErrorContains(t, err, "NoSuchBucket")
	require.NotErrorIs(t, err, os.ErrNotExist)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
	checkOutage(t, openBucket(t, "s3://archive"+options, testKey))

	stopServer()
	checkOutage(t, bucket)
}
