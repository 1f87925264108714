package main

import (
	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func newHoldListCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:     "list PAYER",
		Short:   "List an account's open holds",
		Example: "  escrowdb hold list us.alice",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				holds, err := collectItems(ledger.IterateHolds(command.Context(), arguments[0]))
				if err != nil {
					return err
				}
				return flags.printOutput(command.OutOrStdout(), apiJSON{&pb.ListHoldsResponse{Holds: holds}}, buildHoldTable(holds...))
			})
		},
	}
	flags.registerFlags(command)
	return command
}
