package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestEverySpellingOfABodyIDIsComparedWithThePath(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: new(wire.Response)}, nil)
	for _, name := range []string{"account_id", "accountId", `\u0061ccount_id`, "hold_id", "holdId"} {
		_, body := f.sendHTTP(t, "POST /v1/accounts/us.a/holds/us.h/voids", `{"`+name+`":"us.other"}`)
		require.Contains(t, body, "the path names", name)
	}
}

func TestAnAccountHasNoEmptyShareOfARegionThatIsNoMember(t *testing.T) {
	for _, state := range []config.RegionState{config.RegionJoining, config.RegionAborted, config.RegionRetired} {
		cluster := newTestCluster()
		cluster.Regions[1].Lifecycle.State = state
		renderRights := func(shares ...string) map[string]string {
			return NewConverter(cluster, 0).fillAccount(&wire.AccountState{Shares: shares}, new(pb.Account)).Rights
		}
		require.Equal(t, map[string]string{"us": "0"}, renderRights("0", "0"), state)
		require.Equal(t, map[string]string{"us": "1", "eu": "2"}, renderRights("1", "2"), state)
	}
}

func TestAReusedResultKeepsNothingOfThePreviousAccount(t *testing.T) {
	renderer := resultRenderer{converter: NewConverter(newTestCluster(), 0)}
	renderAccount := func(state *wire.AccountState) *pb.Account {
		return renderer.renderResults([]completion{{
			request: &wire.Request{Operation: wire.Operation_GET_ACCOUNT}, response: &wire.Response{Accounts: []*wire.AccountState{state}},
		}}).Results[0].GetAccount()
	}
	renderAccount(&wire.AccountState{
		Id: "us.a", Frozen: true, Shares: []string{"1", "2"}, Annotation: annotation.Encode("reference", map[string]string{"key": "value"}),
	})
	requireProtoEqual(t, &pb.Account{Id: "us.b", Rights: map[string]string{"us": "3"}},
		renderAccount(&wire.AccountState{Id: "us.b", Shares: []string{"3"}}))
}
