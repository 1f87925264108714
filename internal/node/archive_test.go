package node

import (
	"context"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
)

// runCompletions waits for at least one completion.
func runCompletions(inbox *inbox) {
	var batch inputs
	<-inbox.ready
	inbox.takeInputs(&batch)
	for _, completion := range batch.completions {
		completion.done()
	}
}

func TestStalledArchiveRequestsTimeOutOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 2 * maxArchiveRequestCount
		started, resumed, doneCount := make(chan struct{}, requestCount), make(chan struct{}), 0
		store := newArchiveStore(newInbox(), func(context.Context) (*objectstore.Bucket, error) {
			started <- struct{}{}
			<-resumed
			return nil, os.ErrClosed
		}, func() string { return "" })
		for range requestCount {
			store.PutObject("object", nil, func(err error) {
				require.ErrorIs(t, err, context.DeadlineExceeded)
				doneCount++
			})
		}
		for doneCount < requestCount {
			runCompletions(store.inbox)
		}
		require.Len(t, started, maxArchiveRequestCount)

		close(resumed)
		store.PutObject("object", nil, func(error) { t.Error("a completion ran after stop") })
		synctest.Wait()
		require.Len(t, store.inbox.queued.completions, 1)
		store.stop()
		runCompletions(store.inbox)
	})
}

func TestHungRequestsDoNotBlockAMovedArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, resumed := "file:///hung", make(chan struct{})
		defer close(resumed)
		store := newArchiveStore(newInbox(), func(context.Context) (*objectstore.Bucket, error) {
			if url == "file:///hung" {
				<-resumed
			}
			return nil, os.ErrClosed
		}, func() string { return url })
		for range maxArchiveRequestCount {
			store.PutObject("object", nil, func(error) {})
		}
		synctest.Wait()
		url = "file:///copy"
		var result error
		for store.PutObject("object", nil, func(err error) { result = err }); result == nil; {
			runCompletions(store.inbox)
		}
		require.ErrorIs(t, result, os.ErrClosed)
	})
}

func TestArchiveStoreAdoptsTheConfigurationAndItsKey(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	opener := &bucketOpener{getCluster: func() *config.Cluster { return cluster }, credentialsDirectory: t.TempDir()}
	store := newArchiveStore(newInbox(), opener.openBucket, opener.getURL)
	putObject := func() (result error) {
		store.PutObject("object", []byte("data"), func(err error) { result = err })
		runCompletions(store.inbox)
		return result
	}
	require.ErrorContains(t, putObject(), "has no archive")

	key, err := credentials.EnsureArchiveKey(opener.credentialsDirectory)
	require.NoError(t, err)
	cluster.Archive = &config.Archive{URLs: map[string]string{"us": "file://" + t.TempDir()}, KeySHA256: "other"}
	require.ErrorContains(t, putObject(), "does not match archive.key_sha256")
	require.ErrorContains(t, checkArchiveKey(cluster, 0, opener.credentialsDirectory), "does not match archive.key_sha256")

	cluster.EditArchive().KeySHA256 = key.ComputeSHA256()
	require.NoError(t, putObject())
	var actual []byte
	store.GetRange("object", 0, archive.PageSize, func(data []byte, result error) { actual, err = data, result })
	runCompletions(store.inbox)
	require.NoError(t, err)
	require.Equal(t, "data", string(actual))
}
