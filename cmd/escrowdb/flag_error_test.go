package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryMalformedFlagValueNamesTheExpectedForm(t *testing.T) {
	var visitCommand func(command *cobra.Command)
	visitCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Set("?") != nil {
				_, err := runCommandLine(t, strings.TrimPrefix(command.CommandPath(), "escrowdb")+" --"+flag.Name+"=?")
				require.ErrorContains(t, err, "--"+flag.Name+` is "?", expected `, command.CommandPath())
			}
		})
		for _, subcommand := range command.Commands() {
			visitCommand(subcommand)
		}
	}
	visitCommand(newRootCommand())
	_, err := runCommandLine(t, "account statement us.a --start 01/31/2027")
	require.EqualError(t, err, `--start is "01/31/2027", expected an RFC 3339 time such as 2027-01-31T00:00:00Z, or a date such as 2027-01-31`)
}
