package query

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestAccountSumsAreDecimalBeyondInt64(t *testing.T) {
	fixture := shardtest.NewFixture(t, 3, 1)
	reader := Reader{turn: Environment{Topology: &turn.Topology{RegionCount: 3}}, ledger: fixture.Ledger}
	account := accounts.Account{Currency: money.PackCurrency("USD"), Held: money.NewSum(100)}
	account.Shares[0], account.Shares[2] = money.NewSum(math.MaxInt64).AddAmount(1), money.NewSum(2)
	response, err := reader.NewAccountResponse(&call.Operation{Request: &wire.Request{Account: "us.a"}}, &account)
	require.NoError(t, err)
	state := response.Accounts[0]
	require.Equal(t, []string{"9223372036854775808", "0", "2"}, state.Shares)
	require.Equal(t, []string{"us.a", "USD", "9223372036854775910", "100", "9223372036854775810"},
		[]string{state.Id, state.Currency, state.Balance, state.Held, state.Available})
}

// lastResponse makes the benchmark's responses escape to the heap, as a leader's do.
var lastResponse *wire.Response

func BenchmarkNewAccountResponse(b *testing.B) {
	reader := Reader{turn: Environment{Topology: &turn.Topology{RegionCount: 5}}}
	account, operation := accounts.Account{}, &call.Operation{Request: &wire.Request{Account: "us.account1"}}
	for region := range reader.turn.RegionCount {
		account.Shares[region] = money.NewSum(25000)
	}
	for b.Loop() {
		lastResponse, _ = reader.NewAccountResponse(operation, &account)
	}
}
