package main

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/operator/importer"
)

func newImportCommand() *cobra.Command {
	var flags apiFlags
	var options importer.Options
	var expectedCount int
	var expectedTotals []string
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Open the accounts of a CSV file; repeating the command is safe",
		Long: "Open the accounts of a CSV file with the columns id, currency and opening_balance, in minor units.\n" +
			"The columns frozen, rights_regions, reference, metadata (a JSON object) and metadata.KEY are optional. Any other needs --ignore-column.\n" +
			"No account is opened unless every row is valid and the control totals match. Repeating the command is safe, and opens the missing accounts.",
		Example: "  escrowdb import --endpoints endpoints.json accounts.csv --expect-count 2 --expect-total USD=10000 --expect-total EUR=0",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var err error
			if options.ControlTotals.Balances, err = importer.ParseBalances(expectedTotals); err != nil {
				return err
			}
			if command.Flags().Changed("expect-count") {
				options.ControlTotals.AccountCount = &expectedCount
			}
			if options.Endpoints, err = flags.loadEndpoints(); err != nil {
				return err
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			options.Input, options.Timeout, options.Progress = file, flags.timeout, command.ErrOrStderr()
			result, err := importer.Run(command.Context(), options)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			table := outputTable{{"ROWS", "ACCOUNTS", "CONFIRMED", "SECONDS"}}
			table.addRow(result.RowCount, result.AccountCount, result.ConfirmedCount, fmt.Sprintf("%.1f", result.Seconds))
			totals := outputTable{{"CURRENCY", "ACCOUNTS", "FROZEN", "MINOR UNITS", "MAJOR UNITS"}}
			for _, total := range result.Totals {
				totals.addRow(total.Currency, total.AccountCount, total.FrozenCount, total.MinorUnits, total.MajorUnits)
			}
			return flags.printOutput(command.OutOrStdout(), result, table, totals)
		},
	}
	flags.registerClusterFlags(command, time.Minute)
	registerDurabilityFlag(command, &options.Durability)
	command.Flags().BoolVar(&options.CheckOnly, "check", false, "check the file, print its totals and open nothing")
	command.Flags().Var((*decimalFlag)(&expectedCount), "expect-count", "open nothing unless the file has this `number` of accounts")
	command.Flags().StringArrayVar(&expectedTotals, "expect-total", nil,
		"open nothing unless the balances sum to `CURRENCY=MINOR_UNITS`; repeat it for every currency of the file")
	command.Flags().StringArrayVar(&options.IgnoredColumns, "ignore-column", nil, "do not read the column with this `name`; may be repeated")
	command.Flags().StringArrayVar(&options.AllowedCurrencies, "allow-currency", nil,
		"accept this currency `code` although ISO 4217 does not list it; may be repeated")
	return command
}

// decimalFlag is an int that is read in base 10. pflag would read a zero-padded control count as octal.
type decimalFlag int

func (d *decimalFlag) Type() string   { return "int" }
func (d *decimalFlag) String() string { return strconv.Itoa(int(*d)) }

func (d *decimalFlag) Set(text string) error {
	value, err := strconv.Atoi(text)
	*d = decimalFlag(value)
	return err
}
