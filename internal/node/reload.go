package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/rawio"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/replica"
)

const (
	// reloadInterval is how often the configuration file is compared with its last content.
	reloadInterval = 250 * time.Millisecond
	// proposalInterval is how often a change of the membership is sent to the coordinator, for up to proposalTimeout.
	proposalInterval = 50 * time.Millisecond
	// proposalTimeout is below the call timeout of `escrowdb cluster`, which prints the cause and repeats the call.
	proposalTimeout = time.Second
	// lockTimeout bounds a poll's wait for the file's lock, since calls wait behind it. A call waits until lockReplyTime before its deadline.
	lockTimeout       = 400 * time.Millisecond
	lockReplyTime     = 100 * time.Millisecond
	lockRetryInterval = 2 * time.Millisecond
)

// reloader holds the running configuration, which the file, the API or a peer may change. It merges every
// change, and keeps the file up to date.
type reloader struct {
	path string
	// configCopy is nil unless path is its Path.
	configCopy *ConfigCopy
	node       config.NodeID
	logger     *slog.Logger
	// subscribers are called with each new configuration, before current changes.
	subscribers []func(cluster *config.Cluster)
	current     atomic.Pointer[config.Cluster]
	// alarm is non-nil while the file is rejected.
	alarm atomic.Pointer[string]
	// proposal is a change of the region's membership that the event loop has yet to send to the coordinator.
	proposal atomic.Pointer[config.Cluster]

	switchMutex sync.Mutex
	// hostCluster is the last configuration of the Host, which each later one includes.
	hostCluster *config.Cluster

	fileMutex sync.Mutex
	// stored is the newest running configuration that the file has held.
	stored *config.Cluster
	// writtenContent is the file that this node wrote last, which holds writtenCluster and needs no parsing.
	writtenContent []byte
	writtenCluster *config.Cluster
	// unwrittenCluster is the configuration of the last write that failed.
	unwrittenCluster *config.Cluster
	// lastContent and lastCluster are the file and the running configuration at the last comparison.
	lastContent []byte
	lastCluster *config.Cluster
	// lockFailureTime is the time of the first of the polls that have timed out in a row, or zero.
	lockFailureTime time.Time
}

func newReloader(path string, cluster *config.Cluster, node config.NodeID, logger *slog.Logger) *reloader {
	r := &reloader{path: path, node: node, logger: logger, stored: cluster, hostCluster: cluster}
	r.current.Store(cluster)
	return r
}

// watchFile polls the file until ctx ends. Polling, unlike inotify, also works for a replaced directory or symlink.
func (r *reloader) watchFile(ctx context.Context) {
	if r.path != "" {
		timing.RunPeriodically(ctx, reloadInterval, r.reloadFile)
	}
}

func (r *reloader) reloadFile() {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	copyErr := r.refreshCopy()
	if content, err := rawio.ReadFile(r.path); err == nil && copyErr == nil && r.current.Load() == r.lastCluster && bytes.Equal(content, r.lastContent) {
		return
	}
	directory, err := lockConfigDirectory(r.path, lockTimeout)
	if !errors.Is(err, context.DeadlineExceeded) {
		r.lockFailureTime = time.Time{}
	} else if r.lockFailureTime = cmp.Or(r.lockFailureTime, time.Now()); time.Since(r.lockFailureTime) < timing.AlarmDelay {
		return
	} else {
		r.lastCluster = nil // The poll that gets the lock must end the alarm.
	}
	if err == nil {
		defer directory.Close()
		err = r.synchronizeFile()
	}
	if copyErr != nil {
		r.lastCluster = nil // The poll that succeeds must end the alarm.
	}
	r.setAlarm(cmp.Or(copyErr, err))
}

// isStored reports whether the file is known to have the running configuration. It does not block, so the event loop may call it.
func (r *reloader) isStored() bool {
	if !r.fileMutex.TryLock() {
		return false
	}
	defer r.fileMutex.Unlock()
	return r.path == "" || r.stored == r.current.Load()
}

