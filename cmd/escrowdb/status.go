package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

// nodeStatusResult is one element of the output of status --json.
type nodeStatusResult struct {
	Name      string   `json:"name"`
	Region    string   `json:"region"`
	Reachable bool     `json:"reachable"`
	Error     string   `json:"error,omitempty"`
	Status    *apiJSON `json:"status,omitempty"`

	status *pb.NodeStatus
}

func newStatusCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show every node's readiness, leaderships, links to other regions and alarms",
		Args:  requireArgumentCount(0),
		RunE: func(command *cobra.Command, _ []string) error {
			results, err := queryRegions(command.Context(), &flags, fetchNodeStatuses)
			if err != nil {
				return err
			}
			return reportNodeStatuses(command.OutOrStdout(), &flags, slices.Concat(results...))
		},
	}
	flags.registerConnectionFlags(command, client.DefaultAttemptTimeout, "`region` whose nodes to query (default: all)")
	return command
}

func fetchNodeStatuses(ctx context.Context, ledger *client.Client) (results []nodeStatusResult) {
	for _, report := range ledger.GetStatus(ctx) {
		result := nodeStatusResult{Name: report.Name, Region: ledger.GetRegion(), Reachable: report.Err == nil, status: report.Status}
		if result.Reachable {
			result.Status = &apiJSON{report.Status}
		} else {
			result.Error = report.Err.Error()
		}
		results = append(results, result)
	}
	return results
}

// isTakingOver reports whether the group of candidate still has a leader of an earlier term, as during a handover. A candidate that is
// cut off does not raise its term.
func isTakingOver(candidate *pb.ReplicaStatus, region string, results []nodeStatusResult) bool {
	return slices.ContainsFunc(results, func(result nodeStatusResult) bool {
		return result.Region == region && slices.ContainsFunc(result.status.GetReplicas(), func(replica *pb.ReplicaStatus) bool {
			return replica.GetGroup() == candidate.GetGroup() && replica.GetRole() == "leader" && replica.GetTerm() < candidate.GetTerm()
		})
	})
}

// reportNodeStatuses prints results, and returns an error if no node answered.
func reportNodeStatuses(output io.Writer, flags *apiFlags, results []nodeStatusResult) error {
	nodes := outputTable{{"NODE", "REGION", "STATE", "REPLICAS", "LEADS", "PEER REGIONS", "VERSION", "DISK"}}
	problems := outputTable{{"NODE", "PROBLEM"}}
	failure := errors.New("no node answered")
	for _, result := range results {
		if !result.Reachable {
			nodes.addRow(result.Name, result.Region, "unreachable", "", "", "", "", "")
			problems.addRow(result.Name, result.Error)
			continue
		}
		failure = nil
		state := "not ready"
		if result.status.GetReady() {
			state = "ready"
		}
		if result.status.GetSlow() {
			state += ", slow"
			problems.addRow(result.Name, fmt.Sprintf("the machine is slow: its timers or syncs are overdue %.0f%% of the time", 100*result.status.GetLateShare()))
		}
		if cause := result.status.GetWithdrawalCause(); cause != "" {
			state += ", withdrawn"
			problems.addRow(result.Name, "the gateway fails its health checks, so that clients prefer the others: "+cause)
		}
		if splitState := result.status.GetSplitState(); splitState != "" {
			state += ", split " + splitState
		}
		if regionState := result.status.GetRegionStates()[result.Region]; regionState != "" {
			state += ", region " + regionState
		}
		for region, text := range result.status.GetRegionStates() { // At most one is being added.
			if added := new(config.RegionState); region != result.Region && added.UnmarshalText([]byte(text)) == nil && added.IsBeforeOpening() {
				state += fmt.Sprintf(", %s is %s", region, text)
			}
		}
		if result.status.GetClosed() {
			state += ", closed"
			problems.addRow(result.Name, fmt.Sprintf("region %s is closed after a restore: run `escrowdb replay`, then `escrowdb open %[1]s`", result.Region))
		}
		var ledGroups []string
		for _, replica := range result.status.GetReplicas() {
			switch role := replica.GetRole(); {
			case role == "leader":
				ledGroups = append(ledGroups, replica.GetGroup())
			case role == "follower", role == "candidate" && isTakingOver(replica, result.Region, results):
			case role == "learner" && result.status.GetSplitState() != "" && replica.GetLeader() == "": // A child has no leader until the split.
			default:
				problems.addRow(result.Name, fmt.Sprintf("replica of %s has the role %s", replica.GetGroup(), replica.GetRole()))
			}
		}
		var replicas any = len(result.status.GetReplicas())
		if result.status.GetGateway() {
			replicas = "gateway"
		}
		nodes.addRow(result.Name, result.Region, state, replicas, strings.Join(ledGroups, ","),
			formatPeerRegions(result.status.GetPeers()), formatNodeVersion(result.status.GetVersion()),
			formatDiskUsage(result.status.GetCounters()))
		for _, alarm := range result.status.GetAlarms() {
			problems.addRow(result.Name, alarm)
		}
	}
	return errors.Join(failure, flags.printOutput(output, map[string]any{"nodes": results}, nodes, problems))
}

func formatNodeVersion(node *pb.NodeVersion) string {
	if node == nil {
		return "first release"
	}
	text := fmt.Sprintf("%s, cluster version %d", node.GetRelease(), node.GetClusterVersion())
	if node.GetMaxVersion() > node.GetClusterVersion() {
		text += fmt.Sprintf(", supports %d", node.GetMaxVersion())
	}
	return text
}

func formatPeerRegions(peers []*pb.PeerRegionStatus) string {
	parts := make([]string, len(peers))
	for index, peer := range peers {
		parts[index] = fmt.Sprintf("%s=%.1fs", peer.GetRegion(), peer.GetLagSeconds())
		if peer.GetLink() != "direct" {
			parts[index] += "(" + peer.GetLink() + ")"
		}
		if left := peer.GetBalanceSecondsLeft(); left > 0 {
			parts[index] += fmt.Sprintf("(balances: %.1fs left)", left)
		}
		if peer.GetHistoryBacklogBytes() > 0 {
			parts[index] += fmt.Sprintf("(history: %.0fs behind, %.0fs left)", peer.GetHistoryLagSeconds(), peer.GetHistorySecondsLeft())
		}
	}
	return strings.Join(parts, " ")
}
