package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/money"
)

// The prefixes of a leg's AMOUNT.
const upToPrefix, remainderPrefix = "up-to:", "remainder-of:"

// parseLegs parses triples of PAYER, PAYEE and AMOUNT.
func parseLegs(arguments []string) (legs []*pb.Leg, err error) {
	for triple := range slices.Chunk(arguments, 3) {
		leg, name := &pb.Leg{From: triple[0], To: triple[1]}, fmt.Sprintf("AMOUNT of leg %d", len(legs))
		var text string
		text, leg.UpTo = strings.CutPrefix(triple[2], upToPrefix)
		if indexText, isRemainder := strings.CutPrefix(text, remainderPrefix); isRemainder {
			index, err := strconv.ParseUint(indexText, 10, 32)
			if err != nil {
				return nil, fmt.Errorf("%s is %q, expected the index of an earlier leg after %s", name, triple[2], remainderPrefix)
			}
			leg.RemainderOf = new(uint32(index))
		} else if leg.Amount, err = money.ParseAmount(name, text, 1); err != nil {
			return nil, err
		}
		legs = append(legs, leg)
	}
	return legs, nil
}

// formatRequestedAmount is the inverse of parseLegs for one AMOUNT.
func formatRequestedAmount(leg *pb.LegOutcome) string {
	text := strconv.FormatInt(leg.GetRequestedAmount(), 10)
	if leg.RemainderOf != nil {
		text = fmt.Sprint(remainderPrefix, leg.GetRemainderOf())
	}
	if leg.GetUpTo() {
		return upToPrefix + text
	}
	return text
}

// buildLegTable has no rows if transaction is nil.
func buildLegTable(transaction *pb.Transaction) outputTable {
	table := outputTable{{"LEG", "FROM", "TO", "REQUESTED", "MOVED", "CURRENCY", "NOTE"}}
	for index, leg := range transaction.GetLegs() {
		var note string
		if transaction.RefusedLeg != nil && int(transaction.GetRefusedLeg()) == index {
			note = "refused"
		} else if transaction.GetRightsUnreachable() && leg.GetUpTo() {
			note = "rights unreachable"
		}
		table.addRow(index, leg.GetFrom(), leg.GetTo(), formatRequestedAmount(leg), leg.GetAmount(), leg.GetCurrency(), note)
	}
	return table
}

func newTransactionCommand() *cobra.Command {
	var flags paymentFlags
	command := &cobra.Command{
		Use:   "transaction PAYER PAYEE AMOUNT [PAYER PAYEE AMOUNT]...",
		Short: "Move minor units in several legs, of which all take effect or none",
		Long: "Move minor units in up to 32 legs from up to 8 payers, of which all take effect or none.\n\n" +
			"An AMOUNT of remainder-of:INDEX moves what the leg with that index, from 0, did not.\n" +
			"With up-to: before its AMOUNT, a leg moves less if its payer has less.",
		Example: "  escrowdb transaction us.alice us.desk-usd 10000 us.desk-eur us.alice-eur 9150\n" +
			"  escrowdb transaction us.alice eu.bob up-to:5000 us.alice-credit eu.bob remainder-of:0",
		Args: requireArguments(func(count int) bool { return count >= 3 && count%3 == 0 }),
		RunE: func(command *cobra.Command, arguments []string) error {
			legs, err := parseLegs(arguments)
			if err != nil {
				return err
			}
			return flags.runPayment(command, arguments[0], func(ledger *client.Client, options []client.CallOption) (*pb.WriteResponse, error) {
				return ledger.CreateTransaction(command.Context(), legs, options...)
			})
		},
	}
	flags.registerDebitFlags(command)
	return command
}