// refreshCopy returns an error whose text does not vary between attempts.
func (r *reloader) refreshCopy() error {
	if r.configCopy == nil {
		return nil
	}
	err := r.configCopy.refreshFiles(r.current.Load())
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return fmt.Errorf("cannot copy %s to %s: %w", r.configCopy.InstalledPath, r.path, errno)
	}
	return err
}

// lockConfigDirectory excludes the other processes that share the file at path, such as the host's witness, until the result is closed.
// After timeout, the error wraps context.DeadlineExceeded.
func lockConfigDirectory(path string, timeout time.Duration) (*os.File, error) {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(lockRetryInterval) {
		switch err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
		case err == nil:
			return directory, nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return nil, errors.Join(fmt.Errorf("lock %s: %w", directory.Name(), err), directory.Close())
		case time.Now().After(deadline):
			err = fmt.Errorf("%w of %s; resume or stop the host's other nodes: %w", config.ErrFileLocked, directory.Name(), context.DeadlineExceeded)
			return nil, errors.Join(err, directory.Close())
		}
	}
}

// synchronizeFile requires fileMutex and lockConfigDirectory.
func (r *reloader) synchronizeFile() error {
	current := r.current.Load()
	content, err := rawio.ReadFile(r.path)
	r.lastContent, r.lastCluster = content, current
	next := r.writtenCluster
	if err == nil && (next == nil || !bytes.Equal(content, r.writtenContent)) {
		next, err = config.Parse(content)
	}
	if err == nil {
		err = current.CheckSameCluster(next)
	}
	if err == nil {
		err = r.reconcileFile(content, next, current)
	}
	switch running := r.current.Load(); {
	case err == nil && (r.alarm.Load() != nil || r.configCopy != nil):
		err = config.ClearRejections(r.path)
	// lastCluster is nil after a write of the file, or its failure.
	case err != nil && content != nil && r.lastCluster != nil:
		if writeErr := running.RecordRejection(r.path, content); writeErr != nil {
			err = errors.Join(err, r.recordWriteFailure(running, writeErr))
		}
	}
	return err
}

// reconcileFile merges an edit of the file into the running configuration, and stores what the file lacks.
func (r *reloader) reconcileFile(content []byte, file, current *config.Cluster) error {
	if file == r.stored && file != current {
		return r.storeCluster(current)
	}
	if file == current || file.ComputeDigest() == current.ComputeDigest() {
		if config.HasOutdatedFormat(content) {
			return r.storeCluster(current)
		}
		r.keepOlderChanges(r.stored.History, current)
		r.stored = current
		return nil
	}
	// Only nodes write the history, and they extend it without a new version.
	isCurrent := file.ReplaceHistory(current.History).ComputeDigest() == current.ComputeDigest()
	// A process that shares the file may have merged a concurrent change into it, which need not raise the version.
	isFromOtherProcess := file.Version == r.stored.Version && !slices.Equal(file.History, r.stored.History) && bytes.Equal(content, file.Encode())
	if file = file.ReplaceHistory(r.stored.History); isCurrent || file.ComputeDigest() == r.stored.ComputeDigest() {
		return r.storeCluster(current)
	}
	var err error
	if !isFromOtherProcess || r.stored.Merge(file) != file {
		err = r.stored.CheckEdit(file)
	}
	if err == nil {
		err = current.CheckSuccessor(file)
	}
	if err == nil {
		merged := current.Merge(file)
		r.adoptCluster(merged.RecordChanges(current, merged, "", time.Now()))
		r.logAndKeepChanges(current, merged, "")
	}
	// A rejected edit must not keep a revocation from being stored.
	if running := r.current.Load(); running != r.stored {
		err = errors.Join(err, r.storeCluster(running))
	}
	return err
}

