package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/operator/replay"
)

const (
	replayBatchTimeout     = 2 * time.Minute
	replayProgressInterval = 3 * time.Second
)

func newReplayCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:   "replay FILE...",
		Short: "Bring back the writes that a restore lost, from the clients' record of requests and answers",
		Long: `Each line of a FILE has a write and the body of its answer, or null if none came:

  {"request": {"deposit": {"account_id": "us.alice", "id": "us.d1", "amount": "500"}},
   "answer": {"id": "us.d1", "status": "confirmed", "timestamp": "1767225600000000000"}}

A write that survived is skipped, one from a summarized period is recorded without effect, and a lost one gets the effect that
it was confirmed with. Pass the files of all clients together. The command needs an admin token, and can be run again. It
exits with 1 if a write, an unpaid advance or an inferred or unproven forwarding transfer needs attention.
Afterwards, run "escrowdb open".

It replays all closed regions together. In a region that "open --accept-unreplayed" has restricted, it only records the
summarized writes, and gives their holds back their state.`,
		Args: requireArguments(func(count int) bool { return count > 0 }),
		RunE: func(command *cobra.Command, paths []string) error {
			report, err := replayFiles(command.Context(), &flags, paths, log.New(command.ErrOrStderr(), "", 0))
			if report == nil {
				return err
			}
			reportError := printReplayReport(command.OutOrStdout(), &flags, report)
			return errors.Join(err, reportError)
		},
	}
	flags.registerConnectionFlags(command, replayBatchTimeout, "the only restricted `region` to complete (default: all closed regions, or else all restricted ones)")
	return command
}

func replayFiles(ctx context.Context, flags *apiFlags, paths []string, logger *log.Logger) (*replay.Report, error) {
	endpoints, err := flags.loadEndpoints()
	if err != nil {
		return nil, err
	}
	operator, err := admin.Connect(ctx, endpoints, logger)
	if err != nil {
		return nil, err
	}
	regions, err := operator.SelectReplayRegions(ctx, flags.region)
	if err != nil {
		return nil, err
	}
	if err := version.Require(operator.Cluster.GetClusterVersion(), version.V7, "this release's replay"); err != nil {
		return nil, fmt.Errorf("%w. If a node that is down prevents that, replay and open with the release that has restored the region", err)
	}
	startContext, cancel := context.WithTimeout(ctx, flags.timeout)
	defer cancel()
	for _, index := range regions {
		// A region that was lost after the commit of its addition takes no request until the last step of that.
		if region := operator.Cluster.Regions[index]; region.Lifecycle.State == config.RegionMember {
			if err := operator.FinishAddition(startContext, region.Name, false); err != nil {
				return nil, fmt.Errorf("finish the addition of region %s: %w; nothing was replayed", region.Name, err)
			}
		}
	}
	if err := operator.StartReplay(startContext, regions); err != nil {
		return nil, fmt.Errorf("withdraw the mark of the previous replay: %w; nothing was replayed", err)
	}
	writes, err := readRecords(operator.Cluster, paths)
	if err != nil {
		return nil, fmt.Errorf("nothing was replayed:\n%w", err)
	}
	clients := map[int]*client.Client{}
	for _, region := range regions {
		// The file lacks an added region until its opening, and a restored one that had been retired.
		addMissingRegion(endpoints, &operator.Cluster.Regions[region])
		delete(endpoints.Successors, operator.Cluster.Regions[region].Name)
		if clients[region], err = flags.openClient(endpoints, operator.Cluster.Regions[region].Name); err != nil {
			return nil, err
		}
		defer clients[region].Close()
	}
	sentCount, logTime := 0, time.Now()
	report, err := replay.Run(ctx, operator.Cluster, regions, writes,
		func(ctx context.Context, region int, batch []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
			if time.Since(logTime) >= replayProgressInterval {
				logTime = time.Now()
				logger.Printf("Sent %d replays for %d lines", sentCount, len(writes))
			}
			sentCount += len(batch)
			return clients[region].ReplayWrites(ctx, batch)
		})
	if err == nil && report.HasAllAnsweredWrites() {
		ctx, cancel := context.WithTimeout(ctx, flags.timeout)
		defer cancel()
		if err = operator.AdvanceRestores(ctx, config.RestoreReplayed, regions); err != nil {
			err = fmt.Errorf("mark the regions as replayed: %w; it is safe to run the command again", err)
		}
	}
	return report, err
}

func readRecords(cluster *config.Cluster, paths []string) (writes []*replay.Write, err error) {
	for _, path := range paths {
		file, openError := os.Open(path)
		if openError != nil {
			return nil, openError
		}
		parsed, parseError := replay.Parse(cluster, path, file)
		writes, err = append(writes, parsed...), errors.Join(err, parseError, file.Close())
	}
	return writes, err
}

func printReplayReport(output io.Writer, flags *apiFlags, report *replay.Report) error {
	counts, problems := outputTable{{"OUTCOME", "WRITES"}}, outputTable{{"LINE", "ACCOUNT", "ID", "OUTCOME", "CAUSE"}}
	for _, outcome := range slices.Sorted(maps.Keys(report.Counts)) {
		counts.addRow(outcome, report.Counts[outcome])
	}
	for _, problem := range report.Problems {
		line := "-"
		if problem.Line > 0 {
			line = fmt.Sprintf("%s:%d", problem.File, problem.Line)
		}
		problems.addRow(line, problem.Account, problem.ID, problem.Outcome, problem.Message)
	}
	forwardings := outputTable{{"REGION", "FORWARDED FROM", "TO", "AMOUNT", "FOR THE DEBITS OF"}}
	for _, forwarding := range report.InferredForwardings {
		forwardings.addRow(forwarding.Region, forwarding.Account, forwarding.Successor, forwarding.Amount, forwarding.DeficitAccount)
	}
	unproven := outputTable{{"REGION", "FORWARDED FROM", "TO", "AMOUNT", "BEFORE THE FREEZE"}}
	for _, forwarding := range report.UnprovenForwardings {
		unproven.addRow(forwarding.Region, forwarding.Account, forwarding.Successor, forwarding.Amount, forwarding.FreezeID)
	}
	err := flags.printOutput(output, report, counts, problems, forwardings, unproven)
	if err == nil && len(report.Problems) > 0 {
		err = fmt.Errorf("the replay is complete, except for the %d listed writes", len(report.Problems)-report.Counts[replay.UnpaidAdvance])
		if count := report.Counts[replay.UnpaidAdvance]; count > 0 {
			err = fmt.Errorf("%w and %d unpaid advances", err, count)
		}
	}
	if count := len(report.InferredForwardings); count > 0 {
		err = errors.Join(err, fmt.Errorf("the replay has made the %d listed forwarding transfers past a freeze or closure, since confirmed debits lacked that money, "+
			"which does not prevent the opening; if the record lacks a credit that had funded those debits, add its line and replay again, which reverses them", count))
	}
	if count := len(report.UnprovenForwardings); count > 0 {
		err = errors.Join(err, fmt.Errorf("the replay has made the %d listed forwarding transfers from frozen accounts, since their credits precede the freeze, "+
			"which does not prevent the opening; the freeze may have kept that money in the lost region, so check each, and transfer it back after the opening if it had", count))
	}
	return err
}
