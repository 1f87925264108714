package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/operator/exporter"
)

// standardOutputPath is the FILE that stands for the standard output.
const standardOutputPath = "-"

func newExportCommand() *cobra.Command {
	var flags apiFlags
	var options exporter.Options
	var cutOff time.Time
	command := &cobra.Command{
		Use:   "export FILE --region REGION",
		Short: "Write the balances of all accounts at a time as CSV, and print the control totals",
		Long: "Write the balances of all accounts at a time as CSV, with the columns id, currency and balance, in minor units.\n" +
			"It waits until they are final, and compares their count and sums with an audit. FILE is replaced only after that.\n" +
			"With - as FILE, the CSV goes to the standard output, and the control totals to the standard error.",
		Example: "  escrowdb export balances.csv --region us --at 2027-01-31T00:00:00Z",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			endpoints, err := flags.loadEndpoints()
			if err != nil {
				return err
			}
			ledger, err := flags.openClientWith(endpoints, client.Options{Region: flags.region})
			if err != nil {
				return err
			}
			defer ledger.Close()
			if command.Flags().Changed("at") {
				options.Time = &cutOff
			}
			options.Ledger, options.FinalTimeout, options.Progress = ledger, flags.timeout, command.ErrOrStderr()
			var result *exporter.Result
			export := func(output io.Writer) (err error) {
				options.Output = output
				result, err = exporter.Run(command.Context(), options)
				return err
			}
			report := command.OutOrStdout()
			if path := arguments[0]; path == standardOutputPath {
				report, err = command.ErrOrStderr(), export(command.OutOrStdout())
			} else {
				options.TemporaryDirectory = filepath.Dir(path)
				err = replaceRegularFile(path, export)
			}
			if err != nil {
				return err
			}
			return flags.printExport(report, result)
		},
	}
	flags.registerConnectionFlags(command, time.Minute, "`region` to read")
	flags.registerTokenFlag(command)
	command.Flags().TimeVar(&cutOff, "at", time.Time{}, timeFormats, "cut-off: an RFC 3339 `time`, or a date, which means its start in UTC (default: now)")
	command.Flags().Var((*partitionFlag)(&options.Partition), "partition", "`I/N` writes only part I, from 0, of N parts of the accounts, without an audit")
	command.Flags().BoolVar(&options.AllowProvisional, "allow-provisional", false, "do not wait until the balances are final, as during a partition")
	return command
}

func (f *apiFlags) printExport(output io.Writer, result *exporter.Result) error {
	summary, totals := outputTable{{"TIME", "FINAL", "AUDITED", "ACCOUNTS", "SECONDS"}}, outputTable{{"CURRENCY", "ACCOUNTS", "MINOR UNITS", "MAJOR UNITS"}}
	summary.addRow(result.Time.Format(time.RFC3339Nano), result.Final, result.Audited, result.AccountCount, fmt.Sprintf("%.1f", result.Seconds))
	for _, total := range result.Totals {
		totals.addRow(total.Currency, total.AccountCount, total.MinorUnits, total.MajorUnits)
	}
	return f.printOutput(output, result, summary, totals)
}

// replaceRegularFile refuses a link or a device, which the rename would replace instead of writing to it.
func replaceRegularFile(path string, write func(output io.Writer) error) error {
	if info, err := os.Lstat(path); path == "" || err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("FILE is %q, expected a regular file, a new path, or %s for the standard output", path, standardOutputPath)
	}
	return config.ReplaceFile(path, write)
}

// partitionFlag is an ids.Partition in the form I/N.
type partitionFlag ids.Partition

func (p *partitionFlag) Type() string   { return "partition" }
func (p *partitionFlag) String() string { return ids.Partition(*p).String() }

func (p *partitionFlag) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty")
	}
	partition, err := ids.ParsePartition(text)
	*p = partitionFlag(partition)
	return err
}