func (r *reloader) storeCluster(cluster *config.Cluster) error {
	content, err := cluster.Encode(), cluster.Validate()
	if err == nil {
		r.keepOlderChanges(r.stored.History, cluster)
		err = config.WriteFile(r.path, content)
	}
	if err != nil {
		return r.recordWriteFailure(cluster, err)
	}
	r.stored, r.lastCluster, r.writtenContent, r.writtenCluster = cluster, nil, content, cluster
	return nil
}

// keepOlderChanges stores those of changes that the history of next lacks. It only logs a failure, which must not block a revocation.
func (r *reloader) keepOlderChanges(changes []config.Change, next *config.Cluster) {
	if err := config.NewOlderHistory(r.path).AppendDropped(changes, next); err != nil {
		r.logger.Error("cannot store the changes that leave the configuration's history", "error", err)
	}
}

// logAndKeepChanges logs the changes from previous to next, which this node has adopted, and stores those that have not fit into the history.
func (r *reloader) logAndKeepChanges(previous, next *config.Cluster, tokenName string) {
	changes := config.ListChanges(previous, next, tokenName, time.Now())
	for _, change := range changes {
		r.logger.Info("configuration changed", "version", next.Version, "token_name", tokenName, "change", change.Description)
	}
	if running := r.current.Load(); len(running.History) == config.MaxHistoryLength {
		r.keepOlderChanges(changes, running)
	}
}

// recordWriteFailure makes the next poll repeat the write of cluster, and returns an error whose text does not vary between attempts.
func (r *reloader) recordWriteFailure(cluster *config.Cluster, cause error) error {
	if cluster != r.unwrittenCluster {
		r.logger.Error("cannot write the configuration file", "error", cause)
	}
	r.lastCluster, r.unwrittenCluster = nil, cluster
	return fmt.Errorf("cannot store version %d in %s: check that its directory is writable", cluster.Version, r.path)
}

// applyCluster stores and adopts an operator's change, and records it under tokenName. It discards the history of next.
func (r *reloader) applyCluster(ctx context.Context, next *config.Cluster, tokenName string) error {
	return r.applyCheckedCluster(ctx, next, next, tokenName)
}

// relayCluster is applyCluster for a request with config.RelayHeader, which may have later memberships of other regions.
func (r *reloader) relayCluster(ctx context.Context, next *config.Cluster, tokenName string) error {
	current := r.current.Load()
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	return r.applyCheckedCluster(ctx, next, next.ReplaceOtherMemberships(current, current.ListChangedRegions(next), r.node.Region()), tokenName)
}

// applyCheckedCluster applies next if checked passes CheckRequest.
func (r *reloader) applyCheckedCluster(ctx context.Context, next, checked *config.Cluster, tokenName string) error {
	claimedHistory := next.History
	next = next.ReplaceHistory(nil)
	needsCommit, err := r.current.Load().CheckRequest(checked.ReplaceHistory(nil), r.node.Region())
	if err != nil {
		return err
	}
	// The peers of a removed node ignore it, so only the operator can tell it. It stops before it sends another message.
	if needsCommit && next.GetNode(r.node).State != config.NodeRemoved {
		previous := r.current.Load()
		r.recordProposal(next, tokenName)
		if err := r.commitMembership(ctx, next); err != nil {
			return err
		}
		// The node has adopted the effect of a decision with its membership.
		if decided, err := previous.IncludeDecision(next.Regions[r.node.Region()].Decision); err == nil && decided != previous {
			r.recordChanges(previous, decided, tokenName)
		}
	}
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	timeout := timing.AlarmDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline) - lockReplyTime
	}
	directory, err := lockConfigDirectory(r.path, timeout)
	if err != nil {
		return err
	}
	defer directory.Close()
	// The file may have a change of another process. A rejected one is replaced, and the next poll raises any other error.
	if content, err := rawio.ReadFile(r.path); err == nil && !bytes.Equal(content, r.writtenContent) {
		_ = r.synchronizeFile()
	}
	current := r.current.Load()
	merged := current.Merge(next)
	// A concurrent call may have revoked the other admin token since CheckRequest.
	if err := current.CheckAdminRemains(merged); err != nil {
		return err
	}
	merged = merged.RecordChanges(current, merged, tokenName, time.Now()).MarkRelayed(current, claimedHistory)
	if err := r.storeCluster(merged); err != nil {
		return err
	}
	r.adoptCluster(merged)
	r.logAndKeepChanges(current, merged, tokenName)
	return nil
}

