package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

func newClusterHistoryCommand() *cobra.Command {
	var flags apiFlags
	command := &cobra.Command{
		Use:   "history",
		Short: "List the changes of the configuration and the tokens that made them; a read token suffices",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			endpoints, err := flags.loadEndpoints()
			if err != nil {
				return err
			}
			ledger, err := flags.openClient(endpoints, cmp.Or(flags.region, endpoints.ListRegions()[0]))
			if err != nil {
				return err
			}
			defer ledger.Close()
			changes, err := ledger.ListConfigurationChanges(command.Context())
			if err != nil {
				return err
			}
			if len(changes) == config.MaxHistoryLength {
				changes = addOlderChanges(command, endpoints, flags.timeout, changes)
			}
			table := outputTable{{"TIME", "VERSION", "TOKEN", "CHANGE"}}
			for _, change := range changes {
				table.addRow(formatTimestamp(change.GetTime()), change.GetVersion(), change.GetTokenName(), change.GetDescription())
			}
			return flags.printOutput(command.OutOrStdout(), apiJSON{&pb.ListConfigurationChangesResponse{Changes: changes}}, table)
		},
	}
	flags.registerConnectionFlags(command, client.DefaultTimeout, "`region` to ask (default: the first)")
	return command
}

// addOlderChanges returns newest with the earlier changes of all nodes, oldest first. A change that was pushed out at once may be known only
// to the node that accepted it, so each node without an answer causes a warning.
func addOlderChanges(command *cobra.Command, endpoints *client.Endpoints, timeout time.Duration, newest []*pb.ConfigurationChange) []*pb.ConfigurationChange {
	const concurrentNodeCount = 32
	compareChanges := func(a, b *pb.ConfigurationChange) int {
		return cmp.Or(a.GetTime().AsTime().Compare(b.GetTime().AsTime()), cmp.Compare(a.GetVersion(), b.GetVersion()),
			cmp.Compare(a.GetDescription(), b.GetDescription()))
	}
	var mutex sync.Mutex
	earliest := map[string]*pb.ConfigurationChange{}
	addChanges := func(changes []*pb.ConfigurationChange) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, change := range changes {
			key := fmt.Sprint(change.GetId())
			if change.GetId() == 0 { // A node of an earlier release sends none.
				key = fmt.Sprint(change.GetVersion(), " ", change.GetDescription())
			}
			if known := earliest[key]; known == nil || compareChanges(change, known) < 0 {
				earliest[key] = change
			}
		}
	}
	addChanges(newest)
	readPages := func(ctx context.Context, node pb.LedgerClient) error {
		for request := new(pb.ListConfigurationChangesRequest); ; {
			pageCtx, cancel := context.WithTimeout(ctx, timeout)
			page, err := node.ListConfigurationChanges(pageCtx, request)
			cancel()
			addChanges(page.GetChanges())
			if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
				return err
			}
		}
	}
	var readers errgroup.Group
	readers.SetLimit(concurrentNodeCount)
	for _, region := range endpoints.Regions {
		for _, node := range region.Nodes {
			readers.Go(func() error {
				if err := client.CallNode(command.Context(), endpoints, node.GRPC, readPages); err != nil {
					mutex.Lock()
					defer mutex.Unlock()
					fmt.Fprintf(command.ErrOrStderr(), "warning: the list may lack older changes of node %s: %v\n", node.Name, err)
				}
				return nil
			})
		}
	}
	_ = readers.Wait() // No reader returns an error.
	return slices.SortedFunc(maps.Values(earliest), compareChanges)
}
