package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestOpeningFreezeHasTheRetiredPrefixOfItsAccount(t *testing.T) {
	f := startRetirementFixture(t)
	f.requireRefusal(regionSA, `freeze_account {account_id: "sa.used" id: "sa.opening-freeze"}`, pb.Reason_account_not_found)
	f.retireRegion(regionSA, regionEU)
	const opening = `create_account {id: "sa.carol" currency: "USD" opening_balance: 5 frozen: true}`
	f.confirmWrites(regionEU, opening, opening)
	freezes := f.executeOperation(regionEU, `get_account {id: "sa.carol"}`).GetAccount().GetFreezes()
	require.Len(t, freezes, 1)
	require.Equal(t, "sa.opening-freeze", freezes[0].Id)
	f.confirmWrites(regionUS, `unfreeze_account {account_id: "sa.carol" id: "us.lift" freeze_id: "sa.opening-freeze"}`,
		`withdraw {account_id: "sa.carol" id: "us.cash" amount: 1}`)
	require.NotNil(t, f.executeOperation(regionEU, `create_account {id: "sa.used" currency: "USD" frozen: true}`).GetError(), "the freeze's ID is in use")
}

func TestRetiredPrefixHasItsOwnFreezeLimit(t *testing.T) {
	f := startRetirementFixture(t)
	f.confirmWrites(regionSA, `freeze_account {account_id: "sa.a" id: "sa.first"}`)
	f.retireRegion(regionSA, regionEU)
	for index := range postings.MaxFreezesPerOrigin - 1 {
		f.confirmWrites(regionEU, fmt.Sprintf(`freeze_account {account_id: "sa.a" id: "sa.%d"}`, index))
	}
	f.requireRefusal(regionEU, `freeze_account {account_id: "sa.a" id: "sa.excess"}`, pb.Reason_too_many_freezes)
	f.confirmWrites(regionEU, `freeze_account {account_id: "sa.a" id: "eu.first"}`, `freeze_account {account_id: "sa.a" id: "eu.second"}`)
}
