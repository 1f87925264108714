package main

import (
	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
)

func newWithdrawCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "withdraw ACCOUNT AMOUNT",
		Short:   "Debit an account by minor units that leave the ledger",
		Example: "  escrowdb withdraw us.alice 1250",
		Args:    requireArgumentCount(2),
		RunE:    flags.newExternalPaymentRunner((*client.Client).Withdraw),
	}
	flags.registerDebitFlags(command)
	return command
}
