package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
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
	var cutOff time.Time
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check that each region's balances sum to its net inflow, and compare the regions",
		Args:  requireArgumentCount(0),
		RunE: func(command *cobra.Command, _ []string) error {
			results, err := queryRegions(command.Context(), &flags, func(ctx context.Context, ledger *client.Client) regionAuditResult {
				result := regionAuditResult{region: ledger.GetRegion()}
				if command.Flags().Changed("at") {
					result.audit, result.err = ledger.GetAuditAt(ctx, cutOff)
				} else {
					result.audit, result.err = ledger.GetAudit(ctx)
				}
				return result
			})
			if err != nil {
				return err
			}
			return reportAudits(command.OutOrStdout(), &flags, results)
		},
	}
	flags.registerConnectionFlags(command, defaultAuditTimeout, "`region` to audit (default: all)")
	flags.registerTokenFlag(command)
	command.Flags().TimeVar(&cutOff, "at", time.Time{}, timeFormats, "cut-off: an RFC 3339 `time`, or a date, which means its start in UTC (default: now)")
	return command
}

// reportAudits prints results, and returns an error if a region did not answer or does not balance, or if final audits differ.
func reportAudits(output io.Writer, flags *apiFlags, results []regionAuditResult) error {
	document := auditDocument{Regions: map[string]apiJSON{}, Errors: map[string]string{}}
	regions := outputTable{{"REGION", "ACCOUNTS", "PAYMENTS", "DIGEST"}}
	totals := outputTable{{"REGION", "CURRENCY", "BALANCE SUM", "NET INFLOW"}}
	digests, finalDigests := map[string]bool{}, map[string]bool{}
	var provisionalRegions []string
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
		if result.audit.GetFinal() {
			finalDigests[result.audit.GetDigest()] = true
		} else if result.audit.GetTime() != nil {
			provisionalRegions = append(provisionalRegions, result.region)
		}
		regions.addRow(result.region, result.audit.GetAccountCount(), result.audit.GetPaymentCount(), result.audit.GetDigest())
		for _, total := range result.audit.GetTotals() {
			totals.addRow(result.region, total.GetCurrency(), total.GetBalanceSum(), total.GetNetInflow())
			if total.GetBalanceSum() != total.GetNetInflow() {
				failures = append(failures, fmt.Errorf("region %s, currency %s: balance_sum %s differs from net_inflow %s",
					result.region, total.GetCurrency(), total.GetBalanceSum(), total.GetNetInflow()))
			}
		}
	}
	if len(finalDigests) > 1 {
		failures = append(failures, errors.New("the regions' final audits of one cut-off have different digests"))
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
	case len(finalDigests) <= 1:
		summary.addRow("Digests differ, as expected while payments are in flight or a region is cut off.")
	}
	if len(provisionalRegions) > 0 {
		summary.addRow(fmt.Sprintf("Not final in %s: changes up to the cut-off may still arrive.", strings.Join(provisionalRegions, ", ")))
	} else if len(finalDigests) > 0 {
		summary.addRow("Final: no region can add a change up to the cut-off.")
	}
	return errors.Join(append(failures, flags.printOutput(output, document, regions, totals, summary))...)
}
