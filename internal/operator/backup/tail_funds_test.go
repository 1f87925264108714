package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

// The tail withdraws 70 from us.a, which leaves 30, and then deposits 50 on us.b.
func TestTailIsDroppedOnlyIfThatFundsALostWriteAndHarmsNone(t *testing.T) {
	shards := []BuiltShard{{Shares: map[string]int64{"us.a": 30, "us.b": 50}, UncommittedWrites: []rebuild.TailPosting{
		{PayerID: "us.a", Posting: postings.Posting{Kind: postings.KindWithdrawal, Timestamp: 1, Amount: 70, PaymentName: postings.NewName([]byte("out"))}},
		{PayerID: "us.b", Posting: postings.Posting{Kind: postings.KindDeposit, Timestamp: 2, Amount: 50, PaymentName: postings.NewName([]byte("in"))}},
	}}}
	withdrawal, deposit := RecordedWrite{AccountID: "us.a", ID: "us.out"}, RecordedWrite{AccountID: "us.b", ID: "us.in"}
	answeredDeposit := RecordedWrite{AccountID: "us.b", ID: "us.in", Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: 2}}
	newChange := func(accountID string, amount int64) FundsChange {
		return FundsChange{FundsKey{AccountID: accountID}, amount}
	}
	unfunded := newChange("us.a", -100)
	for name, test := range map[string]struct {
		record    []RecordedWrite
		lost      RecordedWrite
		isDropped bool
	}{
		"unfunded":            {[]RecordedWrite{withdrawal, deposit}, RecordedWrite{Changes: []FundsChange{unfunded}}, true},
		"later credit":        {[]RecordedWrite{withdrawal, deposit}, RecordedWrite{Changes: []FundsChange{unfunded, newChange("us.a", 100)}}, true},
		"earlier credit":      {[]RecordedWrite{withdrawal, deposit}, RecordedWrite{Changes: []FundsChange{newChange("us.a", 70), unfunded}}, false},
		"needed deposit":      {[]RecordedWrite{withdrawal, deposit}, RecordedWrite{Changes: []FundsChange{unfunded, newChange("us.b", -1)}}, false},
		"needed ID":           {[]RecordedWrite{withdrawal, deposit}, RecordedWrite{Changes: []FundsChange{unfunded}, RequiredIDs: []string{"us.in"}}, false},
		"answered deposit":    {[]RecordedWrite{withdrawal, deposit, answeredDeposit}, RecordedWrite{Changes: []FundsChange{unfunded}}, false},
		"deposit not in file": {[]RecordedWrite{withdrawal}, RecordedWrite{Changes: []FundsChange{unfunded}}, false},
	} {
		check := tailCheck{cluster: configtest.NewCluster(1, 3, 3, "us"), lines: map[writeKey][]*RecordedWrite{}}
		check.indexLines(test.record, shards)
		conflicts := check.findUnfundedWrites([]*RecordedWrite{&test.lost}, shards)
		if require.Equal(t, test.isDropped, len(conflicts) > 0, name); test.isDropped {
			require.EqualValues(t, 1, conflicts[0].Timestamp, name)
		}
	}
}
