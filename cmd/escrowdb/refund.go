package main

import (
	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/money"
)

func newRefundCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "refund PAYEE PAYER PAYMENT_ID AMOUNT",
		Short:   "Return minor units of a transfer or capture from its payee to its payer",
		Example: "  escrowdb refund eu.bob us.alice us.order-17 400",
		Args:    requireArgumentCount(4),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("AMOUNT", arguments[3], 1)
			if err != nil {
				return err
			}
			return flags.runFollowUp(command, arguments[2],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					return ledger.Refund(command.Context(), arguments[0], arguments[1], arguments[2], amount, options...)
				})
		},
	}
	flags.registerDebitFlags(command)
	return command
}
