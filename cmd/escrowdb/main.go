// Command escrowdb runs EscrowDB nodes and development clusters, and calls the API from a terminal.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node"
)

// permanentFailureStatus is the exit status after which deploy/escrowdb@.service does not restart a node.
const permanentFailureStatus = 3

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "escrowdb",
		Short:             "A multi-region payment ledger that never overdraws",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: rejectZeroFlags,
	}
	root.SetFlagErrorFunc(explainFlagError)
	root.AddCommand(
		newDemoCommand(),
		newInitCommand(),
		newNodeCommand(),
		newVersionCommand(),
		newAccountCommand(),
		newDepositCommand(),
		newWithdrawCommand(),
		newTransferCommand(),
		newTransactionCommand(),
		newHoldCommand(),
		newRefundCommand(),
		newPaymentCommand(),
		newChangesCommand(),
		newImportCommand(),
		newExportCommand(),
		newAuditCommand(),
		newStatusCommand(),
		newClusterCommand(),
		newBackupCommand(),
		newSalvageCommand(),
		newRestoreCommand(),
		newRestoreNodeCommand(),
		newReplayCommand(),
		newOpenCommand(),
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

// loggedError is an error that the command has written to its JSON log.
type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

func printError(output io.Writer, err error) {
	if !errors.As(err, new(loggedError)) {
		fmt.Fprintln(output, "escrowdb:", err)
	}
}

func main() {
	// gRPC and its gateway would log errors as plain text, among a node's JSON lines.
	errorLog := slog.NewLogLogger(slog.NewJSONHandler(os.Stderr, nil), slog.LevelWarn)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, errorLog.Writer()))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root, errorOutput := newRootCommand(), makeInterruptible(ctx, os.Stderr)
	root.SetOut(makeInterruptible(ctx, os.Stdout))
	root.SetErr(errorOutput)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		printError(errorOutput, err)
		if errors.Is(err, node.ErrPermanent) || errors.Is(err, version.ErrUnsupported) {
			os.Exit(permanentFailureStatus)
		}
		os.Exit(1)
	}
}
