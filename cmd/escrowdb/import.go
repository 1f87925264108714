package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/importer"
)

func newImportCommand() *cobra.Command {
	var flags apiFlags
	var checkOnly bool
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Open the accounts of a CSV file; repeating the command resumes it",
		Long: "Open the accounts of a CSV file with the columns id, currency and opening_balance, in minor units.\n" +
			"No account is opened unless every row is valid. Repeating the command is safe, and resumes it.",
		Example: "  escrowdb import --endpoints endpoints.json accounts.csv",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			endpoints, err := flags.loadEndpoints()
			if err != nil {
				return err
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			options := importer.Options{
				Input: file, Endpoints: endpoints, Timeout: flags.timeout, CheckOnly: checkOnly, Progress: command.ErrOrStderr(),
			}
			if directory, err := os.UserCacheDir(); err == nil {
				options.CheckpointDirectory = filepath.Join(directory, "escrowdb")
			}
			result, err := importer.Run(command.Context(), options)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			table := outputTable{{"ROWS", "CONFIRMED", "OF THOSE EARLIER", "SECONDS"}}
			table.addRow(result.RowCount, result.ConfirmedCount, result.SkippedCount, fmt.Sprintf("%.1f", result.Seconds))
			return flags.printOutput(command.OutOrStdout(), result, table)
		},
	}
	flags.registerClusterFlags(command, time.Minute)
	command.Flags().BoolVar(&checkOnly, "check", false, "check the file and open nothing")
	return command
}
