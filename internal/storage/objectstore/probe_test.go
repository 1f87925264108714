package objectstore

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

func TestDeniedReadOfAMissingKeyIsNoOutage(t *testing.T) {
	var objects sync.Map
	var deniesAll atomic.Bool
	url := startMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			body, _ := io.ReadAll(request.Body)
			objects.Store(request.URL.Path, body)
		} else if body, found := objects.Load(request.URL.Path); found && !deniesAll.Load() {
			_, _ = writer.Write(body.([]byte))
		} else {
			writer.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(writer, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
		}
	})
	bucket := openBucket(t, url, testKey)
	putRandomObject(t, bucket, 1)
	_, err := bucket.GetRange(t.Context(), "missing", 0, archive.PageSize)
	require.ErrorIs(t, err, os.ErrNotExist)

	deniesAll.Store(true)
	_, err = bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
	require.ErrorContains(t, err, "s3:ListBucket")
	require.NotErrorIs(t, err, os.ErrNotExist)

	// The bucket loses its probe too. Only a node writes that again, and not at every read.
	deniesAll.Store(false)
	for _, step := range []struct {
		nodeName  string
		isMissing bool
	}{{"", false}, {"us-1", true}, {"us-1", false}} {
		objects.Clear()
		bucket.NodeName = step.nodeName
		_, err = bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
		require.Error(t, err)
		require.Equal(t, step.isMissing, errors.Is(err, os.ErrNotExist), "%+v: %v", step, err)
	}
}
