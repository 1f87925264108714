package main

import (
	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
)

func newPaymentCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:     "payment ACCOUNT PAYMENT_ID",
		Short:   "Show the outcome of a payment from an account, or of a deposit to it",
		Example: "  escrowdb payment us.alice us.order-17",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(arguments[1], func(ledger *client.Client) error {
				payment, err := ledger.GetPayment(command.Context(), arguments[0], arguments[1])
				if err != nil {
					return err
				}
				table := outputTable{{"ID", "STATUS", "REASON", "KIND", "AMOUNT", "PAYEES", "TIME"}}
				table.addRow(payment.GetId(), payment.GetStatus(), formatReason(payment.GetReason()), payment.GetKind(),
					payment.GetAmount(), formatPayees(payment.GetPayees()), formatTimestamp(payment.GetTime()))
				return flags.printOutput(command.OutOrStdout(), apiJSON{payment}, table)
			})
		},
	}
	flags.registerFlags(command)
	return command
}
