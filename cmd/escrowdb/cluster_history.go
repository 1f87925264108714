package main

import (
	"cmp"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func newClusterHistoryCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:   "history",
		Short: "List the changes of the configuration and the tokens that made them; a read token suffices",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			endpoints, err := flags.loadEndpoints()
			if err != nil {
				return err
			}
			ledger, err := flags.openClient(endpoints, cmp.Or(flags.region, endpoints.ListRegions()[0]))
			if err != nil {
				return err
			}
			defer ledger.Close()
			changes, err := ledger.ListConfigurationChanges(command.Context())
			if err != nil {
				return err
			}
			table := outputTable{{"TIME", "VERSION", "TOKEN", "CHANGE"}}
			for _, change := range changes {
				table.addRow(formatTimestamp(change.GetTime()), change.GetVersion(), change.GetTokenName(), change.GetDescription())
			}
			return flags.printOutput(command.OutOrStdout(), apiJSON{&pb.ListConfigurationChangesResponse{Changes: changes}}, table)
		},
	}
	flags.registerConnectionFlags(command, client.DefaultTimeout, "`region` to ask (default: the first)")
	return command
}
