package lookup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// listUnknownIDs returns the names of the writes of us that eu does not find as its successor.
func listUnknownIDs(c *ArchivingCluster, writes []ledger.Write) (names []string) {
	c.ArchiveHistory(EU)
	for _, write := range writes {
		inherited := postings.NewInheritedName(US, write.PaymentName.String())
		require.NoError(c.T, c.RepeatAfterMisses(func() error {
			found, err := c.GetShard(EU).Index.FindPayment([]byte(Alice), EU, []byte(inherited), new(postings.Record))
			if err == nil && !found {
				names = append(names, inherited)
			}
			return err
		}))
	}
	return names
}

func TestSuccessorFindsTheArchivedIDsOfARetiredRegion(t *testing.T) {
	c := NewArchivingCluster(t)
	writes, _ := archiveWritesOfEachKind(c)
	require.Empty(t, listUnknownIDs(c, writes))
}

func TestSuccessorFindsTheIDsInASegmentOfClusterVersion4(t *testing.T) {
	c := NewArchivingCluster(t)
	c.OmitsForeignPayments = true
	writes, _ := archiveWritesOfEachKind(c)
	names := listUnknownIDs(c, writes)
	knownbugs.ExpectFailure(t, "successor-misses-old-archived-id", func(t require.TestingT) { require.Empty(t, names) })
}
