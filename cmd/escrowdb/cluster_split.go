package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/operator/admin"
)

func newSplitShardsCommand() *cobra.Command {
	var targetCount int
	var aborts, skipsCommit bool
	command := newAdminCommand(&cobra.Command{
		Use: "split-shards", Short: "Double the shards of every region, or resume or abort doing so", Args: cobra.NoArgs,
		Long: "Copies each shard to three other nodes, and then gives them half of its accounts. Payments continue, apart from one pause of under " +
			"a second in each region. First add the nodes with `escrowdb cluster add --no-rebalance`. A committed split cannot be undone.",
	}, func(ctx context.Context, s *adminSession, _ []string) (err error) {
		if s.region != "" {
			return fmt.Errorf("--region is %q, expected none: all regions have the same shards", s.region)
		}
		if aborts {
			return abortSplit(ctx, s)
		}
		if targetCount == 0 {
			if targetCount, err = admin.SelectSplitTarget(s.Cluster); err != nil {
				return err
			}
		}
		if err := s.SplitShards(ctx, targetCount, skipsCommit); err != nil {
			return err
		}
		if s.Cluster.ShardCount < targetCount {
			s.logger.Printf("The split into %d shards is prepared. Repeat the command without --prepare-only to commit it, or with --abort.", targetCount)
		} else {
			s.logger.Printf("Every region has %d shards. Start a new backup directory: the earlier ones can be restored, but not extended.", targetCount)
		}
		return nil
	})
	command.Flags().IntVar(&targetCount, "shards", 0, "the `count` after the split, twice the present one; needed if few nodes are without replicas")
	command.Flags().BoolVar(&skipsCommit, "prepare-only", false, "stop before the commit, once the new replicas have caught up")
	command.Flags().BoolVar(&aborts, "abort", false, "delete the new replicas of a split that is not committed")
	command.MarkFlagsMutuallyExclusive("abort", "prepare-only")
	command.MarkFlagsMutuallyExclusive("abort", "shards")
	cobra.CheckErr(command.Flags().MarkHidden("region"))
	return command
}

func abortSplit(ctx context.Context, s *adminSession) error {
	isAborted, err := s.AbortSplit(ctx)
	if err == nil && isAborted {
		s.logger.Printf("The split is aborted. Every region has %d shards.", s.Cluster.ShardCount)
	} else if err == nil {
		s.logger.Printf("No split is pending. Every region has %d shards.", s.Cluster.ShardCount)
	}
	return err
}
