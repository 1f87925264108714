package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// RestoreWorker does the part of a restore that falls to one stopped node. It changes neither the node's disk nor its configuration
// before the last step, so a restore that has failed can start again with the same worker.
type RestoreWorker struct {
	// Cluster is the content of the file ConfigPath, with the revocations of Sources.
	Cluster    *config.Cluster
	ConfigPath string
	Node       config.NodeID
	// DataDirectory need not exist. The worker's files, and in the end the old disk, are in directories beside it.
	DataDirectory string
	// SaveConfigCopy is set if ConfigPath lies in DataDirectory. It stores the configuration in the directory that replaces that.
	SaveConfigCopy func(dataDirectory string, cluster *config.Cluster) error
	// Sources has the backups and salvaged disks on this machine.
	Sources []*backup.Archive
	// SalvageDisk copies DataDirectory and its quarantined disks into new archives, and returns those that are not empty. warnings say what is lost.
	SalvageDisk func(cluster *config.Cluster, archiveDirectory string, copiesAll bool) (archives []*backup.Archive, warnings []string, err error)
	// NewObjectReader returns nil if cluster has no object stores.
	NewObjectReader func(ctx context.Context, cluster *config.Cluster) backup.ObjectReader
	Logger          *log.Logger

	// mutex is held exclusively to replace or close session, and shared during its calls.
	mutex       sync.RWMutex
	session     atomic.Pointer[workerSession]
	isInstalled atomic.Bool
}

// Serve returns nil once the new disk is installed.
func (w *RestoreWorker) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	mux := http.NewServeMux()
	checkMethod.registerHandler(mux, func(empty) (encodedCluster, error) { return encodedCluster{w.Cluster}, nil })
	startMethod.registerHandler(mux, func(job restoreJob) (workerInventory, error) { return w.startSession(ctx, &job) })
	mux.HandleFunc("/", w.serveSession)
	server := &http.Server{
		// The nodes of other regions keep dialing this port.
		ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: connectTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if err := w.checkCaller(request.Header); err != nil {
				http.Error(writer, err.Error(), http.StatusForbidden)
			} else if mux.ServeHTTP(writer, request); w.isInstalled.Load() {
				stop()
			}
		}),
	}
	serverStopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		shutdownContext, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		// This delivers the response of the last step. It times out during a replay, which the exit of the process ends.
		_ = server.Shutdown(shutdownContext)
		close(serverStopped)
	})
	w.Logger.Printf("Waiting on %s for `escrowdb restore --on-nodes`", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	if <-serverStopped; !w.isInstalled.Load() {
		return errors.Join(fmt.Errorf("stopped before the end of the restore; %s is unchanged", w.DataDirectory), os.RemoveAll(w.getWorkDirectory()))
	}
	return os.RemoveAll(w.getWorkDirectory())
}

func (w *RestoreWorker) getWorkDirectory() string { return w.DataDirectory + ".restore" }

func (w *RestoreWorker) checkCaller(header http.Header) error {
	token, _ := w.Cluster.Authenticate(strings.TrimPrefix(header.Get("Authorization"), "Bearer "))
	if !token.Scope.Allows(config.ScopeAdmin) || !token.ExpireTime.IsZero() && time.Until(token.ExpireTime) <= 0 {
		return errors.New("the token is no valid admin token in the node's configuration file")
	}
	if release := header.Get(releaseHeader); release != describeRelease() {
		return fmt.Errorf("the caller runs release %q, expected the node's %q; run restore and restore-node with the same binary", release, describeRelease())
	}
	return nil
}

func (w *RestoreWorker) serveSession(writer http.ResponseWriter, request *http.Request) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if session := w.session.Load(); session != nil && session.job.ID == request.Header.Get(jobHeader) {
		session.mux.ServeHTTP(writer, request)
	} else {
		http.Error(writer, "`escrowdb restore-node` was restarted, or another restore has started", http.StatusConflict)
	}
}

// startSession discards the work of an earlier job.
func (w *RestoreWorker) startSession(ctx context.Context, job *restoreJob) (inventory workerInventory, err error) {
	if err := w.Cluster.CheckSameCluster(job.Cluster.Cluster); err != nil {
		return inventory, err
	}
	if err := checkSources(w.Sources, job.Cluster.Cluster, job.Regions); err != nil {
		return inventory, err
	}
	if previous := w.session.Load(); previous != nil {
		previous.cancel()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if previous := w.session.Swap(nil); previous != nil {
		err = previous.Close()
	}
	if err := errors.Join(err, os.RemoveAll(w.getWorkDirectory())); err != nil {
		return inventory, err
	}
	session, err := openSession(ctx, w, job)
	if err != nil {
		return inventory, err
	}
	w.session.Store(session)
	w.Logger.Printf("A restore has started. This node builds the shards %v.", session.Archive.LocalShards)
	inventory.Configuration = encodedCluster{w.Cluster}
	session.salvaged, inventory.Warnings, err = w.SalvageDisk(job.Cluster.Cluster, filepath.Join(w.getWorkDirectory(), ".salvaged"), !job.UsesRestorePoints)
	inventory.Warnings = append(inventory.Warnings, backup.ListPartialSalvages(w.Sources)...)
	session.localSources = slices.Concat(w.Sources, session.salvaged)
	for index, source := range session.localSources {
		inventory.Sources = append(inventory.Sources,
			remoteSource{Node: w.Node, Index: index, Name: w.Cluster.GetNode(w.Node).Name + ":" + source.Directory, Manifest: source.Manifest})
	}
	return inventory, err
}

// installDisk saves the configuration first. After a crash, the node then refuses its old disk, or has the new one.
func (w *RestoreWorker) installDisk(fence *config.Cluster) error {
	if err := fence.Save(w.ConfigPath); err != nil {
		return err
	}
	builtDirectory := filepath.Join(w.getWorkDirectory(), fence.GetNode(w.Node).Name)
	if w.SaveConfigCopy != nil {
		if err := w.SaveConfigCopy(builtDirectory, fence); err != nil {
			return err
		}
	}
	fencedDirectory := fmt.Sprintf("%s.fenced-%s", w.DataDirectory, time.Now().UTC().Format("20060102T150405.000"))
	if hasOld, err := replaceDirectory(w.DataDirectory, builtDirectory, fencedDirectory); err != nil {
		return err
	} else if hasOld {
		w.Logger.Printf("The fenced disk is in %s.", fencedDirectory)
	}
	if err := config.SyncDirectory(filepath.Dir(w.DataDirectory)); err != nil {
		return err
	}
	w.isInstalled.Store(true)
	w.Logger.Printf("Installed %s and %s. Start the node, without --format.", w.DataDirectory, w.ConfigPath)
	return nil
}
