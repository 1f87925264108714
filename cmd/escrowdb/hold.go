package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/money"
)

func newHoldCommand() *cobra.Command {
	command := newParentCommand("hold", "Authorise a payment, and capture or void it later")
	command.AddCommand(newHoldCreateCommand(), newHoldCaptureCommand(), newHoldVoidCommand(), newHoldGetCommand())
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
			if lifetime <= 0 {
				return fmt.Errorf("--expires-in is %s, expected a positive duration", lifetime)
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

func newHoldCaptureCommand() *cobra.Command {
	var flags paymentFlags
	var keepOpen bool
	command := &cobra.Command{
		Use:     "capture PAYER HOLD_ID AMOUNT",
		Short:   "Pay minor units of a hold to its payee, and release the rest",
		Example: "  escrowdb hold capture us.alice us.stay-17 18450",
		Args:    requireArgumentCount(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("AMOUNT", arguments[2], 1)
			if err != nil {
				return err
			}
			return flags.runFollowUp(command, arguments[1],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					if keepOpen {
						options = append(options, client.WithKeepOpen())
					}
					return ledger.CaptureHold(command.Context(), arguments[0], arguments[1], amount, options...)
				})
		},
	}
	flags.registerPaymentFlags(command)
	command.Flags().BoolVar(&keepOpen, "keep-open", false, "keep the rest for later captures")
	return command
}

func newHoldVoidCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:     "void PAYER HOLD_ID",
		Short:   "Release the rest of a hold",
		Example: "  escrowdb hold void us.alice us.stay-17",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runFollowUp(command, arguments[1],
				func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
					return ledger.VoidHold(command.Context(), arguments[0], arguments[1], options...)
				})
		},
	}
	flags.registerPaymentFlags(command)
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
				table := outputTable{{"ID", "STATE", "PAYEE", "AMOUNT", "CAPTURED", "RELEASED", "REMAINING", "EXPIRES"}}
				var captured, released any = hold.GetCaptured(), hold.GetReleased()
				if hold.GetState() == pb.HoldState_unknown {
					captured, released = "unknown", "unknown"
				}
				table.addRow(hold.GetId(), hold.GetState(), hold.GetTo(), hold.GetAmount(), captured, released,
					hold.GetRemaining(), formatTimestamp(hold.GetExpireTime()))
				return flags.printOutput(command.OutOrStdout(), apiJSON{hold}, table)
			})
		},
	}
	flags.registerFlags(command)
	return command
}
