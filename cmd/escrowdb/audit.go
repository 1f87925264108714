package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

const defaultAuditTimeout = 30 * time.Second

type regionAuditResult struct {
	region string
	audit  *pb.Audit
	err    error
}

// auditDocument is the output of audit --json.
type auditDocument struct {
	Regions map[string]apiJSON `json:"regions"`
	Errors  map[string]string  `json:"errors"`
	// Balanced and DigestsAgree are false unless every queried region answered.
	Balanced     bool `json:"balanced"`
	DigestsAgree bool `json:"digests_agree"`
}

func newAuditCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check that each region's balances sum to its net inflow, and compare the regions",
		Args:  requireArgumentCount(0),
		RunE: func(command *cobra.Command, _ []string) error {
			results, err := queryRegions(command.Context(), &flags, func(ctx context.Context, ledger *client.Client) regionAuditResult {
				audit, err := ledger.GetAudit(ctx)
				return regionAuditResult{region: ledger.GetRegion(), audit: audit, err: err}
			})
			if err != nil {
				return err
			}
			return reportAudits(command.OutOrStdout(), &flags, results)
		},
	}
	flags.registerConnectionFlags(command, defaultAuditTimeout, "`region` to audit (default: all)")
	flags.registerTokenFlag(command)
	return command
}

// reportAudits prints results, and returns an error if a region did not answer or does not balance.
func reportAudits(output io.Writer, flags *apiFlags, results []regionAuditResult) error {
	document := auditDocument{Regions: map[string]apiJSON{}, Errors: map[string]string{}}
	regions := outputTable{{"REGION", "ACCOUNTS", "PAYMENTS", "DIGEST"}}
	totals := outputTable{{"REGION", "CURRENCY", "BALANCE SUM", "NET INFLOW"}}
	digests := map[string]bool{}
	var failures []error
	for _, result := range results {
		if result.err != nil {
			document.Errors[result.region] = result.err.Error()
			regions.addRow(result.region, "", "", "no answer")
			failures = append(failures, fmt.Errorf("region %s: %w", result.region, result.err))
			continue
		}
		document.Regions[result.region] = apiJSON{result.audit}
		digests[result.audit.GetDigest()] = true
		regions.addRow(result.region, result.audit.GetAccountCount(), result.audit.GetPaymentCount(), result.audit.GetDigest())
		for _, total := range result.audit.GetTotals() {
			totals.addRow(result.region, total.GetCurrency(), total.GetBalanceSum(), total.GetNetInflow())
			if total.GetBalanceSum() != total.GetNetInflow() {
				failures = append(failures, fmt.Errorf("region %s, currency %s: balance_sum %s differs from net_inflow %s",
					result.region, total.GetCurrency(), total.GetBalanceSum(), total.GetNetInflow()))
			}
		}
	}
	document.Balanced = len(failures) == 0
	document.DigestsAgree = len(digests) == 1 && len(document.Errors) == 0

	var summary outputTable
	if document.Balanced {
		summary.addRow("Balances equal net inflow.")
	} else {
		summary.addRow("The audit failed.")
	}
	switch {
	case len(document.Regions) < 2:
		summary.addRow("Digests were not compared: that needs two regions.")
	case len(digests) == 1:
		summary.addRow(fmt.Sprintf("Digests agree in %d of %d regions.", len(document.Regions), len(results)))
	default:
		summary.addRow("Digests differ, as expected while payments are in flight or a region is cut off.")
	}
	return errors.Join(append(failures, flags.printOutput(output, document, regions, totals, summary))...)
}
