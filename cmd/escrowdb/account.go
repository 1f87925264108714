package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/money"
)

func newAccountCommand() *cobra.Command {
	command := newParentCommand("account", "Open, read, freeze and close accounts")
	command.AddCommand(newAccountCreateCommand(), newAccountGetCommand(), newAccountEntriesCommand(), newAccountHintCommand())
	command.AddCommand(
		newStatementCommand(), newBalanceCommand(),
		newFreezeCommand(), newUnfreezeCommand(), newCloseCommand(), newRightsRegionsCommand(),
	)
	return command
}

func newAccountCreateCommand() *cobra.Command {
	var flags apiFlags
	var annotation annotationFlags
	var currency, openingBalance string
	var frozen bool
	var rightsRegions []string
	command := &cobra.Command{
		Use:     "create ACCOUNT --currency CODE",
		Short:   "Open an account; repeating the command is safe",
		Example: "  escrowdb account create us.alice --currency USD --opening-balance 10000",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := money.ParseAmount("--opening-balance", openingBalance, 0)
			if err != nil {
				return err
			}
			options, err := annotation.buildOptions()
			if err != nil {
				return err
			}
			if options = append(options, client.WithRightsRegions(rightsRegions...), client.WithConsistencyToken(flags.consistencyToken)); frozen {
				options = append(options, client.WithFrozen())
			}
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				response, err := ledger.CreateAccount(command.Context(), arguments[0], currency, amount, options...)
				return flags.reportWrite(command, response, err, "run the same command again")
			})
		},
	}
	flags.registerFlags(command)
	annotation.registerAnnotationFlags(command)
	command.Flags().StringVar(&currency, "currency", "", "currency `code` of three upper-case letters (required)")
	command.Flags().StringVar(&openingBalance, "opening-balance", "0", "opening balance in minor `units`")
	command.Flags().BoolVar(&frozen, "frozen", false, "freeze the account atomically with its opening")
	command.Flags().StringSliceVar(&rightsRegions, "rights-regions", nil, "keep the rights only in these `regions`, separated by commas, the home first")
	cobra.CheckErr(command.MarkFlagRequired("currency"))
	return command
}

