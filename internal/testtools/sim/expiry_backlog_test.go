package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// Each case has an account whose funds are all in overdue holds of us, behind a backlog of the paced expiry.
func TestOverdueHoldsBehindABacklogKeepNoFunds(t *testing.T) {
	const backlogCount, holdCount, timeout = 24_000, 100, 20 * time.Second
	r := startClockRun(t, 2)
	type testCase struct {
		region   int
		request  string
		expected string
	}
	withdraw := `{"withdraw": {"account_id": %q, "id": %q, "amount": `
	cases := []testCase{
		{regionUS, withdraw + `100}}`, "none"},
		{regionUS, withdraw + `10, "local_only": true}}`, "none"}, // The placement policy grants a part of the released rights to other regions.
		{regionEU, withdraw + `100}}`, "none"},
		{regionUS, withdraw + `101}}`, "insufficient_funds"},
		{regionEU, withdraw + `101}}`, "insufficient_funds"},
	}
	var accountIDs []string
	for index := 0; len(accountIDs) < len(cases)+2; index++ {
		if accountID := fmt.Sprint("us.holder-", index); ids.GetShard(accountID, r.cluster.ShardCount) == ids.GetShard("us.payer", r.cluster.ShardCount) {
			accountIDs = append(accountIDs, accountID)
		}
	}
	createHolds := func(accountID string, count int) {
		r.requireWrite(regionUS, pb.Reason_none, `{"deposit": {"account_id": %q, "id": %q, "amount": %d}}`, accountID, r.newID(regionUS), count)
		holds := make([]*pb.Operation, count)
		for index := range holds {
			holds[index] = &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
				AccountId: accountID, Id: r.newID(regionUS), To: "us.shop", Amount: 1, Timeout: durationpb.New(timeout),
			}}}
		}
		for _, result := range (blockingCluster{r.simulation}).Execute(regionUS, holds) {
			require.Equal(t, pb.Reason_none, result.GetWrite().GetReason())
		}
	}
	createHolds("us.payer", backlogCount)
	for index, accountID := range accountIDs {
		r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": %q, "currency": "USD"}}`, accountID)
		if index < len(cases) {
			createHolds(accountID, holdCount)
		} else {
			createHolds(accountID, 10)
		}
	}
	endTime, isPaying := r.now+timeout, true
	var sendDeposit func(string)
	sendDeposit = func(string) {
		if isPaying {
			r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 1), sendDeposit)
		}
	}
	r.runFor(timeout - 3*time.Second)
	sendDeposit("")
	r.runFor(endTime - r.now)

	outcomes := make([]string, len(cases))
	for index, test := range cases {
		r.startOperation(test.region, fmt.Sprintf(test.request, accountIDs[index], r.newID(test.region)), func(outcome string) { outcomes[index] = outcome })
	}
	getHeld := func(region int, accountID string) string {
		return r.executeOperation(region, `{"get_account": {"id": %q}}`, accountID).GetAccount().GetHeld()
	}
	localHeld := getHeld(regionUS, accountIDs[len(cases)])
	require.Equal(t, "10", getHeld(regionEU, accountIDs[len(cases)+1]))
	r.runFor(2 * time.Second)
	for index, test := range cases {
		assert.Equal(t, test.expected, outcomes[index], "%+v", test)
	}
	assert.Equal(t, "0", localHeld)
	assert.Equal(t, "0", getHeld(regionEU, accountIDs[len(cases)+1]))
	require.NotEqual(t, "0", getHeld(regionEU, "us.payer"), "the backlog has ended too early for the test")
	isPaying = false
	r.client.waitForCalls()
}
