package main

import (
	"cmp"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func newPaymentCommand() *cobra.Command {
	var flags apiFlags
	var listsRefunds, matchAnyRegion bool
	command := &cobra.Command{
		Use:     "payment ACCOUNT PAYMENT_ID",
		Short:   "Show the outcome of a payment from an account, or of a deposit to it",
		Example: "  escrowdb payment us.alice us.order-17",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(arguments[1], func(ledger *client.Client) error {
				if listsRefunds {
					refunds, err := collectItems(ledger.IterateRefunds(command.Context(), arguments[0], arguments[1]))
					if err != nil {
						return err
					}
					return flags.printOutput(command.OutOrStdout(), apiJSON{&pb.ListRefundsResponse{Refunds: refunds}}, buildRefundTable(refunds))
				}
				options := []client.CallOption{client.WithConsistencyToken(flags.consistencyToken)}
				if matchAnyRegion {
					options = append(options, client.WithMatchAnyRegion())
				}
				payment, err := ledger.GetPayment(command.Context(), arguments[0], arguments[1], options...)
				if err != nil {
					return err
				}
				table := outputTable{{"ID", "STATUS", "REASON", "KIND", "AMOUNT", "PAYEES", "TIME", "TOKEN", "LIMIT"}}
				var limit any = ""
				if payment.AmountLimit != nil {
					limit = payment.GetAmountLimit()
				}
				table.addRow(payment.GetId(), payment.GetStatus(), formatReason(payment.GetReason()), payment.GetKind(),
					payment.GetAmount(), cmp.Or(payment.GetSuccessor(), formatPayees(payment.GetPayees())), formatTimestamp(payment.GetTime()), formatTokenNames(payment), limit)
				original := outputTable{{"DUPLICATE OF"}}
				if payment.DuplicateOf != nil {
					original.addRow(payment.GetDuplicateOf())
				}
				return flags.printOutput(command.OutOrStdout(), apiJSON{payment}, table, original, buildLegTable(payment.GetTransaction()))
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&listsRefunds, "refunds", false, "list the payment's confirmed refunds instead")
	command.Flags().BoolVar(&matchAnyRegion, "match-any-region", false, "find the name in PAYMENT_ID under any prefix")
	command.MarkFlagsMutuallyExclusive("refunds", "match-any-region")
	return command
}

func buildRefundTable(refunds []*pb.Payment) outputTable {
	table := outputTable{{"TIME", "ID", "FROM", "AMOUNT", "REFERENCE"}}
	for _, refund := range refunds {
		table.addRow(formatTimestamp(refund.GetTime()), refund.GetId(), refund.GetAccountId(), refund.GetAmount(), quoteText(refund.GetReference()))
	}
	return table
}
