package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func TestConsumerRebuildsAccountsFromTheFeedAlone(t *testing.T) {
	t.Parallel()
	f := startAPIFixture(t, "us", "eu")
	consumer, changesByID := checker.NewFeedConsumer(f.scenario.topology.Regions), map[string]*pb.Payment{}
	for _, write := range []string{
		`create_account {id: "eu.b" currency: "USD"}`,
		`create_account {id: "us.a" currency: "USD" opening_balance: 50000}`,
		`deposit {account_id: "us.a" id: "us.a" amount: 7}`,
		`deposit {account_id: "eu.b" id: "us.a" amount: 9}`,
		`withdraw {account_id: "us.a" id: "eu.w" amount: 3}`,
		`transfer {account_id: "us.a" id: "us.t" to: "eu.b" amount: 100}`,
		`create_hold {account_id: "us.a" id: "us.h1" to: "eu.b" amount: 5000 timeout {seconds: 600}}`,
		`capture_hold {account_id: "us.a" hold_id: "us.h1" id: "us.c1" amount: 4000}`,
		`create_hold {account_id: "us.a" id: "eu.h2" to: "eu.b" amount: 5000}`,
		`capture_hold {account_id: "us.a" hold_id: "eu.h2" id: "eu.c2" amount: 4000 keep_open: true}`,
		`void_hold {account_id: "us.a" hold_id: "eu.h2" id: "eu.v"}`,
		`create_hold {account_id: "us.a" id: "us.h3" to: "eu.b" amount: 60 timeout {nanos: 100000000}}`,
		`refund {account_id: "eu.b" id: "us.r" payer: "us.a" payment_id: "us.c1" amount: 20}`,
		`freeze_account {account_id: "us.a" id: "eu.f1"}`,
		`unfreeze_account {account_id: "us.a" id: "us.u"}`,
		`freeze_account {account_id: "us.a" id: "us.f2"}`,
	} {
		f.confirmWrites(regionUS, write)
		f.runFor(time.Second)
		for _, region := range []int{regionUS, regionEU} {
			request := new(pb.ListChangesRequest)
			changes := executeRead(f, region, request, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges).GetChanges()
			consumer.ApplyChanges(changes)
			for _, change := range changes {
				if first := changesByID[change.GetChangeId()]; first != nil {
					require.True(t, proto.Equal(first, change), "{%v} and {%v} have one change_id", first, change)
				}
				changesByID[change.GetChangeId()] = change
				if change.GetKind() == pb.PaymentKind_opening {
					lookup := &pb.GetAccountRequest{Id: change.GetAccountId()}
					account := executeRead(f, region, lookup, (*server.Converter).ConvertGetAccount, (*server.Converter).RenderAccount)
					require.NoError(t, consumer.CompareAccount(account), write)
				}
			}
			require.Len(t, changesByID, len(changes))
		}
	}

	for changeID, expectedReleased := range map[string]int64{
		"us.a/capture/us.c1": 1000, "us.a/capture/eu.c2": 0, "us.a/hold_void/eu.v": 1000, "us.a/hold_expiry/us.h3": 60, "us.a/hold/us.h3": 0,
	} {
		require.Contains(t, slices.Collect(maps.Keys(changesByID)), changeID)
		require.Equal(t, expectedReleased, changesByID[changeID].GetReleased(), changeID)
	}
	require.Equal(t, []string{"eu.f1"}, changesByID["us.a/unfreeze/us.u"].GetLiftedFreezeIds())
	hold := changesByID["us.a/hold/us.h1"]
	require.Equal(t, hold.GetTime().AsTime().Add(600*time.Second), hold.GetExpireTime().AsTime())
	require.Nil(t, changesByID["us.a/transfer/us.t"].ExpireTime)
}
