package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
)

const (
	archiveTimeout         = 10 * time.Second
	maxArchiveRequestCount = 32
)

// bucketOpener opens the bucket of the running configuration on demand. So a node starts while its store is down, and adopts
// a new or moved archive without a restart.
type bucketOpener struct {
	getCluster           func() *config.Cluster
	region               int
	nodeName             string
	credentialsDirectory string

	mutex   sync.Mutex
	archive *config.Archive
	// opened belongs to archive. It holds only idle connections, which time out, so it is not closed.
	opened *objectstore.Bucket
}

// getURL returns "" if the configuration has no archive.
func (o *bucketOpener) getURL() string {
	if cluster := o.getCluster(); cluster.Archive != nil {
		return cluster.Archive.URLs[cluster.Regions[o.region].Name]
	}
	return ""
}

// openBucket does not hold the mutex during the opening, which may hang on a directory.
func (o *bucketOpener) openBucket(ctx context.Context) (*objectstore.Bucket, error) {
	cluster := o.getCluster()
	if cluster.Archive == nil {
		return nil, errors.New("the configuration has no archive")
	}
	o.mutex.Lock()
	archive, opened := o.archive, o.opened
	o.mutex.Unlock()
	if cluster.Archive == archive {
		return opened, nil
	}
	key, err := credentials.ReadArchiveKey(o.credentialsDirectory, cluster.Archive.KeySHA256)
	if err != nil {
		// A missing key file must not pass for a missing object.
		return nil, errors.New(err.Error())
	}
	if opened, err = objectstore.OpenArchive(ctx, cluster, o.region, key); err != nil {
		return nil, err
	}
	opened.NodeName = o.nodeName
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.archive, o.opened = cluster.Archive, opened
	return opened, nil
}

// checkArchiveKey returns an error if a node lacks the key of its archive. A witness or a gateway needs none.
func checkArchiveKey(cluster *config.Cluster, id config.NodeID, credentialsDirectory string) (err error) {
	if cluster.Archive != nil && cluster.GetNode(id).CanHostReplicas() {
		_, err = credentials.ReadArchiveKey(credentialsDirectory, cluster.Archive.KeySHA256)
	}
	return err
}

// archiveStore implements archive.Store with a goroutine per request. It serves one host, which bounds their number.
type archiveStore struct {
	inbox      *inbox
	openBucket func(ctx context.Context) (*objectstore.Bucket, error)
	getURL     func() string
	timeout    time.Duration
	// slots has, for each URL, an element for each request in progress. A request that hangs on a directory keeps its own.
	slots map[string]chan struct{}
	// ctx ends with stop, which the event loop calls. No completion runs afterwards.
	ctx  context.Context
	stop context.CancelFunc
}

func newArchiveStore(inbox *inbox, openBucket func(ctx context.Context) (*objectstore.Bucket, error), getURL func() string) *archiveStore {
	s := &archiveStore{inbox: inbox, openBucket: openBucket, getURL: getURL, timeout: archiveTimeout, slots: map[string]chan struct{}{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// PutObject implements archive.Store.
func (s *archiveStore) PutObject(name string, data []byte, done func(err error)) {
	s.startRequest(func(ctx context.Context, opened *objectstore.Bucket) ([]byte, error) {
		return nil, opened.PutObject(ctx, name, data)
	},
		func(_ []byte, err error) { done(err) })
}

// GetRange implements archive.Store.
func (s *archiveStore) GetRange(name string, offset, length int, done func(data []byte, err error)) {
	s.startRequest(func(ctx context.Context, opened *objectstore.Bucket) ([]byte, error) {
		return opened.GetRange(ctx, name, offset, length)
	}, done)
}

// DeleteObject implements archive.Store.
func (s *archiveStore) DeleteObject(name string, done func(err error)) {
	s.startRequest(func(ctx context.Context, opened *objectstore.Bucket) ([]byte, error) {
		return nil, opened.DeleteObject(ctx, name)
	},
		func(_ []byte, err error) { done(err) })
}

type archiveRequest func(ctx context.Context, opened *objectstore.Bucket) ([]byte, error)

// startRequest calls done at the timeout even if request ignores its context, as a call to a stalled file system does.
func (s *archiveStore) startRequest(request archiveRequest, done func(data []byte, err error)) {
	completeRequest := func(data []byte, err error) {
		s.inbox.addCompletion(completion{done: func() {
			if s.ctx.Err() == nil {
				done(data, err)
			}
		}})
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout)
	stopTimeout := context.AfterFunc(ctx, func() { completeRequest(nil, fmt.Errorf("no response within %v: %w", s.timeout, ctx.Err())) })
	url := s.getURL()
	if s.slots[url] == nil {
		s.slots[url] = make(chan struct{}, maxArchiveRequestCount)
	}
	slots := s.slots[url]
	go func() {
		defer cancel()
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return
		}
		var data []byte
		opened, err := s.openBucket(ctx)
		if err == nil {
			data, err = request(ctx, opened)
		}
		if stopTimeout() {
			completeRequest(data, err)
		}
	}()
}
