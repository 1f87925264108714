package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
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
			result := f.executeMessage(region, f.formatCapture())
			knownbugs.ExpectFailure(t, "follow-up-needs-third-region-in-store-outage", func(t require.TestingT) {
				require.Equal(t, "us.bill", result.GetWrite().GetId(), "%v", result)
			})
			f.changeIsolationOfEU(-1)
			if result.GetWrite() == nil {
				f.requireAnswer(region, f.formatCapture(), "us.bill")
			}
		})
	}
}
