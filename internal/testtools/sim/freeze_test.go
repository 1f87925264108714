package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

func (r *clockRun) freezeAccount(region int, id string) {
	r.requireWrite(region, pb.Reason_none, `{"freeze_account": {"account_id": "us.payer", "id": %q, "reference": "for %[1]s"}}`, id)
}

func (r *clockRun) unfreezeAccount(region int, id string, freezeID *string) *pb.Result {
	request := &pb.UnfreezeRequest{AccountId: "us.payer", Id: id, FreezeId: freezeID}
	return blockingCluster{r.simulation}.Execute(region, []*pb.Operation{{Request: &pb.Operation_UnfreezeAccount{UnfreezeAccount: request}}})[0]
}

func (r *clockRun) listFreezeIDs(region int) (freezeIDs []string) {
	for _, freeze := range r.executeOperation(region, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetFreezes() {
		freezeIDs = append(freezeIDs, freeze.GetId())
	}
	return freezeIDs
}

func TestUnfreezeNamesItsFreeze(t *testing.T) {
	r := startClockRun(t, 2)
	r.freezeAccount(regionEU, "eu.court")
	r.freezeAccount(regionUS, "us.card")
	listed := r.executeOperation(regionEU, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetFreezes()
	require.Len(t, listed, 2)
	payment := r.executeOperation(regionUS, `{"get_payment": {"account_id": "us.payer", "payment_id": "eu.court"}}`).GetPayment()
	require.Equal(t, "for eu.court", listed[0].GetReference())
	require.Equal(t, payment.GetTime().AsTime(), listed[0].GetTime().AsTime())

	require.Equal(t, pb.Reason_freeze_id_required, r.unfreezeAccount(regionUS, "us.u1", nil).GetWrite().GetReason())
	require.Equal(t, pb.Reason_freeze_not_found, r.unfreezeAccount(regionUS, "us.u2", new("eu.card")).GetWrite().GetReason())
	// The first attempt is forwarded to the owner. The others are answered from the history.
	for _, region := range []int{regionUS, regionEU, regionUS} {
		require.Equal(t, []string{"us.card"}, r.unfreezeAccount(region, "eu.u3", new("us.card")).GetWrite().GetLiftedFreezeIds())
	}
	require.EqualValues(t, codes.AlreadyExists, r.unfreezeAccount(regionUS, "eu.u3", new("eu.court")).GetError().GetCode())
	repeated := r.unfreezeAccount(regionUS, "us.u4", new("us.card")).GetWrite()
	require.Equal(t, pb.Status_confirmed, repeated.GetStatus())
	require.Empty(t, repeated.GetLiftedFreezeIds())
	require.Equal(t, []string{"eu.court"}, r.listFreezeIDs(regionUS))

	require.Equal(t, []string{"eu.court"}, r.unfreezeAccount(regionUS, "us.u5", nil).GetWrite().GetLiftedFreezeIds())
	require.Empty(t, r.listFreezeIDs(regionEU))
	for id, expectedFreezeID := range map[string]string{"us.u1": "", "us.u2": "eu.card", "eu.u3": "us.card", "us.u5": "eu.court"} {
		result := r.executeOperation(regionUS, `{"get_payment": {"account_id": "us.payer", "payment_id": %q}}`, id)
		require.Equal(t, expectedFreezeID, result.GetPayment().GetRelatedId(), id)
	}
}

func TestUnfreezeWaitsForAFreezeThatItsRegionHasNotApplied(t *testing.T) {
	r := startClockRun(t, 2)
	r.freezeAccount(regionUS, "us.court")
	r.requireWrite(regionUS, pb.Reason_freeze_not_found, `{"unfreeze_account": {"account_id": "us.payer", "id": "us.u0", "freeze_id": "eu.x"}}`)
	r.setBlockedCount(regionEU, 1)
	r.freezeAccount(regionEU, "eu.card")
	require.EqualValues(t, codes.Unavailable, r.unfreezeAccount(regionUS, "us.u1", new("eu.card")).GetError().GetCode())
	require.Equal(t, pb.Reason_freeze_not_found, r.unfreezeAccount(regionUS, "us.u0", new("eu.x")).GetWrite().GetReason())
	r.setBlockedCount(regionEU, 0)
	r.runFor(5 * time.Second)
	require.Equal(t, []string{"eu.card"}, r.unfreezeAccount(regionUS, "us.u1", new("eu.card")).GetWrite().GetLiftedFreezeIds())
	require.Equal(t, []string{"us.court"}, r.listFreezeIDs(regionEU))
}

func TestAccountListsTheFreezeOfItsOpening(t *testing.T) {
	r := newClockRun(t, 2)
	r.waitUntilRecovered()
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.payer", "currency": "USD", "frozen": true}}`)
	require.Equal(t, []string{"us.opening-freeze"}, r.listFreezeIDs(regionUS))
	require.Equal(t, []string{"us.opening-freeze"},
		r.unfreezeAccount(regionEU, "eu.u", new("us.opening-freeze")).GetWrite().GetLiftedFreezeIds())
}

func TestFreezesAreLimitedPerAccountAndPerSnapshot(t *testing.T) {
	t.Parallel()
	const limit = 64
	f, accountIDs := startAPIFixture(t, "us", "eu"), []string(nil)
	newFreeze := func(accountID string, index int) *pb.Operation {
		request := &pb.FreezeRequest{AccountId: accountID, Id: fmt.Sprint("us.f", index)}
		return &pb.Operation{Request: &pb.Operation_FreezeAccount{FreezeAccount: request}}
	}
	for accountIndex := range limit + 1 {
		accountID, freezes := fmt.Sprint("us.a", accountIndex), []*pb.Operation(nil)
		f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD"}`, accountID))
		for index := range limit {
			freezes = append(freezes, newFreeze(accountID, index))
		}
		f.confirmOperations(regionUS, freezes...)
		accountIDs = append(accountIDs, accountID)
	}
	result := blockingCluster{f.simulation}.Execute(regionUS, []*pb.Operation{newFreeze("us.a0", limit)})[0]
	require.Equal(t, pb.Reason_too_many_freezes, result.GetWrite().GetReason())

	snapshot := executeRead(f, regionUS, &pb.BatchGetAccountsRequest{Ids: accountIDs[:limit]},
		(*server.Converter).ConvertBatchGetAccounts, (*server.Converter).RenderAccounts)
	require.Len(t, snapshot.GetAccounts()[0].GetFreezes(), limit)
	request := new(wire.Request)
	require.NoError(t, f.regions[regionUS].converter.ConvertBatchGetAccounts(&pb.BatchGetAccountsRequest{Ids: accountIDs}, request))
	require.ErrorContains(t, server.ConvertError(f.callNode(f.drawServer(regionUS), request)), "request fewer accounts")
}
