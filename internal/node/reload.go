package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/replica"
)

// reloadInterval is how often the configuration file is compared with its last content.
const reloadInterval = 250 * time.Millisecond

// reloader holds the running configuration, which the file, the API or a peer may replace with a successor.
// It keeps the file up to date.
type reloader struct {
	path   string
	logger *slog.Logger
	// subscribers are called with each new configuration, before current changes.
	subscribers []func(cluster *config.Cluster)
	current     atomic.Pointer[config.Cluster]
	// alarm is non-nil while the file is rejected.
	alarm atomic.Pointer[string]

	switchMutex sync.Mutex

	fileMutex sync.Mutex
	// storedVersion is the newest running version that the file has held.
	storedVersion uint64
	// lastContent and lastCluster are the file and the running configuration at the last comparison.
	lastContent []byte
	lastCluster *config.Cluster
}

func newReloader(path string, cluster *config.Cluster, logger *slog.Logger) *reloader {
	r := &reloader{path: path, logger: logger, storedVersion: cluster.Version}
	r.current.Store(cluster)
	return r
}

// watchFile polls the file until ctx ends. Polling, unlike inotify, also works for a replaced directory or symlink.
func (r *reloader) watchFile(ctx context.Context) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for r.path != "" {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			r.reloadFile()
		}
	}
}

func (r *reloader) reloadFile() {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	current := r.current.Load()
	content, err := os.ReadFile(r.path)
	if err == nil && current == r.lastCluster && bytes.Equal(content, r.lastContent) {
		return
	}
	r.lastContent, r.lastCluster = content, current
	var next *config.Cluster
	if err == nil {
		next, err = config.Parse(content)
	}
	switch {
	case err != nil:
	case bytes.Equal(next.Encode(), current.Encode()):
		r.storedVersion = current.Version
	case next.ID == current.ID && max(next.Version, r.storedVersion) < current.Version:
		// The running configuration came from a peer.
		err = r.storeCluster(current)
	default:
		if err = current.CheckSuccessor(next); err == nil {
			r.storedVersion = next.Version
			r.adoptCluster(next)
		}
	}
	r.setAlarm(err)
}

func (r *reloader) storeCluster(cluster *config.Cluster) error {
	if err := cluster.Save(r.path); err != nil {
		r.logger.Error("cannot write the configuration file", "error", err)
		return fmt.Errorf("cannot store version %d in %s: check that its directory is writable", cluster.Version, r.path)
	}
	r.storedVersion, r.lastCluster = cluster.Version, nil
	return nil
}

// applyCluster stores and adopts an operator's change. It requires the very next version, so that of two concurrent
// changes only one succeeds.
func (r *reloader) applyCluster(next *config.Cluster) error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	current := r.current.Load()
	if next.Version != current.Version+1 {
		return fmt.Errorf("version is %d, expected %d: the node runs version %d", next.Version, current.Version+1, current.Version)
	}
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	if err := r.storeCluster(next); err != nil {
		return err
	}
	r.adoptCluster(next)
	return nil
}

// adoptCluster switches to a checked successor, unless it is not newer. It does no I/O, so the event loop may call it.
func (r *reloader) adoptCluster(next *config.Cluster) {
	r.switchMutex.Lock()
	defer r.switchMutex.Unlock()
	if next.Version <= r.current.Load().Version {
		return
	}
	for _, subscriber := range r.subscribers {
		subscriber(next)
	}
	r.current.Store(next)
	r.logger.Info("configuration reloaded", "version", next.Version)
}

func (r *reloader) setAlarm(cause error) {
	if cause == nil {
		r.alarm.Store(nil)
		return
	}
	message := fmt.Sprintf("the configuration file is rejected: %v", cause)
	if previous := r.alarm.Swap(&message); previous == nil || *previous != message {
		r.logger.Error("alarm", "cause", message)
	}
}

// reloadingHost passes the running configuration to a Host.
type reloadingHost struct {
	*replica.Host
	reloader *reloader
}

func (h reloadingHost) Tick() {
	h.SetCluster(h.reloader.current.Load())
	h.Host.Tick()
}
