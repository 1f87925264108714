package holds_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/walltime"
)

func TestHoldBetweenTwoPostponementsExpiresOnTime(t *testing.T) {
	const downtime = time.Hour
	countOverdueHolds := func(number version.Number, restartCount int) int {
		c := NewClusterAtVersion(t, number)
		c.RequireConfirmed(US, NewOpening(Alice, 100, 50), NewOpening(Shop))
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
	for _, restartCount := range []int{holds.MaxPostponementsOfV5, holds.MaxPostponementsOfV5 + 1, 100} {
		require.Zero(t, countOverdueHolds(version.V6, restartCount), "%d restarts", restartCount)
	}
	require.Equal(t, 1, countOverdueHolds(version.V5, holds.MaxPostponementsOfV5+1), "version 5 must apply as its release does")
}
