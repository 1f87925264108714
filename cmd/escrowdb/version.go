package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "escrowdb %s %s %s/%s\n",
				version.GetRelease(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
