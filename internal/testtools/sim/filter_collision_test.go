package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
)

// findCollidingAccountIDs returns two IDs with the same accounts.HashID.
func findCollidingAccountIDs() (first, second string) {
	for idsByHash := map[uint32]string{}; first == ""; {
		second = fmt.Sprint("us.customer-", len(idsByHash))
		hash := accounts.HashID([]byte(second))
		first, idsByHash[hash] = idsByHash[hash], second
	}
	return first, second
}

func TestNewWritesNeedNoStoreWhereAnotherAccountHasArchivedTheirName(t *testing.T) {
	t.Parallel()
	archivedID, newID := findCollidingAccountIDs()
	writes := []string{
		`create_account {id: %q currency: "USD" frozen: true}`, `deposit {account_id: %q id: "us.interest" amount: 10}`,
		`withdraw {account_id: %q id: "us.fee" amount: 10}`,
	}
	for _, archiveVersion := range []version.Number{version.V6, version.V7} {
		t.Run(fmt.Sprint("archived at version ", archiveVersion), func(t *testing.T) {
			f := startArchiveFixtureWith(t, func(s *scenario) {
				useRegions(1)(s)
				s.cluster.ClusterVersion = archiveVersion
			})
			for _, write := range writes {
				f.addWrite(regionUS, write, archivedID)
			}
			f.archiveHistory()
			f.operator.raiseClusterVersion()
			f.runFor(5 * time.Second)
			f.failStores(storeDown, regionUS)
			f.restartReplicas() // That empties the caches.
			for _, write := range writes {
				result := f.executeWrite(regionUS, write, newID)
				require.NotNil(t, result.GetWrite(), "%s: %v", write, result)
				require.EqualValues(t, codes.Unavailable, f.executeWrite(regionUS, write, archivedID).GetError().GetCode(), write)
			}
			f.failStores(storeHealthy, regionUS)
			f.runFor(5 * time.Second)
			for _, write := range writes {
				require.NotNil(t, f.executeWrite(regionUS, write, archivedID).GetWrite(), write)
			}
			require.Equal(t, "10", f.executeWrite(regionUS, `get_account {id: %q}`, archivedID).GetAccount().GetBalance())
		})
	}
}
