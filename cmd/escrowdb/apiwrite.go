package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
)

// annotationFlags are the flags of every write.
type annotationFlags struct {
	reference  string
	metadata   []string
	durability pb.Durability
}

func (f *annotationFlags) registerAnnotationFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.reference, "reference", "", "free `text` to store, at most 256 bytes")
	command.Flags().StringArrayVar(&f.metadata, "metadata", nil, "`key=value` to store; may be repeated")
	registerDurabilityFlag(command, &f.durability)
}

func registerDurabilityFlag(command *cobra.Command, durability *pb.Durability) {
	command.Flags().Var((*durabilityFlag)(durability), "durability", "with the `level` two_regions, answer only once a second region has the write too")
}

type durabilityFlag pb.Durability

func (d *durabilityFlag) Type() string   { return "durability" }
func (d *durabilityFlag) String() string { return pb.Durability(*d).String() }

func (d *durabilityFlag) Set(name string) error {
	value, found := pb.Durability_value[name]
	if *d = durabilityFlag(value); !found {
		return errors.New("unknown durability")
	}
	return nil
}

func (f *annotationFlags) buildOptions() ([]client.CallOption, error) {
	metadata := map[string]string{}
	for _, pair := range f.metadata {
		key, value, found := strings.Cut(pair, "=")
		if _, isRepeated := metadata[key]; !found || isRepeated {
			return nil, fmt.Errorf("--metadata is %q, expected key=value with a new key", pair)
		}
		metadata[key] = value
	}
	return []client.CallOption{client.WithReference(f.reference), client.WithMetadata(metadata), client.WithDurability(f.durability)}, nil
}

// paymentFlags are the flags of every write but an opening.
type paymentFlags struct {
	apiFlags
	annotationFlags
	id             string
	localOnly      bool
	matchAnyRegion bool
}

func (f *paymentFlags) registerPaymentFlags(command *cobra.Command) {
	f.registerFlags(command)
	f.registerAnnotationFlags(command)
	command.Flags().StringVar(&f.id, "id", "", "`ID` of the payment, <region>.<name>; repeating it never pays twice (default: a new ID)")
}

// registerRepeatableFlags is for the writes that a payment scheme may repeat to another region.
func (f *paymentFlags) registerRepeatableFlags(command *cobra.Command) {
	f.registerPaymentFlags(command)
	command.Flags().BoolVar(&f.matchAnyRegion, "match-any-region", false,
		"treat a write whose ID differs only in its region prefix as the same write, and find a hold or original payment under any prefix")
}

func (f *paymentFlags) registerDebitFlags(command *cobra.Command) {
	f.registerRepeatableFlags(command)
	command.Flags().BoolVar(&f.localOnly, "local-only", false, "refuse at once instead of waiting for another region's rights")
}

// sendFunction calls one write method of the SDK.
type sendFunction = func(*client.Client, []client.CallOption) (*pb.WriteResponse, error)

// newExternalPaymentRunner returns the RunE of a deposit or withdrawal, whose arguments are ACCOUNT and AMOUNT.
func (f *paymentFlags) newExternalPaymentRunner(
	send func(*client.Client, context.Context, string, int64, ...client.CallOption) (*pb.WriteResponse, error),
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		amount, err := money.ParseAmount("AMOUNT", arguments[1], 1)
		if err != nil {
			return err
		}
		return f.runPayment(command, arguments[0], func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
			return send(ledger, command.Context(), arguments[0], amount, options...)
		})
	}
}

// runFollowUp is runPayment for an adjustment, capture, void or refund, whose ID has the prefix of relatedID.
func (f *paymentFlags) runFollowUp(command *cobra.Command, relatedID string, send sendFunction) error {
	if _, name := ids.Split(relatedID); name == "" {
		return fmt.Errorf("ID %q: expected <region>.<name>", relatedID)
	}
	if !command.Flags().Changed("id") {
		f.id = client.MintFollowUpID(relatedID)
	}
	return f.runPayment(command, relatedID, send)
}

// runPayment sends a payment on accountID and reports its outcome.
func (f *paymentFlags) runPayment(command *cobra.Command, accountID string, send sendFunction) error {
	options, err := f.buildOptions()
	if err != nil {
		return err
	}
	return f.runWithClient(cmp.Or(f.id, accountID), func(ledger *client.Client) error {
		id := cmp.Or(f.id, ledger.MintID())
		options = append(options, client.WithID(id), client.WithConsistencyToken(f.consistencyToken))
		if f.localOnly {
			options = append(options, client.WithLocalOnly())
		}
		if f.matchAnyRegion {
			options = append(options, client.WithMatchAnyRegion())
		}
		response, err := send(ledger, options)
		return f.reportWrite(command, response, err, "run the same command with --id "+id+"; another ID would pay twice")
	})
}

// reportWrite prints the outcome of a write, and returns an error unless it is confirmed.
func (f *apiFlags) reportWrite(command *cobra.Command, response *pb.WriteResponse, err error, retryAdvice string) error {
	// Otherwise a closed pipe would end the process before it names the ID.
	signal.Ignore(syscall.SIGPIPE)
	table := outputTable{{"ID", "STATUS", "REASON", "CONSISTENCY TOKEN"}}
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		table.addRow(unknown.ID, "unknown", "", "")
		if client.GetErrorDetails(err).GetCause() == pb.ErrorCause_awaiting_replay {
			retryAdvice = "complete the replay first, and then " + retryAdvice +
				"\nIf this ID was first sent after the restore, the write was not executed, and may use another ID with --id"
		}
		return errors.Join(
			f.printOutput(command.OutOrStdout(), map[string]string{"id": unknown.ID, "status": "unknown"}, table),
			fmt.Errorf("outcome unknown: %w\nTo retry, %s", unknown.Cause, retryAdvice),
		)
	}
	if err != nil && !errors.Is(err, client.ErrRefused) {
		return err
	}
	table.addRow(response.GetId(), response.GetStatus(), formatReason(response.GetReason()), response.GetConsistencyToken())
	regions := outputTable{{"APPLIED IN", "PENDING IN"}}
	if progress := response.GetRegions(); progress != nil {
		regions.addRow(strings.Join(progress.GetApplied(), " "), strings.Join(progress.GetPending(), " "))
	}
	lifted := outputTable{{"LIFTED FREEZE"}}
	for _, freezeID := range response.GetLiftedFreezeIds() {
		lifted.addRow(freezeID)
	}
	replicated := outputTable{{"REPLICATED IN"}}
	if names := response.GetReplicatedRegions(); len(names) > 0 {
		replicated.addRow(strings.Join(names, " "))
	}
	if outputErr := f.printOutput(command.OutOrStdout(), apiJSON{response}, table, regions, lifted, replicated, buildLegTable(response.GetTransaction())); outputErr != nil {
		return errors.Join(fmt.Errorf("%s is %s, but printing that failed: %w\nTo print it, %s", response.GetId(), response.GetStatus(), outputErr, retryAdvice), err)
	}
	return err
}
