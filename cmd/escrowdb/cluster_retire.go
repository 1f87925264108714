package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

func newRetireRegionCommand() *cobra.Command {
	var successorName string
	var aborts, skipsCommit bool
	command := newAdminCommand(&cobra.Command{
		Use: "retire-region REGION", Short: "Move a region's rights and IDs to another, or resume or abort doing so", Args: cobra.ExactArgs(1),
		Long: "Moves every right of REGION away, and waits until its holds have ended. The successor then becomes the home of its accounts, and decides its IDs, " +
			"which pause for a few seconds. Afterwards its machines can be switched off. First move its clients to other regions. " +
			"A committed retirement cannot be undone.",
		Example: "  escrowdb cluster retire-region ap --successor eu",
	}, func(ctx context.Context, s *adminSession, arguments []string) error {
		if s.region != "" {
			return fmt.Errorf("--region is %q, expected none: REGION names the region", s.region)
		}
		region, found := s.Cluster.FindRegion(arguments[0])
		if !found {
			return fmt.Errorf("REGION is %q, expected a region of the cluster, such as %q", arguments[0], s.Cluster.Regions[0].Name)
		}
		if aborts {
			return abortRetirement(ctx, s, region)
		}
		successor, err := s.FindRegion(successorName)
		if err != nil {
			return fmt.Errorf("--successor: %w", err)
		}
		if err := s.RetireRegion(ctx, region, successor, skipsCommit); err != nil {
			return err
		}
		if s.Cluster.Regions[region].Lifecycle.State == config.RegionDraining {
			s.logger.Printf("Region %s is drained. Repeat the command without --prepare-only to commit its retirement, or with --abort.", arguments[0])
			return nil
		}
		if err := s.removeRetiredEndpoints(ctx); err != nil {
			return err
		}
		s.logger.Printf("Region %s is retired, and its machines can be switched off. Take a backup now: an earlier one can be restored only together with %[1]s.", arguments[0])
		return nil
	})
	command.Flags().StringVar(&successorName, "successor", "", "the `region` that becomes the home of its accounts, and decides its IDs")
	command.Flags().BoolVar(&skipsCommit, "prepare-only", false, "stop before the commit, once the region is drained")
	command.Flags().BoolVar(&aborts, "abort", false, "open a draining region again")
	command.MarkFlagsOneRequired("successor", "abort")
	command.MarkFlagsMutuallyExclusive("abort", "prepare-only")
	cobra.CheckErr(command.Flags().MarkHidden("region"))
	return command
}

func abortRetirement(ctx context.Context, s *adminSession, region int) error {
	isAborted, err := s.AbortRetirement(ctx, region)
	if name := s.Cluster.Regions[region].Name; err == nil && isAborted {
		s.logger.Printf("The retirement is aborted. Region %s is open, and its rights return as its payments need them.", name)
	} else if err == nil {
		s.logger.Printf("No retirement of region %s is pending.", name)
	}
	return err
}

// removeRetiredEndpoints replaces the retired regions in the endpoints files by their successors. A dev cluster also stops their nodes.
func (s *adminSession) removeRetiredEndpoints(ctx context.Context) error {
	if s.dataDirectory != "" {
		return devcluster.SendFault(ctx, s.dataDirectory, devcluster.ActionReload)
	}
	s.editEndpointsFiles("regions", func(endpoints *client.Endpoints) bool {
		previous, previousRegions := endpoints.Successors, endpoints.ListRegions()
		endpoints.Successors = s.Cluster.GetSuccessorNames()
		for name, successorName := range endpoints.Successors {
			if _, isListed := endpoints.Regions[name]; isListed {
				successor, _ := s.Cluster.FindRegion(successorName)
				addMissingRegion(endpoints, &s.Cluster.Regions[successor])
				delete(endpoints.Regions, name)
			}
		}
		return !maps.Equal(previous, endpoints.Successors) || !slices.Equal(previousRegions, endpoints.ListRegions())
	})
	return nil
}
