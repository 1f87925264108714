package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
)

// crossedHoldFixture has the holds us.NAME and the later eu.NAME, which have crossed.
type crossedHoldFixture struct {
	*archiveFixture
	holdName string
}

func startCrossedHoldFixture(t *testing.T, isTimeOrdered bool) crossedHoldFixture {
	t.Parallel()
	f := crossedHoldFixture{startArchiveFixtureWith(t, useRegions(3)), "auth"}
	f.confirmWrites(regionEU, `deposit {account_id: "us.payer" id: "eu.funds" amount: 100}`)
	f.changeIsolationOfEU(1)
	if isTimeOrdered {
		_, f.holdName = ids.Split(f.mintOrderedID(regionUS))
	}
	for region, prefix := range []string{"us", "eu"} {
		f.requireAnswer(region, fmt.Sprintf(`create_hold {account_id: "us.payer" id: "@.%s" to: "us.payee" amount: 10}`, f.holdName), prefix+"."+f.holdName)
		f.runFor(100 * time.Millisecond)
	}
	return f
}

func (f crossedHoldFixture) formatCapture() string {
	return fmt.Sprintf(`capture_hold {account_id: "us.payer" id: "@.bill" hold_id: "@.%s" amount: 10}`, f.holdName)
}

func (f crossedHoldFixture) voidHold(region int) {
	f.confirmWrites(region, fmt.Sprintf(`void_hold {account_id: "us.payer" id: "%[1]s.undo" hold_id: "%[1]s.%s"}`, f.cluster.Regions[region].Name, f.holdName))
}

// startOutage fails the stores of regions, and empties their caches.
func (f crossedHoldFixture) startOutage(fault storeFault, regions ...int) {
	f.runFor(time.Second)
	f.failStores(fault, regions...)
	for _, region := range regions {
		for _, target := range f.listReplicas(region) {
			target.killProcess()
			target.startProcess()
		}
	}
	f.waitUntilRecovered()
}

func TestFollowUpInAStoreOutageDoesNotTakeTheVoidedDuplicate(t *testing.T) {
	for name, fault := range map[string]storeFault{"down": storeDown, "hanging": storeHanging} {
		for _, isTimeOrdered := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isTimeOrdered=%t", name, isTimeOrdered), func(t *testing.T) {
				f := startCrossedHoldFixture(t, isTimeOrdered)
				for range 8 { // sa archives the hold of us, but not that of eu.
					f.growHistory()
				}
				f.changeIsolationOfEU(-1)
				f.voidHold(regionEU)
				f.startOutage(fault, regionSA)
				if fault == storeHanging {
					f.executeMessage(regionSA, f.formatCapture()) // The first attempt may time out before the store counts as slow.
				}
				f.requireAnswer(regionSA, f.formatCapture(), "us.bill")
			})
		}
	}
}

func TestFollowUpInAStoreOutageTakesTheEarliestOfArchivedOpenHolds(t *testing.T) {
	for _, isTimeOrdered := range []bool{false, true} {
		t.Run(fmt.Sprint("isTimeOrdered=", isTimeOrdered), func(t *testing.T) {
			f := startCrossedHoldFixture(t, isTimeOrdered)
			f.changeIsolationOfEU(-1)
			f.archiveHistory()
			f.startOutage(storeDown, regionUS, regionEU, regionSA)
			f.changeIsolation(regionUS, 1)
			f.runFor(3 * time.Second)
			f.requireMessageUnavailable(regionEU, f.formatCapture())
			f.requireMessageUnavailable(regionSA, f.formatCapture())
			f.changeIsolation(regionUS, -1)
			f.runFor(3 * time.Second)
			f.requireAnswer(regionEU, f.formatCapture(), "us.bill")
		})
	}
}

func TestFollowUpInAStoreOutageDoesNotTakeTheOpenDuplicateOfAClosedHold(t *testing.T) {
	for _, isTimeOrdered := range []bool{false, true} {
		t.Run(fmt.Sprint("isTimeOrdered=", isTimeOrdered), func(t *testing.T) {
			f := startCrossedHoldFixture(t, isTimeOrdered)
			f.voidHold(regionUS)
			f.changeIsolationOfEU(-1)
			f.archiveHistory()
			f.startOutage(storeDown, regionUS, regionEU, regionSA)
			for region := range f.regions {
				require.NotEqual(t, "eu.bill", f.executeMessage(region, f.formatCapture()).GetWrite().GetId())
			}
			f.failStores(storeHealthy, regionUS, regionEU, regionSA)
			f.runFor(10 * time.Second)
			f.requireAnswer(regionEU, f.formatCapture(), "us.bill hold_closed")
		})
	}
}

func TestFollowUpInAnAddedRegionTakesTheEarliestCopyDuringItsBackfill(t *testing.T) {
	f := startBackfillFixture(t, 3, 1)
	f.confirmWrites(regionUS, `create_account {id: "us.payee" currency: "USD"}`)
	f.confirmWrites(regionEU, `deposit {account_id: "us.shop" id: "eu.funds" amount: 100}`)
	f.runFor(time.Second)
	f.changeIsolationOfEU(1)
	for region, prefix := range []string{"us", "eu"} {
		f.requireAnswer(region, `create_hold {account_id: "us.shop" id: "@.auth" to: "us.payee" amount: 10}`, prefix+".auth")
		f.requireAnswer(region, `transfer {account_id: "us.shop" id: "@.pay" to: "us.payee" amount: 10}`, prefix+".pay")
		f.runFor(100 * time.Millisecond)
	}
	f.changeIsolationOfEU(-1)
	f.addition.isBackfillExempt = func(_, origin int) bool { return origin == regionEU }
	f.openAddedRegion()
	require.Equal(t, []bool{true, false}, []bool{f.lacksHistory(0, regionUS), f.lacksHistory(0, regionEU)})
	f.requireAnswer(regionSA, `capture_hold {account_id: "us.shop" id: "@.bill" hold_id: "@.auth" amount: 10}`, "us.bill")
	f.requireAnswer(regionSA, `refund {account_id: "us.payee" id: "@.return" payer: "us.shop" payment_id: "@.pay" amount: 10}`, "us.return")
}
