package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func newRightsRegionsCommand() *cobra.Command {
	var flags paymentFlags
	var restoresDefault bool
	command := &cobra.Command{
		Use:   "rights-regions ACCOUNT {REGION... | --default}",
		Short: "Keep an account's rights only in some regions, its home first",
		Example: `  escrowdb account rights-regions us.payroll us
  escrowdb account rights-regions us.alice eu us   # she has moved to eu`,
		Args: requireArguments(func(count int) bool { return count > 0 }),
		RunE: func(command *cobra.Command, arguments []string) error {
			if restoresDefault != (len(arguments) == 1) {
				return errors.New("expected either one or more regions, or --default")
			}
			return flags.runPayment(command, arguments[0], func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
				return ledger.SetRightsRegions(command.Context(), arguments[0], arguments[1:], options...)
			})
		},
	}
	flags.registerPaymentFlags(command)
	command.Flags().BoolVar(&restoresDefault, "default", false, "allow all regions again, with the home in the account's prefix")
	return command
}

// buildPlacementTables returns the rights regions and the hints.
func buildPlacementTables(accounts ...*pb.Account) []outputTable {
	regions, hints := outputTable{{"ACCOUNT", "RIGHTS REGIONS"}}, outputTable{{"ACCOUNT", "HINTED REGION", "AMOUNT", "TIME LEFT"}}
	for _, account := range accounts {
		if names := account.GetRightsRegions(); len(names) > 0 {
			regions.addRow(account.GetId(), strings.Join(names, " "))
		}
		for _, hint := range account.GetPlacementHints() {
			hints.addRow(account.GetId(), hint.GetRegion(), hint.GetAmount(), time.Duration(hint.GetDurationSeconds())*time.Second)
		}
	}
	return []outputTable{regions, hints}
}
