package node

import (
	"context"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

const (
	prefixPollInterval = 250 * time.Millisecond
	prefixTimeout      = 10 * time.Second
)

// createPrefixes creates the region's directory in each store that it uses, until ctx ends. A restore can then tell a store without objects
// from an empty mount point or another bucket. It waits until the node is ready, since one that starts after the loss of its region may lack the mount.
func (o *bucketOpener) createPrefixes(ctx context.Context, host *backend) {
	ticker := time.NewTicker(prefixPollInterval)
	defer ticker.Stop()
	for preparedURL := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if url := o.getURL(); url != preparedURL && host.isReady(ctx) {
			// The archive's alarms report a store that keeps failing.
			requestContext, cancel := context.WithTimeout(ctx, prefixTimeout)
			if bucket, err := o.openBucket(ctx); err == nil && bucket.CreatePrefix(requestContext) == nil {
				preparedURL = url
			}
			cancel()
		}
	}
}

func (b *backend) isReady(ctx context.Context) bool {
	results := make(chan bool, 1)
	b.Submit([]*wire.Request{{Operation: wire.Operation_STATUS}}, time.Now(), func(_ int, response *wire.Response) { results <- response.GetStatus().GetReady() })
	select {
	case isReady := <-results:
		return isReady
	case <-ctx.Done():
		return false
	}
}
