package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// emptyPageInterval separates the empty pages that --json prints, which show that final_time advances.
const emptyPageInterval = time.Second

func newChangesCommand() *cobra.Command {
	var flags apiFlags
	var cursor string
	var follows bool
	var start time.Time
	var partition partitionFlag
	command := &cobra.Command{
		Use:   "changes --region REGION",
		Short: "Print a region's change feed, which lists every confirmed write once",
		Long: "Print a region's change feed, which lists every confirmed write of every region once.\n" +
			"With --json, each line is one page with its next_cursor and final_time.\n" +
			"A cursor of another region, or from before a restore, fails with the time to rewind to and the cursor to continue with.",
		Example: "  escrowdb changes --region us --cursor latest --follow",
		Args:    requireArgumentCount(0),
		RunE: func(command *cobra.Command, _ []string) error {
			endpoints, err := flags.loadEndpoints()
			if err != nil {
				return err
			}
			ledger, err := flags.openClient(endpoints, flags.region)
			if err != nil {
				return err
			}
			defer ledger.Close()
			var finalTime *timestamppb.Timestamp
			defer func() {
				if cursor != "" && !flags.asJSON {
					fmt.Fprintf(command.ErrOrStderr(), "To continue, pass --cursor=%s\n", cursor)
				}
				if finalTime != nil && !flags.asJSON {
					fmt.Fprintf(command.ErrOrStderr(), "The changes up to %s are final.\n", finalTime.AsTime().Format(time.RFC3339Nano))
				}
			}()
			first := &pb.ListChangesRequest{Cursor: cursor, Partition: partition.String()}
			if command.Flags().Changed("start") {
				first.StartTime = timestamppb.New(start)
			}
			printTime := time.Now()
			for page, err := range ledger.FollowChangesFrom(command.Context(), first) {
				if command.Context().Err() != nil && follows {
					break
				}
				isLast := !follows && !page.GetHasMore()
				if err == nil && (isLast || len(page.GetChanges()) > 0 || flags.asJSON && time.Since(printTime) >= emptyPageInterval) {
					printTime, err = time.Now(), flags.printChanges(command, page)
				}
				if errors.Is(err, client.ErrRestored) || client.GetErrorDetails(err).GetRewind() != nil {
					cursor, finalTime = "", nil // It can never continue.
				}
				if err != nil {
					return err
				}
				if cursor, finalTime = page.GetNextCursor(), page.GetFinalTime(); isLast {
					break
				}
			}
			return nil
		},
	}
	flags.registerConnectionFlags(command, client.DefaultTimeout, "`region` whose feed to read")
	flags.registerTokenFlag(command)
	command.Flags().StringVar(&cursor, "cursor", "", "`cursor` from this region to continue at, or \"latest\" (default: the first change)")
	command.Flags().BoolVar(&follows, "follow", false, "wait for new changes until interrupted")
	command.Flags().TimeVar(&start, "start", time.Time{}, timeFormats, "list only the changes from this RFC 3339 `time` or date in UTC on")
	command.Flags().Var(&partition, "partition", "`I/N` lists only the changes of part I, from 0, of N parts of the accounts")
	command.MarkFlagsMutuallyExclusive("cursor", "start")
	return command
}

func (f *apiFlags) printChanges(command *cobra.Command, page *pb.ListChangesResponse) error {
	if f.asJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(apiJSON{page})
	}
	table := outputTable{{"TIME", "ACCOUNT", "ID", "KIND", "AMOUNT", "PAYEES", "RELATED", "RELEASED", "EXPIRES", "HELD_CHANGE", "TOKEN"}}
	for _, change := range page.GetChanges() {
		var heldChange any = ""
		if change.HeldChange != nil {
			heldChange = change.GetHeldChange()
		}
		table.addRow(formatTimestamp(change.GetTime()), change.GetAccountId(), change.GetId(), change.GetKind(), change.GetAmount(),
			cmp.Or(change.GetSuccessor(), formatPayees(change.GetPayees())), change.GetRelatedId(), change.GetReleased(), formatTimestamp(change.GetExpireTime()), heldChange,
			formatTokenNames(change))
	}
	return f.printOutput(command.OutOrStdout(), nil, table)
}
