package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

func newFaultCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "fault --data-dir DIRECTORY ACTION [ARGUMENT...]",
		Short: "Inject a fault into a running dev cluster",
		Long:  "Injects a fault into the cluster of `escrowdb dev`. Link faults accumulate until heal.\n\nActions:\n" + devcluster.FaultUsage,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return fmt.Errorf("ACTION is missing, expected one of:\n%s", devcluster.FaultUsage)
			}
			return devcluster.SendFault(command.Context(), directory, arguments[0], arguments[1:]...)
		},
	}
	command.Flags().StringVar(&directory, "data-dir", "", "data directory of the dev cluster")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}
