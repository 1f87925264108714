package main

import (
	"github.com/spf13/cobra"

	escrowdbv1 "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/money"
)

func newWithdrawCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "withdraw ACCOUNT AMOUNT",
		Short:   "Debit an account by minor units that leave the ledger",
		Example: "  escrowdb withdraw us.alice 1250",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("AMOUNT", arguments[1], 1)
			if err != nil {
				return err
			}
			return flags.runPayment(command, arguments[0],
				func(ledger *client.Client, options []client.CallOption) (*escrowdbv1.WriteResponse, error) {
					return ledger.Withdraw(command.Context(), arguments[0], amount, options...)
				})
		},
	}
	flags.registerDebitFlags(command)
	return command
}
