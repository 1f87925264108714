package holds_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/walltime"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func TestHoldBetweenTwoPostponementsExpiresOnTime(t *testing.T) {
	const downtime = time.Hour
	countOverdueHolds := func(restartCount int) int {
		c := NewFundedCluster(t)
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, "funds", 1000, nil))
		createHold := func(name string, timeout time.Duration) {
			c.RequireConfirmed(US, NewWrite(postings.KindHold, Alice, name, 1, postings.AppendHoldDetail(nil, timeout, []*pb.Payee{{To: Shop}})))
		}
		for index := range restartCount {
			applyReading(c, walltime.Reading{Elapsed: time.Second, MayLag: true}, 10)
			createHold(fmt.Sprint("lagging", index), 300*24*time.Hour)
			applyReading(c, walltime.Reading{Agreed: c.Now + uint64(downtime+time.Duration(index)*time.Second)}, 10)
			if index == 0 {
				createHold("ordinary", time.Duration(restartCount-1)*(downtime+2*time.Minute)+10*time.Minute)
			}
		}
		applyReading(c, walltime.Reading{Agreed: c.Now + uint64(time.Duration(restartCount)*2*time.Minute+15*time.Minute)}, 10)
		return c.GetReplica(US, Alice).Holds.CountOpenHolds() - restartCount
	}
	require.Zero(t, countOverdueHolds(holds.MaxPostponements))
	overdueCount := countOverdueHolds(holds.MaxPostponements + 1)
	knownbugs.ExpectFailure(t, "merged-postponement-allows-late-capture", func(t require.TestingT) { require.Zero(t, overdueCount) })
}
