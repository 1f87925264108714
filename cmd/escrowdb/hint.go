package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/node/server"
)

func newAccountHintCommand() *cobra.Command {
	var flags apiFlags
	var amountText string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "hint ACCOUNT REGION",
		Short: "Move rights to a region before the account spends there",
		Example: `  escrowdb account hint us.alice eu --duration 168h               # a travel notice
  escrowdb account hint us.payroll ap --amount 900000000 --duration 1h`,
		Args: requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("--amount", amountText, 0)
			if err != nil {
				return err
			}
			if limit := server.MaxHintSeconds * time.Second; duration < time.Second || duration > limit {
				return fmt.Errorf("--duration is %v, expected 1s to %v", duration, limit)
			}
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				hint, err := ledger.SetPlacementHint(command.Context(), &pb.PlacementHint{
					AccountId: arguments[0], Region: arguments[1], Amount: amount, DurationSeconds: uint32(duration / time.Second),
				})
				if err != nil {
					return err
				}
				table := outputTable{{"ACCOUNT", "REGION", "AMOUNT", "DURATION"}}
				table.addRow(hint.GetAccountId(), hint.GetRegion(), hint.GetAmount(), duration.Truncate(time.Second))
				return flags.printOutput(command.OutOrStdout(), apiJSON{hint}, table)
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&amountText, "amount", "0", "expected total of the debits there, in minor `units`; 0 places 80% of the balance")
	command.Flags().DurationVar(&duration, "duration", server.DefaultHintSeconds*time.Second, "how long the hint holds")
	return command
}
