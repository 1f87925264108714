package sim

import (
	"fmt"
	"testing"

	"woodhaven.example/escrowdb/internal/base/ids"
)

func TestFollowUpInOneRegionsStoreOutageNeedsNoThirdRegion(t *testing.T) {
	for name, region := range map[string]int{"time-ordered name in the hold's region": regionUS, "plain name in another region": regionSA} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := crossedHoldFixture{startArchiveFixtureWith(t, useRegions(3)), "auth"}
			if region == regionUS {
				_, f.holdName = ids.Split(f.mintOrderedID(regionUS))
			}
			f.requireAnswer(regionUS, fmt.Sprintf(`create_hold {account_id: "us.payer" id: "@.%s" to: "us.payee" amount: 10}`, f.holdName), "us."+f.holdName)
			f.archiveHistory()
			f.startOutage(storeDown, region)
			f.changeIsolationOfEU(1)
			f.requireAnswer(region, f.formatCapture(), "us.bill")
		})
	}
}
