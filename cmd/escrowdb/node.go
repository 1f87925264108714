package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/base/rawio"
	"woodhaven.example/escrowdb/internal/core/recreation"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/node"
)

func newNodeCommand() *cobra.Command {
	var (
		options    node.Options
		configPath string
		format     bool
	)
	command := &cobra.Command{
		Use:   "node --config FILE --name NAME --data-dir D",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster that "escrowdb init" configured. Credentials are read from credentials/ beside the
configuration file. If that is read-only, the node keeps its changes in D/config-copy/.
Logs go to standard error as JSON. SIGTERM hands over leadership and stops the node.

Run it once with --format on every node of a new cluster. Never format a replacement disk: a node with an empty
data directory rejoins by itself. A gateway stores no ledger, and needs no --format.

If ESCROWDB_PPROF_DIRECTORY is set, SIGUSR1 writes a 10-second CPU profile there.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if delay := options.RecreationDelay; delay != 0 && delay < recreation.MinDelay {
				return fmt.Errorf("--recreate-after is %v, expected 0 or at least %v", delay, recreation.MinDelay)
			}
			if isSameFile(options.DataDirectory, filepath.Dir(configPath)) {
				return fmt.Errorf("--data-dir %s contains the configuration file, expected a directory for the node's data only",
					options.DataDirectory)
			}
			if options.ConfigPath, options.ConfigCopy, err = selectConfigFile(configPath, options.DataDirectory); err != nil {
				return err
			}
			if options.Cluster, err = config.LoadAccepted(options.ConfigPath, time.Now()); err != nil {
				return err
			}
			options.Logger = slog.New(slog.NewJSONHandler(rawio.WrapOutput(command.ErrOrStderr()), nil)).With("node", options.Name)
			if format {
				return formatDataDirectory(options)
			}
			options.CredentialsDirectory = credentials.GetDirectory(configPath)
			options.ProfileDirectory = os.Getenv("ESCROWDB_PPROF_DIRECTORY")
			if options.ProfileAddress == "" {
				runtime.MemProfileRate = 0 // The samples' stack traces take 1% of a saturated node's CPU.
			}
			if err := node.Run(command.Context(), options); err != nil {
				options.Logger.Error("exiting", "error", err)
				return loggedError{err}
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the cluster.json file")
	flags.StringVar(&options.Name, "name", "", "this node's name in the configuration")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "directory for this node's data, created if missing")
	flags.BoolVar(&format, "format", false, "initialize the data directory for a new cluster, then exit")
	flags.BoolVar(&options.SkipWitnessCheck, "skip-witness-check", false,
		"vote without a witness's confirmation that the disk is current; a rolled-back disk can then lose confirmed payments")
	flags.DurationVar(&options.RecreationDelay, "recreate-after", recreation.DefaultDelay,
		"how long a node must be silent before its replicas are re-created on others; 0 for never, also for a slow node")
	flags.StringVar(&options.ProfileAddress, "pprof", "", "loopback host:port on which to serve /debug/pprof/")
	for _, name := range []string{"config", "name", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// selectConfigFile returns the path at which the node keeps its configuration.
func selectConfigFile(installedPath, dataDirectory string) (string, *node.ConfigCopy, error) {
	configCopy, err := node.OpenConfigCopy(installedPath, dataDirectory)
	if configCopy == nil {
		return installedPath, nil, err
	}
	return configCopy.Path, configCopy, nil
}

const alreadyFormattedAdvice = `An earlier --format, or a start without --format, initialized --data-dir %s.
If it was formatted, or the cluster has ever been ready, keep the directory and start the node without --format.
If every node of a new cluster was started without --format, all replicas stay learners and no node becomes ready.
Only in that case: stop all nodes, witnesses included, delete their data directories, and run --format on each`

func formatDataDirectory(options node.Options) error {
	err := node.Format(options.Cluster, options.Name, options.DataDirectory)
	if errors.Is(err, replica.ErrAlreadyFormatted) {
		return fmt.Errorf("%w\n"+alreadyFormattedAdvice, err, options.DataDirectory)
	}
	if err != nil {
		return err
	}
	options.Logger.Info("formatted", "data_directory", options.DataDirectory)
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
