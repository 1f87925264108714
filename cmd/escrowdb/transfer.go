package main

import (
	"slices"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/money"
)

// parsePayees parses pairs of PAYEE and AMOUNT.
func parsePayees(arguments []string) (payees []*pb.Payee, _ error) {
	for pair := range slices.Chunk(arguments, 2) {
		amount, err := money.ParseAmount("AMOUNT for "+pair[0], pair[1], 1)
		if err != nil {
			return nil, err
		}
		payees = append(payees, &pb.Payee{To: pair[0], Amount: amount})
	}
	return payees, nil
}

func newTransferCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "transfer PAYER PAYEE AMOUNT [PAYEE AMOUNT]...",
		Short:   "Move minor units from an account to one or more payees, atomically",
		Example: "  escrowdb transfer us.alice eu.bob 1250\n  escrowdb transfer us.alice eu.bob 1200 us.fees 50 --id us.order-17",
		Args:    requireArguments(func(count int) bool { return count >= 3 && count%2 == 1 }),
		RunE: func(command *cobra.Command, arguments []string) error {
			payees, err := parsePayees(arguments[1:])
			if err != nil {
				return err
			}
			return flags.runPayment(command, arguments[0],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					if len(payees) == 1 {
						return ledger.Transfer(command.Context(), arguments[0], payees[0].GetTo(), payees[0].GetAmount(), options...)
					}
					return ledger.TransferToPayees(command.Context(), arguments[0], payees, options...)
				})
		},
	}
	flags.registerDebitFlags(command)
	return command
}
