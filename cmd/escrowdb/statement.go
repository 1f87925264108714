package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/node/statementcsv"
)

// timeFormats are the forms of a time flag. A date means its midnight in UTC.
var timeFormats = []string{time.RFC3339Nano, time.DateOnly}

func newStatementCommand() *cobra.Command {
	var flags apiFlags
	var start, end time.Time
	var asCSV bool
	command := &cobra.Command{
		Use:     "statement ACCOUNT",
		Short:   "List a period's entries in timestamp order, with opening, running and closing balances",
		Example: "  escrowdb account statement us.alice --start 2027-01-01 --end 2027-02-01 --csv > january.csv",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var startBound, endBound *time.Time
			if command.Flags().Changed("start") {
				startBound = &start
			}
			if command.Flags().Changed("end") {
				endBound = &end
			}
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				var whole *pb.Statement
				csvWriter := statementcsv.NewWriter(command.OutOrStdout())
				for page, err := range ledger.IterateStatement(command.Context(), arguments[0], startBound, endBound) {
					switch {
					case err != nil:
					case asCSV:
						err = csvWriter.WritePage(page)
					default:
						page.Entries, whole = append(whole.GetEntries(), page.GetEntries()...), page
					}
					if err != nil {
						return err
					}
				}
				if asCSV {
					return nil
				}
				return flags.printOutput(command.OutOrStdout(), apiJSON{whole}, buildStatementTables(whole)...)
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().TimeVar(&start, "start", time.Time{}, timeFormats,
		"start of the period, included: an RFC 3339 `time`, or a date in UTC (default: the opening)")
	command.Flags().TimeVar(&end, "end", time.Time{}, timeFormats,
		"end of the period, excluded: an RFC 3339 `time`, or a date in UTC (default: now)")
	command.Flags().BoolVar(&asCSV, "csv", false, "print CSV instead of a table")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func buildStatementTables(statement *pb.Statement) []outputTable {
	summary := outputTable{{"ACCOUNT", "CURRENCY", "START", "END", "OPENING", "CLOSING", "FINAL"}}
	summary.addRow(statement.GetAccountId(), statement.GetCurrency(), formatTimestamp(statement.GetStartTime()),
		formatTimestamp(statement.GetEndTime()), statement.GetOpeningBalance(), statement.GetClosingBalance(), statement.GetFinal())
	entries := outputTable{{"TIME", "PAYMENT", "KIND", "AMOUNT", "BALANCE", "COUNTERPARTY", "REFERENCE", "DUPLICATE OF"}}
	for _, entry := range statement.GetEntries() {
		entries.addRow(formatTimestamp(entry.GetTime()), entry.GetPaymentId(), entry.GetKind(), fmt.Sprintf("%+d", entry.GetAmount()),
			entry.GetBalance(), cmp.Or(entry.GetCounterparty(), formatPayees(entry.GetPayees())), quoteText(entry.GetReference()), entry.GetDuplicateOf())
	}
	return []outputTable{summary, entries}
}

// quoteText escapes the control characters in a client's text, which a terminal would otherwise execute.
func quoteText(text string) string {
	if text == "" {
		return ""
	}
	return fmt.Sprintf("%q", text)
}

func newBalanceCommand() *cobra.Command {
	var flags apiFlags
	var at time.Time
	command := &cobra.Command{
		Use:     "balance ACCOUNT --at TIME",
		Short:   "Show the balance at a past time",
		Example: "  escrowdb account balance us.alice --at 2027-01-31T23:59:59Z",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				balance, err := ledger.GetBalance(command.Context(), arguments[0], at)
				if err != nil {
					return err
				}
				table := outputTable{{"ACCOUNT", "CURRENCY", "TIME", "BALANCE", "FINAL"}}
				table.addRow(balance.GetAccountId(), balance.GetCurrency(), formatTimestamp(balance.GetTime()), balance.GetBalance(),
					balance.GetFinal())
				return flags.printOutput(command.OutOrStdout(), apiJSON{balance}, table)
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().TimeVar(&at, "at", time.Time{}, timeFormats, "an RFC 3339 `time`, or a date, which means its start in UTC (required)")
	cobra.CheckErr(command.MarkFlagRequired("at"))
	return command
}