// recordProposal adds next's membership of this region to the history, since the coordinator may commit it after the call has failed.
func (r *reloader) recordProposal(next *config.Cluster, tokenName string) {
	current := r.current.Load()
	proposed := current.Clone()
	proposed.Version, proposed.Regions[r.node.Region()] = next.Version, next.Regions[r.node.Region()]
	proposed.Regions[r.node.Region()].Lifecycle = current.Regions[r.node.Region()].Lifecycle
	r.recordChanges(current, proposed, tokenName)
}

// recordChanges adds the changes from previous to next to the history, and adopts none of them.
func (r *reloader) recordChanges(previous, next *config.Cluster, tokenName string) {
	r.adoptCluster(previous.RecordChanges(previous, next, tokenName, time.Now()))
	r.logAndKeepChanges(previous, next, tokenName)
}

// commitMembership returns once the coordinator has decided the version of next's membership.
func (r *reloader) commitMembership(ctx context.Context, next *config.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	proposed := &next.Regions[r.node.Region()]
	for {
		if running := &r.current.Load().Regions[r.node.Region()]; running.HasSameMembership(proposed) {
			return nil
		} else if running.Version >= proposed.Version {
			return fmt.Errorf("region %s has committed another version %d: %w", running.Name, running.Version, config.ErrConcurrentChange)
		}
		r.proposal.Store(next)
		if !timing.WaitFor(ctx, proposalInterval) {
			return fmt.Errorf("the coordinator of region %s has not committed version %d: %w", proposed.Name, proposed.Version, ctx.Err())
		}
	}
}

// adoptCluster merges a checked configuration into the running one. It does no I/O, so the event loop may call it.
func (r *reloader) adoptCluster(next *config.Cluster) {
	r.switchMutex.Lock()
	defer r.switchMutex.Unlock()
	r.switchCluster(r.current.Load().Merge(next))
}

// adoptHostCluster is adoptCluster for a configuration that the Host has switched to. It mostly needs no merge, which takes
// 10 ms with 1,000 nodes.
func (r *reloader) adoptHostCluster(next *config.Cluster) {
	r.switchMutex.Lock()
	defer r.switchMutex.Unlock()
	merged := next
	if current := r.current.Load(); current != r.hostCluster {
		merged = current.Merge(next)
	}
	r.hostCluster = next
	r.switchCluster(merged)
}

// switchCluster requires switchMutex.
func (r *reloader) switchCluster(next *config.Cluster) {
	if next == r.current.Load() {
		return
	}
	for _, subscriber := range r.subscribers {
		subscriber(next)
	}
	r.current.Store(next)
	r.logger.Info("configuration reloaded", "version", next.Version, "membership_version", next.Regions[r.node.Region()].Version)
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
	archive  *archiveStore
	backend  *backend
}

func (h reloadingHost) Close() {
	h.archive.stop()
	h.Host.Close()
}

func (h reloadingHost) Tick() {
	cluster := h.reloader.current.Load()
	h.SetCluster(cluster)
	h.Tuning.LocalHistory = cluster.GetLocalHistory()
	if proposal := h.reloader.proposal.Swap(nil); proposal != nil {
		h.ProposeMembership(proposal)
	}
	h.ObserveConfigurationFile(h.reloader.isStored())
	if h.Host.Tick(); h.HasCurrentConfiguration() {
		h.backend.hasCurrentConfiguration.Store(true)
	}
	if lag, isKnown := h.WallTime.GetClockLag(); isKnown {
		h.backend.clockLag.Store(int64(lag))
	}
}
