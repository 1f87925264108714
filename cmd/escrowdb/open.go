package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/operator/admin"
)

func newOpenCommand() *cobra.Command {
	var acceptsLoss, acceptsUnreplayed bool
	command := newAdminCommand(&cobra.Command{
		Use:   "open REGION...",
		Short: "Let restored regions accept writes again",
		Long: `A restored region is closed, so that no new write takes the money of a lost one. Opening cannot be undone, and no lost
write can be replayed afterwards. It is refused until "escrowdb replay" has brought back every answered write of all closed
regions, and while a summarized period has a write of which no replayed record has a line.`,
		Args: requireArguments(func(count int) bool { return count > 0 }),
	}, func(ctx context.Context, s *adminSession, names []string) error {
		err := s.OpenRegions(ctx, names, acceptsLoss, acceptsUnreplayed)
		if errors.Is(err, admin.ErrNotReplayed) {
			return fmt.Errorf("%w\nRun `escrowdb replay` with the records of all clients, and resolve what it lists. Or pass --accept-data-loss to lose those writes for good", err)
		} else if errors.Is(err, admin.ErrUnreplayed) {
			return fmt.Errorf("%w. %s. Run `escrowdb replay` with the records of all clients, or pass --accept-unreplayed", err, admin.UnreplayedRisk)
		}
		return err
	})
	command.Flags().BoolVar(&acceptsLoss, "accept-data-loss", false, "open without a complete replay: the lost writes that are not replayed stay lost")
	command.Flags().BoolVar(&acceptsUnreplayed, "accept-unreplayed", false,
		"open although summarized writes are unreplayed: their shards then accept only payments whose IDs are provably new")
	cobra.CheckErr(command.Flags().MarkHidden("region"))
	return command
}
