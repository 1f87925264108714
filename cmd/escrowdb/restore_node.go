package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/node"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

type restoreNodeCommand struct {
	admin.RestoreWorker
	keys        keyFlags
	name        string
	sourcePaths []string
}

func newRestoreNodeCommand() *cobra.Command {
	var r restoreNodeCommand
	command := &cobra.Command{
		Use:   "restore-node --config FILE --name NAME --data-dir D",
		Short: "Do one stopped node's part of `restore --on-nodes`",
		Long: `Waits on the node's peer port for "escrowdb restore --on-nodes", which needs an admin token of --config. It then salvages
the data directory if that exists, rebuilds its share of the shards, and copies the node's other shards from their builders.
After the fence it replaces the data directory and the configuration file, and exits. Then start the node.

Run it as the node's user, with the node's credentials for the object store. It works in D.restore, and keeps the old disk as D.fenced-TIME.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			r.Logger = log.New(command.OutOrStdout(), "", 0)
			return r.serveRestore(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.ConfigPath, "config", "", "the node's cluster.json `file`")
	flags.StringVar(&r.name, "name", "", "this node's name in the configuration")
	flags.StringVar(&r.DataDirectory, "data-dir", "", "the node's data `directory`, which need not exist")
	flags.StringArrayVar(&r.sourcePaths, "from", nil, "`directory` that backup or salvage has written, which this node serves to the others; may be repeated")
	for _, name := range []string{"config", "name", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (r *restoreNodeCommand) serveRestore(ctx context.Context) (err error) {
	r.keys.credentialsDirectory = credentials.GetDirectory(r.ConfigPath)
	var configCopy *node.ConfigCopy
	if r.ConfigPath, configCopy, err = selectConfigFile(r.ConfigPath, r.DataDirectory); err != nil {
		return err
	} else if configCopy != nil {
		r.SaveConfigCopy = configCopy.SaveTo
	}
	if r.Cluster, err = config.LoadAccepted(r.ConfigPath, time.Now()); err != nil {
		return err
	}
	if id, found := r.Cluster.FindNode(r.name); found && r.Cluster.IsGateway(id) {
		return fmt.Errorf("--name is %q, a gateway, which has no data to restore; leave it running, or start it after the restore", r.name)
	}
	if err := r.resolveDataDirectory(); err != nil {
		return err
	}
	sources, err := r.keys.openSources(r.Cluster, r.sourcePaths)
	if err == nil {
		r.Cluster, err = mergeRevocations(r.Cluster, sources)
	}
	if err != nil {
		return err
	}
	r.NewObjectReader = r.keys.newObjectReader
	r.Sources, r.SalvageDisk = sources, func(cluster *config.Cluster, archiveDirectory string, copiesAll bool) ([]*backup.Archive, []string, error) {
		salvage := salvageCommand{keys: r.keys, copiesAll: copiesAll, logger: r.Logger}
		return salvage.salvageInPlace(ctx, cluster, r.name, r.DataDirectory, archiveDirectory)
	}
	options := node.Options{Cluster: r.Cluster, Name: r.name, CredentialsDirectory: r.keys.credentialsDirectory}
	err = node.UsePeerPort(ctx, options, func(id config.NodeID, listener net.Listener) error {
		r.Node = id
		return r.Serve(ctx, listener)
	})
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; stop the node %s first", err, r.name)
	}
	return err
}

// resolveDataDirectory follows symbolic links, and returns an error if the directory cannot be replaced by renaming it.
func (r *restoreNodeCommand) resolveDataDirectory() (err error) {
	if r.DataDirectory, err = filepath.Abs(r.DataDirectory); err != nil {
		return err
	}
	if _, err := os.Lstat(r.DataDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if r.DataDirectory, err = filepath.EvalSymlinks(r.DataDirectory); err != nil {
		return err
	}
	var own, parent syscall.Stat_t
	if err := errors.Join(syscall.Stat(r.DataDirectory, &own), syscall.Stat(filepath.Dir(r.DataDirectory), &parent)); err != nil {
		return err
	}
	if own.Dev != parent.Dev || isSameFile(r.DataDirectory, filepath.Dir(r.ConfigPath)) {
		return fmt.Errorf("--data-dir %s is a mount point or contains the configuration file, so it cannot be renamed; move the data into a subdirectory",
			r.DataDirectory)
	}
	return nil
}
