package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestAccountListingMustMatchTheFeedUpToItsTime(t *testing.T) {
	newChange := func(seconds int64, kind pb.PaymentKind, accountID string, amount int64, payees ...*pb.Payee) *pb.Payment {
		return &pb.Payment{Id: "us.x", AccountId: accountID, Kind: kind, Currency: "USD", Amount: amount, Payees: payees, Time: &timestamppb.Timestamp{Seconds: seconds}}
	}
	changes := []*pb.Payment{
		newChange(1, pb.PaymentKind_opening, "us.a", 10), newChange(1, pb.PaymentKind_opening, "us.b", 0),
		newChange(2, pb.PaymentKind_transfer, "us.a", 3, &pb.Payee{To: "us.b", Amount: 3}),
		newChange(3, pb.PaymentKind_opening, "us.c", 0), newChange(3, pb.PaymentKind_deposit, "us.a", 100),
	}
	checkBalances := func(isFinal bool, changeCount int, idsAndBalances ...string) error {
		page := &pb.ListAccountsResponse{Time: &timestamppb.Timestamp{Seconds: 2}, Final: isFinal}
		for ; len(idsAndBalances) > 0; idsAndBalances = idsAndBalances[2:] {
			page.Accounts = append(page.Accounts, &pb.AccountBalance{Id: idsAndBalances[0], Currency: "USD", Balance: idsAndBalances[1]})
		}
		return (&AccountListing{Region: "us", ChangeCount: changeCount, Pages: []*pb.ListAccountsResponse{page}}).checkAccounts(changes)
	}
	require.NoError(t, checkBalances(true, 0, "us.b", "3", "us.a", "7"))
	require.NoError(t, checkBalances(false, 1, "us.a", "10"))
	require.Error(t, checkBalances(true, 0, "us.a", "10", "us.b", "0"), "a final page without the transfer")
	require.Error(t, checkBalances(true, 0, "us.a", "7"), "a missing account")
	require.Error(t, checkBalances(false, 2, "us.a", "7"), "a missing account that the feed had given")
	require.Error(t, checkBalances(false, 3, "us.a", "7", "us.b", "0"), "a missing credit that the feed had given")
	require.Error(t, checkBalances(false, 0, "us.a", "107"), "a later deposit")
	require.Error(t, checkBalances(false, 0, "us.c", "0"), "a later account")
	require.Error(t, checkBalances(false, 0, "us.a", "7", "us.a", "7"), "a repeated account")
}
