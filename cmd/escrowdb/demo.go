package main

import (
	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/testtools/devcluster/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Clear payments through a partition on a temporary five-region cluster",
		Long: "Starts a temporary five-region cluster on loopback, clears payments, isolates a region, heals it and\n" +
			"audits every region. Exits with an error if any answer or the audit is wrong.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), command.OutOrStdout())
		},
	}
}
