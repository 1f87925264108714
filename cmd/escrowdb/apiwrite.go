package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	escrowdbv1 "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// paymentFlags are the flags of deposit, withdraw and transfer.
type paymentFlags struct {
	apiFlags
	id        string
	localOnly bool
}

func (f *paymentFlags) registerPaymentFlags(command *cobra.Command) {
	f.registerFlags(command)
	command.Flags().StringVar(&f.id, "id", "", "`ID` of the payment, <region>.<name>; repeating it never pays twice (default: a new ID)")
}

func (f *paymentFlags) registerDebitFlags(command *cobra.Command) {
	f.registerPaymentFlags(command)
	command.Flags().BoolVar(&f.localOnly, "local-only", false, "refuse at once instead of waiting for another region's rights")
}

// runPayment sends a payment on accountID and reports its outcome.
func (f *paymentFlags) runPayment(
	command *cobra.Command, accountID string,
	send func(*client.Client, []client.CallOption) (*escrowdbv1.WriteResponse, error),
) error {
	if command.Flags().Changed("id") && f.id == "" {
		// An unset shell variable must not turn a retry into a second payment.
		return errors.New(`--id is "", expected <region>.<name>; omit the flag for a new ID`)
	}
	return f.runWithClient(cmp.Or(f.id, accountID), func(ledger *client.Client) error {
		id := cmp.Or(f.id, ledger.MintID())
		options := []client.CallOption{client.WithID(id)}
		if f.localOnly {
			options = append(options, client.WithLocalOnly())
		}
		response, err := send(ledger, options)
		return f.reportWrite(command, response, err, "run the same command with --id "+id+"; another ID would pay twice")
	})
}

// reportWrite prints the outcome of a write, and returns an error unless it is confirmed.
func (f *apiFlags) reportWrite(command *cobra.Command, response *escrowdbv1.WriteResponse, err error, retryAdvice string) error {
	table := outputTable{{"ID", "STATUS", "REASON", "CONSISTENCY TOKEN"}}
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		table.addRow(unknown.ID, "unknown", "", "")
		return errors.Join(
			f.printOutput(command.OutOrStdout(), map[string]string{"id": unknown.ID, "status": "unknown"}, table),
			fmt.Errorf("outcome unknown: %w\nTo retry, %s", unknown.Cause, retryAdvice),
		)
	}
	if err != nil {
		return err
	}
	table.addRow(response.GetId(), response.GetStatus(), formatReason(response.GetReason()), response.GetConsistencyToken())
	if err := f.printOutput(command.OutOrStdout(), apiJSON{response}, table); err != nil {
		return err
	}
	if response.GetStatus() != client.Confirmed {
		return fmt.Errorf("%s was %s: %s", response.GetId(), response.GetStatus(), response.GetReason())
	}
	return nil
}

// parseMinorUnits parses the decimal digits of an amount that is at least minimum.
func parseMinorUnits(field, text string, minimum int64) (int64, error) {
	if strings.ContainsAny(text, ".,") {
		return 0, fmt.Errorf("%s is %q, expected a whole number of minor units without separators, such as 1250 for USD 12.50", field, text)
	}
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil || int64(amount) < minimum {
		return 0, fmt.Errorf("%s is %q, expected a whole number of minor units from %d to %d", field, text, minimum, int64(math.MaxInt64))
	}
	return int64(amount), nil
}
