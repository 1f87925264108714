package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/money"
)

func newHoldCommand() *cobra.Command {
	command := newParentCommand("hold", "Authorise a payment, and capture or void it later")
	command.AddCommand(newHoldCreateCommand(), newHoldAdjustCommand(), newHoldCaptureCommand(), newHoldVoidCommand())
	command.AddCommand(newHoldGetCommand(), newHoldListCommand())
	return command
}

func newHoldCreateCommand() *cobra.Command {
	var flags paymentFlags
	var lifetime time.Duration
	command := &cobra.Command{
		Use:     "create PAYER PAYEE AMOUNT",
		Short:   "Reserve minor units for a payee",
		Example: "  escrowdb hold create us.alice eu.hotel 20000 --id us.stay-17 --expires-in 72h",
		Args:    requireArgumentCount(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("AMOUNT", arguments[2], 1)
			if err != nil {
				return err
			}
			if err := validateLifetime(lifetime); err != nil {
				return err
			}
			return flags.runPayment(command, arguments[0],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					return ledger.CreateHold(command.Context(), arguments[0], arguments[1], amount, lifetime, options...)
				})
		},
	}
	flags.registerDebitFlags(command)
	command.Flags().DurationVar(&lifetime, "expires-in", client.DefaultHoldTimeout, "how long the hold lasts")
	return command
}

func validateLifetime(lifetime time.Duration) error {
	if lifetime <= 0 {
		return fmt.Errorf("--expires-in is %s, expected a positive duration", lifetime)
	}
	return nil
}

func newHoldAdjustCommand() *cobra.Command {
	var flags paymentFlags
	var lifetime time.Duration
	command := &cobra.Command{
		Use:     "adjust PAYER HOLD_ID AMOUNT",
		Short:   "Raise or lower a hold to a new total in minor units, or extend it",
		Example: "  escrowdb hold adjust us.alice us.stay-17 26000 --expires-in 96h",
		Args:    requireArgumentCount(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("AMOUNT", arguments[2], 1)
			var timeout []client.CallOption
			if err == nil && command.Flags().Changed("expires-in") {
				timeout, err = append(timeout, client.WithHoldTimeout(lifetime)), validateLifetime(lifetime)
			}
			if err != nil {
				return err
			}
			return flags.runFollowUp(command, arguments[1],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					return ledger.AdjustHold(command.Context(), arguments[0], arguments[1], amount, append(options, timeout...)...)
				})
		},
	}
	flags.registerDebitFlags(command)
	command.Flags().DurationVar(&lifetime, "expires-in", 0, "how long the hold lasts from now (default: it keeps its deadline)")
	return command
}

func newHoldCaptureCommand() *cobra.Command {
	var flags paymentFlags
	var keepOpen, allowExcess bool
	command := &cobra.Command{
		Use:   "capture PAYER HOLD_ID {AMOUNT | PAYEE AMOUNT [PAYEE AMOUNT]...}",
		Short: "Pay minor units of a hold to its payee, or split them with others, and release the rest",
		Example: "  escrowdb hold capture us.alice us.stay-17 18450\n" +
			"  escrowdb hold capture us.alice us.stay-17 eu.hotel 20600 us.fees 400 --allow-excess",
		Args: requireArguments(func(count int) bool { return count == 3 || (count > 3 && count%2 == 0) }),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var amount int64
			var payees []*pb.Payee
			if len(arguments) == 3 {
				amount, err = money.ParseAmount("AMOUNT", arguments[2], 1)
			} else {
				payees, err = parsePayees(arguments[2:])
			}
			if err != nil {
				return err
			}
			return flags.runFollowUp(command, arguments[1],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					if keepOpen {
						options = append(options, client.WithKeepOpen())
					}
					if allowExcess {
						options = append(options, client.WithAllowExcess())
					}
					if payees != nil {
						return ledger.CaptureHoldToPayees(command.Context(), arguments[0], arguments[1], payees, options...)
					}
					return ledger.CaptureHold(command.Context(), arguments[0], arguments[1], amount, options...)
				})
		},
	}
	flags.registerDebitFlags(command)
	command.Flags().BoolVar(&keepOpen, "keep-open", false, "keep the rest for later captures")
	command.Flags().BoolVar(&allowExcess, "allow-excess", false, "take what the hold lacks from the available balance, also after its expiry")
	return command
}

func newHoldVoidCommand() *cobra.Command {
	var flags paymentFlags
	var allowMissing bool
	command := &cobra.Command{
		Use:     "void PAYER HOLD_ID",
		Short:   "Release the rest of a hold",
		Example: "  escrowdb hold void us.alice us.stay-17",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runFollowUp(command, arguments[1],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					if allowMissing {
						options = append(options, client.WithAllowMissing())
					}
					return ledger.VoidHold(command.Context(), arguments[0], arguments[1], options...)
				})
		},
	}
	flags.registerRepeatableFlags(command)
	command.Flags().BoolVar(&allowMissing, "allow-missing", false, "also void a hold that has expired or has not arrived, and refuse a late hold or capture")
	return command
}

func newHoldGetCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:     "get PAYER HOLD_ID",
		Short:   "Show a hold",
		Example: "  escrowdb hold get us.alice us.stay-17",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(arguments[1], func(ledger *client.Client) error {
				hold, err := ledger.GetHold(command.Context(), arguments[0], arguments[1])
				if err != nil {
					return err
				}
				return flags.printOutput(command.OutOrStdout(), apiJSON{hold}, buildHoldTable(hold))
			})
		},
	}
	flags.registerFlags(command)
	return command
}

func buildHoldTable(holds ...*pb.Hold) outputTable {
	table := outputTable{{"ID", "STATE", "PAYEE", "AMOUNT", "CAPTURED", "RELEASED", "REMAINING", "EXPIRES"}}
	for _, hold := range holds {
		var captured, released any = hold.GetCaptured(), hold.GetReleased()
		if hold.GetState() == pb.HoldState_unknown {
			captured, released = "unknown", "unknown"
		}
		table.addRow(hold.GetId(), hold.GetState(), hold.GetTo(), hold.GetAmount(), captured, released,
			hold.GetRemaining(), formatTimestamp(hold.GetExpireTime()))
	}
	return table
}
