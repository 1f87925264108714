// Command escrowdb runs EscrowDB nodes and development clusters, and calls the API from a terminal.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "escrowdb",
		Short:         "A multi-region payment ledger that never overdraws",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(),
		newInitCommand(),
		newNodeCommand(),
		newVersionCommand(),
		newAccountCommand(),
		newDepositCommand(),
		newWithdrawCommand(),
		newTransferCommand(),
		newHoldCommand(),
		newRefundCommand(),
		newPaymentCommand(),
		newChangesCommand(),
		newImportCommand(),
		newAuditCommand(),
		newStatusCommand(),
		newClusterCommand(),
		newBackupCommand(),
		newSalvageCommand(),
		newRestoreCommand(),
		newTokenCommand(),
		newCertificateCommand(),
		newDevCommand(),
		newFaultCommand(),
		newBenchCommand(),
	)
	return root
}

// newParentCommand returns a command that only groups subcommands. Without Args and RunE, cobra answers an unknown
// subcommand with the help text and exit status 0.
func newParentCommand(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "escrowdb:", err)
		os.Exit(1)
	}
}
