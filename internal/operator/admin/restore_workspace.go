package admin

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage"
)

// workspace is a builder whose files are in one directory. Each disk that it writes is a subdirectory with the name of its node.
type workspace struct {
	backup.LocalBuilder
	directory string
	// subdirectories is indexed by name.
	subdirectories map[string]*storage.OSFS
}

const scratchName = ".scratch"

// openWorkspace returns a builder of all shards, which writes the disks that satisfy isLocal.
func openWorkspace(directory string, cluster *config.Cluster, isLocal func(node config.NodeID) bool) (_ *workspace, err error) {
	w := &workspace{directory: directory, subdirectories: map[string]*storage.OSFS{}}
	if w.Archive, err = backup.Open(filepath.Join(directory, ".streams"), cluster, true); err != nil {
		return nil, err
	}
	w.Cluster, w.Archive.WorkerCount = cluster, runtime.GOMAXPROCS(0)
	w.OpenScratch = func() (storage.FS, error) { return w.replaceSubdirectory(scratchName) }
	w.OpenDisk = func(node config.NodeID) (storage.FS, error) {
		if !isLocal(node) {
			return nil, nil
		}
		return w.replaceSubdirectory(cluster.GetNode(node).Name)
	}
	return w, nil
}

func (w *workspace) replaceSubdirectory(name string) (_ storage.FS, err error) {
	if previous := w.subdirectories[name]; previous != nil {
		err = previous.Close()
	}
	path := filepath.Join(w.directory, name)
	if err := errors.Join(err, os.RemoveAll(path)); err != nil {
		return nil, err
	}
	opened, err := storage.NewOSFS(path)
	if err == nil {
		w.subdirectories[name] = opened
	}
	return opened, err
}

// Close removes all but the disks.
func (w *workspace) Close() (err error) {
	for _, opened := range w.subdirectories {
		err = errors.Join(err, opened.Close())
	}
	return errors.Join(err, w.Archive.Close(), os.RemoveAll(w.Archive.Directory), os.RemoveAll(filepath.Join(w.directory, scratchName)))
}
