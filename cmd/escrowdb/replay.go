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
exits with 1 if a write or an unpaid advance needs attention. Afterwards, run "escrowdb open".`,
		Args: requireArguments(func(count int) bool { return count > 0 }),
		RunE: func(command *cobra.Command, paths []string) error {
			report, err := replayFiles(command.Context(), &flags, paths, log.New(command.ErrOrStderr(), "", 0))
			if err != nil {
				return err
			}
			return printReplayReport(command.OutOrStdout(), &flags, report)
		},
	}
	flags.registerConnectionFlags(command, replayBatchTimeout, "`region` whose writes to replay (default: the restored regions that are closed, or else all restored ones)")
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
	regions, err := selectReplayRegions(operator, flags.region)
	if err != nil {
		return nil, err
	}
	if err := version.Require(operator.Cluster.GetClusterVersion(), version.V5, "this release's replay"); err != nil {
		return nil, fmt.Errorf("%w. If a node that is down prevents that, replay with the release that has restored the region", err)
	}
	for index, region := range operator.Cluster.Regions {
		if flags.region == "" && region.Restore.IsFenced() {
			logger.Printf("Skipping region %s, which is fenced: restore it, and replay again", region.Name)
		} else if flags.region == "" && region.Restore.Count > 0 && !slices.Contains(regions, index) {
			logger.Printf("Skipping region %s, which is open: to replay its writes, pass --region %[1]s", region.Name)
		}
	}
	writes, err := readRecords(operator.Cluster, paths)
	if err != nil {
		return nil, fmt.Errorf("nothing was replayed:\n%w", err)
	}
	clients := map[int]*client.Client{}
	for _, region := range regions {
		if clients[region], err = flags.openClient(endpoints, operator.Cluster.Regions[region].Name); err != nil {
			return nil, err
		}
		defer clients[region].Close()
	}
	sentCount, logTime := 0, time.Now()
	return replay.Run(ctx, operator.Cluster, regions, writes,
		func(ctx context.Context, region int, batch []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
			if time.Since(logTime) >= replayProgressInterval {
				logTime = time.Now()
				logger.Printf("Sent %d replays for %d lines", sentCount, len(writes))
			}
			sentCount += len(batch)
			return clients[region].ReplayWrites(ctx, batch)
		})
}

// selectReplayRegions returns the restored regions, or only the named one. If any is closed, it omits the open ones, which may be down.
func selectReplayRegions(operator *admin.Operator, name string) (regions []int, err error) {
	for index, region := range operator.Cluster.Regions {
		if name == region.Name && region.Restore.IsFenced() {
			return nil, fmt.Errorf("region %s is fenced, so restore it before its replay", name)
		}
		if region.Restore.Count > 0 && !region.Restore.IsFenced() && (name == "" || name == region.Name) {
			regions = append(regions, index)
		}
	}
	// While a region is closed, only --region can select an open one.
	hasClosedRegion := false
	for index, region := range operator.Cluster.Regions {
		hasClosedRegion = hasClosedRegion || operator.Cluster.IsClosed(index) && !region.Restore.IsFenced()
	}
	if slices.ContainsFunc(regions, operator.Cluster.IsClosed) {
		regions = slices.DeleteFunc(regions, func(region int) bool { return !operator.Cluster.IsClosed(region) })
	}
	for index, other := range operator.Cluster.Regions {
		// Only one run orders the writes of several regions.
		if len(regions) == 1 && index != regions[0] && operator.Cluster.IsClosed(regions[0]) && operator.Cluster.IsClosed(index) && !other.Restore.IsFenced() {
			return nil, fmt.Errorf("region %s is closed too, and a replay of only %s could take the money of its earlier writes; omit --region", other.Name, name)
		}
		if len(regions) == 1 && index != regions[0] && !hasClosedRegion && areOpenAfterOverlappingLosses(operator.Cluster, regions[0], index) {
			return nil, fmt.Errorf("region %s was lost at the same time, and a replay of only %s could take the money of its earlier writes; "+
				"omit --region. If %[1]s is down and has been replayed, also omit the lines of its IDs", other.Name, name)
		}
	}
	switch {
	case len(regions) > 0:
		return regions, nil
	case name == "":
		return nil, errors.New("no region has been restored, so there is nothing to replay")
	}
	if _, err := operator.FindRegion(name); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("region %s has not been restored, so there is nothing to replay", name)
}

// areOpenAfterOverlappingLosses reports whether the regions first and second are open, and their last lost periods overlap.
func areOpenAfterOverlappingLosses(cluster *config.Cluster, first, second int) bool {
	var periods []config.LostPeriod
	for _, region := range []int{first, second} {
		restore := &cluster.Regions[region].Restore
		if cluster.IsClosed(region) || restore.IsFenced() || len(restore.LostPeriods) == 0 {
			return false
		}
		periods = append(periods, restore.LostPeriods[len(restore.LostPeriods)-1])
	}
	return periods[0].After < periods[1].Until && periods[1].After < periods[0].Until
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
	err := flags.printOutput(output, report, counts, problems)
	if err == nil && len(report.Problems) > 0 {
		err = fmt.Errorf("the replay is complete, except for the %d listed writes", len(report.Problems)-report.Counts[replay.UnpaidAdvance])
		if count := report.Counts[replay.UnpaidAdvance]; count > 0 {
			err = fmt.Errorf("%w and %d unpaid advances", err, count)
		}
	}
	return err
}
