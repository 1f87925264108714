package main

import (
	"github.com/spf13/cobra"

	escrowdbv1 "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/money"
)

func newDepositCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "deposit ACCOUNT AMOUNT",
		Short:   "Credit an account with minor units from outside the ledger",
		Example: "  escrowdb deposit us.alice 1250",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("AMOUNT", arguments[1], 1)
			if err != nil {
				return err
			}
			return flags.runPayment(command, arguments[0],
				func(ledger *client.Client, options []client.CallOption) (*escrowdbv1.WriteResponse, error) {
					return ledger.Deposit(command.Context(), arguments[0], amount, options...)
				})
		},
	}
	flags.registerPaymentFlags(command)
	return command
}
