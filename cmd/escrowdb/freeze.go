package main

import (
	"context"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// newFreezeCommand returns the command that calls method, which freezes or unfreezes an account.
func newFreezeCommand(
	name, description string,
	method func(*client.Client, context.Context, string, ...client.CallOption) (*pb.WriteResponse, error),
) *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     name + " ACCOUNT",
		Short:   description + ", and show which regions have applied that",
		Example: "  escrowdb account " + name + " us.alice --reference 'case 4711'",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runPayment(command, arguments[0],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					return method(ledger, command.Context(), arguments[0], options...)
				})
		},
	}
	flags.registerPaymentFlags(command)
	return command
}
