// Package s3test runs an S3-compatible server for tests. It needs the program weed of SeaweedFS.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

const (
	// BucketName is the only bucket of a server.
	BucketName             = "archive"
	accessKeyID, secretKey = "test", "test-secret"
)

// Server is a SeaweedFS process on loopback.
type Server struct {
	endpoint string
	// Stop kills the process. The end of the test calls it too.
	Stop func()
}

// GetURL returns the URL of a bucket.
func (s *Server) GetURL(bucketName string) string {
	return "s3://" + bucketName + "?region=us-east-1&use_path_style=true&endpoint=" + s.endpoint
}

// isolateAWSEnvironment sets static credentials, which SeaweedFS also adopts, and disables every other source.
func isolateAWSEnvironment(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKeyID, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
}

// StartServer returns once BucketName accepts uploads. It puts the server's credentials into the environment.
func StartServer(t *testing.T) *Server {
	isolateAWSEnvironment(t)
	directory, port := t.TempDir(), porttest.FindFreePort(t)
	command := exec.Command("weed", "server", "-dir", directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-s3", fmt.Sprint("-s3.port=", port), "-s3.port.iceberg=0",
		"-s3.localSocket", filepath.Join(directory, "s3.sock"), "-filer.localSocket", filepath.Join(directory, "filer.sock"))
	for _, flag := range []string{
		"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc",
	} {
		command.Args = append(command.Args, fmt.Sprintf("-%s=%d", flag, porttest.FindFreePort(t)))
	}
	// A new master creates its second volume only after 15 s, and stalls the uploads that follow the first until then.
	command.Env = append(os.Environ(), "WEED_MASTER_VOLUME_GROWTH_COPY_1=1")
	output := t.Output()
	command.Dir, command.Stdout, command.Stderr = directory, output, output
	require.NoError(t, command.Start(), "this test needs the program weed of SeaweedFS")
	server := &Server{endpoint: fmt.Sprint("http://127.0.0.1:", port), Stop: sync.OnceFunc(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})}
	t.Cleanup(server.Stop)
	server.createBucket(t)
	return server
}

func (s *Server) createBucket(t *testing.T) {
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &s.endpoint, UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretKey}, nil
		}),
	})
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, createError := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(BucketName)})
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(BucketName), Key: new("probe"), Body: bytes.NewReader(make([]byte, 1<<20))})
		assert.NoError(attempt, err, "CreateBucket returned %v", createError)
	}, 2*time.Minute, 100*time.Millisecond)
}
