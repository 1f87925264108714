package main

import (
	"strings"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func newCloseCommand() *cobra.Command {
	var flags paymentFlags
	var successorID string
	command := &cobra.Command{
		Use:     "close ACCOUNT --successor ACCOUNT",
		Short:   "Permanently refuse an account's debits, forward its money to a successor, and show which regions have applied that",
		Example: "  escrowdb account close us.alice --successor eu.alice --id us.case-4712",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runPayment(command, arguments[0], func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
				return ledger.CloseAccount(command.Context(), arguments[0], successorID, options...)
			})
		},
	}
	flags.registerPaymentFlags(command)
	command.Flags().StringVar(&successorID, "successor", "", "open `account` of the same currency that gets the balance and all later credits (required)")
	cobra.CheckErr(command.MarkFlagRequired("successor"))
	return command
}

func buildClosureTable(accounts ...*pb.Account) outputTable {
	table := outputTable{{"ACCOUNT", "CLOSURE", "TIME", "SUCCESSOR", "APPLIED IN", "PENDING IN"}}
	for _, account := range accounts {
		if closure := account.GetClosure(); closure != nil {
			table.addRow(account.GetId(), closure.GetId(), formatTimestamp(closure.GetTime()), closure.GetSuccessor(),
				strings.Join(closure.GetRegions().GetApplied(), " "), strings.Join(closure.GetRegions().GetPending(), " "))
		}
	}
	return table
}
