package main

import (
	"strconv"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func newFreezeCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "freeze ACCOUNT",
		Short:   "Make an account refuse new debits, and show which regions have applied that",
		Example: "  escrowdb account freeze us.alice --id us.case-4711 --reference 'court order'",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runPayment(command, arguments[0], func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
				return ledger.FreezeAccount(command.Context(), arguments[0], options...)
			})
		},
	}
	flags.registerPaymentFlags(command)
	return command
}

func newUnfreezeCommand() *cobra.Command {
	var flags paymentFlags
	var freezeID string
	command := &cobra.Command{
		Use:     "unfreeze ACCOUNT [--freeze-id ID]",
		Short:   "Lift one freeze, and show which regions have applied that",
		Example: "  escrowdb account unfreeze us.alice --freeze-id us.case-4711",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runPayment(command, arguments[0], func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
				if command.Flags().Changed("freeze-id") {
					options = append(options, client.WithFreezeID(freezeID))
				}
				return ledger.UnfreezeAccount(command.Context(), arguments[0], options...)
			})
		},
	}
	flags.registerPaymentFlags(command)
	command.Flags().StringVar(&freezeID, "freeze-id", "", "`ID` of the freeze to lift, as 'account get' lists it; required if there are several")
	return command
}

func buildFreezeTable(accounts ...*pb.Account) outputTable {
	table := outputTable{{"ACCOUNT", "FREEZE", "TIME", "TOKEN", "REFERENCE"}}
	for _, account := range accounts {
		for _, freeze := range account.GetFreezes() {
			table.addRow(account.GetId(), freeze.GetId(), formatTimestamp(freeze.GetTime()), freeze.GetTokenName(), strconv.Quote(freeze.GetReference()))
		}
	}
	return table
}
