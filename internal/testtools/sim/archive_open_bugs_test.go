package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestBalanceOfAnAccountWithAReferenceNeedsNoStore(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(1))
	f.confirmWrites(regionUS, `create_account: {id: "us.customer" currency: "USD" reference: "customer-1"}`)
	f.archiveHistory()
	f.failStores(storeDown, regionUS)
	response := f.callNode(f.drawServer(regionUS), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.customer"})
	knownbugs.ExpectFailure(t, "balance-read-needs-store", func(t require.TestingT) { require.Equal(t, wire.Code_OK, response.Code) })
}

func TestCrashedUploaderLeavesNoObjects(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(1))
	f.runFor(time.Second)
	store := f.regions[regionUS].store
	objectCount := len(store.damage.names)
	f.writeFiller()
	f.runUntil(time.Second, func() bool { return len(store.damage.names) > objectCount })
	f.restartReplicas()
	f.archiveHistory()
	f.runFor(10 * time.Second)
	orphans, state := maps.Clone(store.objects), f.getLeaderLedger(regionUS)
	for number := range state.History.GetArchiveProgress().UploadedCount {
		segment, err := state.History.DescribeSegment(number)
		require.NoError(t, err)
		for _, id := range segment.ListObjects() {
			delete(orphans, id.GetName())
		}
	}
	maps.DeleteFunc(orphans, func(name string, _ []byte) bool { return strings.Contains(name, "/slot-") })
	knownbugs.ExpectFailure(t, "k23-orphaned-objects", func(t require.TestingT) { require.Empty(t, slices.Sorted(maps.Keys(orphans))) })
}
