package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/operator/admin"
)

func newOpenCommand() *cobra.Command {
	var acceptUnreplayed bool
	command := newAdminCommand(&cobra.Command{
		Use:   "open REGION...",
		Short: "Let restored regions accept writes again",
		Long: `A restored region is closed, so that no new write takes the money of a lost one. Run "escrowdb replay" first.
Opening cannot be undone. It is refused while payments of a summarized period remain unreplayed, since their IDs are unknown,
and while such a period has another write, such as a void or a refusal, of which no replayed record has a line.`,
		Args: requireArguments(func(count int) bool { return count > 0 }),
	}, func(ctx context.Context, s *adminSession, names []string) error {
		err := s.OpenRegions(ctx, names, acceptUnreplayed)
		if errors.Is(err, admin.ErrUnreplayed) {
			return fmt.Errorf("%w. %s. Run `escrowdb replay` with the records of all clients, or pass --accept-unreplayed", err, admin.UnreplayedRisk)
		}
		return err
	})
	command.Flags().BoolVar(&acceptUnreplayed, "accept-unreplayed", false,
		"open although summarized writes are unreplayed: their shards then accept only payments whose IDs are provably new")
	cobra.CheckErr(command.Flags().MarkHidden("region"))
	return command
}
