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
)

// reloadInterval is how often the configuration file is compared with its last content.
const reloadInterval = 250 * time.Millisecond

// reloader holds the running configuration, and replaces it when the file has a valid successor.
type reloader struct {
	path   string
	logger *slog.Logger
	// subscribers are called with each new configuration, before current changes.
	subscribers []func(cluster *config.Cluster)
	current     atomic.Pointer[config.Cluster]
	// alarm is non-nil while the file is rejected.
	alarm atomic.Pointer[string]

	mutex       sync.Mutex
	lastContent []byte
}

func newReloader(path string, cluster *config.Cluster, logger *slog.Logger) *reloader {
	r := &reloader{path: path, logger: logger}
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	content, err := os.ReadFile(r.path)
	if err == nil && r.lastContent != nil && bytes.Equal(content, r.lastContent) {
		return
	}
	r.lastContent = content
	var next *config.Cluster
	if err == nil {
		next, err = r.parseSuccessor(content)
	}
	if next != nil {
		r.switchTo(next)
	}
	r.setAlarm(err)
}

// parseSuccessor returns nil without an error if content is the running configuration.
func (r *reloader) parseSuccessor(content []byte) (*config.Cluster, error) {
	next, err := config.Parse(content)
	current := r.current.Load()
	if err != nil || bytes.Equal(next.Encode(), current.Encode()) {
		return nil, err
	}
	if err := current.CheckSuccessor(next); err != nil {
		return nil, err
	}
	return next, nil
}

func (r *reloader) switchTo(next *config.Cluster) {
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
