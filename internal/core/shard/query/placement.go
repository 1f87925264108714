package query

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

func (r *Reader) describeRegions(regions []byte) (names []string) {
	for _, region := range regions {
		names = append(names, r.turn.Cluster.Regions[region].Name)
	}
	return names
}

// describePlacement sets the live rights regions and hints of an account, which must exist.
func (r *Reader) describePlacement(state *wire.AccountState) {
	key, _ := r.ledger.Accounts.FindAccount([]byte(state.Id))
	placement := r.ledger.Accounts.GetPlacement(key, r.ledger.GetClock())
	state.RightsRegions = r.describeRegions(placement.Regions.GetRegions())
	state.PlacementHints = r.describeHints(state.Id, placement.Hints)
}

func (r *Reader) describeHints(accountID string, hints []accounts.Hint) (described []*pb.PlacementHint) {
	now := r.ledger.GetClock()
	for _, hint := range hints {
		described = append(described, &pb.PlacementHint{
			AccountId: accountID, Region: r.turn.Cluster.Regions[hint.Region].Name, Amount: hint.Amount,
			DurationSeconds: uint32((time.Duration(hint.Deadline-now) + time.Second - 1) / time.Second),
		})
	}
	return described
}

// describeAuthor returns nil for a name that record lacks.
func describeAuthor(record *postings.Record) (tokenName, replayTokenName *string) {
	first, second := postings.DecodeAuthor(record.Author)
	if first != "" {
		tokenName = new(first)
	}
	if second != "" {
		replayTokenName = new(second)
	}
	return tokenName, replayTokenName
}