func newAccountGetCommand() *cobra.Command {
	var flags apiFlags
	var allowPendingCredits bool
	var consistency string
	command := &cobra.Command{
		Use:     "get ACCOUNT...",
		Short:   "Show balances and each region's rights; several accounts come from one snapshot",
		Example: "  escrowdb account get us.alice eu.bob --region ap",
		Args:    requireArguments(func(count int) bool { return count > 0 }),
		RunE: func(command *cobra.Command, arguments []string) error {
			var options []client.CallOption
			if allowPendingCredits {
				if len(arguments) > 1 {
					return fmt.Errorf("--allow-pending-credits applies to one account, got %d", len(arguments))
				}
				options = append(options, client.WithAllowPendingCredits())
			}
			switch {
			case consistency == pb.Consistency_linearizable.String():
			case consistency != pb.Consistency_session.String():
				return fmt.Errorf("--consistency is %q, expected linearizable or session", consistency)
			case len(arguments) > 1:
				return fmt.Errorf("--consistency session applies to one account, got %d", len(arguments))
			default:
				options = append(options, client.WithSessionConsistency(), client.WithConsistencyToken(flags.consistencyToken))
			}
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				if len(arguments) == 1 {
					account, err := ledger.GetAccount(command.Context(), arguments[0], options...)
					if err != nil {
						return err
					}
					tables := buildAccountTables(account)
					if account.ConsistencyToken != nil {
						tables = append(tables, outputTable{{"CONSISTENCY TOKEN"}, {account.GetConsistencyToken()}})
					}
					return flags.printOutput(command.OutOrStdout(), apiJSON{account}, tables...)
				}
				accounts, err := ledger.BatchGetAccounts(command.Context(), arguments)
				if err != nil {
					return err
				}
				document := apiJSON{&pb.BatchGetAccountsResponse{Accounts: accounts}}
				return flags.printOutput(command.OutOrStdout(), document, buildAccountTables(accounts...)...)
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&consistency, "consistency", pb.Consistency_linearizable.String(),
		"`level`: linearizable, or with one account session, which waits only for --consistency-token and prints a new token")
	command.Flags().BoolVar(&allowPendingCredits, "allow-pending-credits", false,
		"with one account: answer sooner, possibly without the credits that other shards confirmed moments ago")
	return command
}

func buildAccountTables(accounts ...*pb.Account) []outputTable {
	return append([]outputTable{buildAccountTable(accounts...), buildFreezeTable(accounts...), buildClosureTable(accounts...)}, buildPlacementTables(accounts...)...)
}

func buildAccountTable(accounts ...*pb.Account) outputTable {
	table := outputTable{{"ID", "CURRENCY", "BALANCE", "HELD", "AVAILABLE", "RIGHTS"}}
	for _, account := range accounts {
		var rights []string
		for _, region := range slices.Sorted(maps.Keys(account.GetRights())) {
			rights = append(rights, region+"="+account.GetRights()[region])
		}
		if account.GetFrozen() {
			rights = append(rights, "(frozen)")
		}
		if account.GetClosure() != nil {
			rights = append(rights, "(closed)")
		}
		table.addRow(account.GetId(), account.GetCurrency(), account.GetBalance(), account.GetHeld(), account.GetAvailable(),
			strings.Join(rights, " "))
	}
	return table
}

func newAccountEntriesCommand() *cobra.Command {
	var flags apiFlags
	var request pb.ListEntriesRequest
	var listsAll bool
	command := &cobra.Command{
		Use:     "entries ACCOUNT",
		Short:   "List the changes to an account's balance, in the region's order of arrival",
		Example: "  escrowdb account entries us.alice --all",
		Args:    requireArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.AccountId = arguments[0]
			return flags.runWithClient(arguments[0], func(ledger *client.Client) error {
				page, err := fetchEntries(command.Context(), ledger, &request, listsAll)
				if err != nil {
					return err
				}
				if err := flags.printOutput(command.OutOrStdout(), apiJSON{page}, buildEntryTable(page.GetEntries())); err != nil {
					return err
				}
				if page.GetNextPageToken() != "" && !flags.asJSON {
					fmt.Fprintf(command.ErrOrStderr(), "More entries follow: pass --page-token=%s or --all\n", page.GetNextPageToken())
				}
				return nil
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().Int32Var(&request.PageSize, "page-size", 100, fmt.Sprintf("entries per page, at most %d", client.MaxPageSize))
	command.Flags().StringVar(&request.PageToken, "page-token", "", "`token` of the page to list, from the same region")
	command.Flags().BoolVar(&listsAll, "all", false, "list every page")
	command.Flags().BoolVar(&request.NewestFirst, "newest-first", false, "start with the entry that arrived last")
	command.MarkFlagsMutuallyExclusive("all", "page-size")
	command.MarkFlagsMutuallyExclusive("all", "page-token")
	return command
}

func fetchEntries(
	ctx context.Context, ledger *client.Client, request *pb.ListEntriesRequest, listsAll bool,
) (*pb.ListEntriesResponse, error) {
	if !listsAll {
		return ledger.ListEntries(ctx, request)
	}
	entries, err := collectItems(ledger.IterateEntries(ctx, request.GetAccountId()))
	if request.GetNewestFirst() {
		slices.Reverse(entries)
	}
	return &pb.ListEntriesResponse{Entries: entries}, err
}

func buildEntryTable(entries []*pb.Entry) outputTable {
	table := outputTable{{"TIME", "PAYMENT", "KIND", "AMOUNT", "COUNTERPARTY", "TOKEN"}}
	for _, entry := range entries {
		table.addRow(formatTimestamp(entry.GetTime()), entry.GetPaymentId(), entry.GetKind(), fmt.Sprintf("%+d", entry.GetAmount()),
			cmp.Or(entry.GetCounterparty(), formatPayees(entry.GetPayees())), formatTokenNames(entry))
	}
	return table
}
