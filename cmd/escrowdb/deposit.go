package main

import (
	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
)

func newDepositCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "deposit ACCOUNT AMOUNT",
		Short:   "Credit an account with minor units from outside the ledger",
		Example: "  escrowdb deposit us.alice 1250",
		Args:    requireArgumentCount(2),
		RunE:    flags.newExternalPaymentRunner((*client.Client).Deposit),
	}
	flags.registerRepeatableFlags(command)
	return command
}
