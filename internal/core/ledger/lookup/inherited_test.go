package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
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

// hasOmittedKeys runs the FilterCheck of eu.
func hasOmittedKeys(c *ArchivingCluster) bool {
	c.ClearCache(EU)
	var check lookup.FilterCheck
	for index := &c.GetShard(EU).Index; index.CountUncheckedSegments(&check) > 0; {
		require.NoError(c.T, c.RepeatAfterMisses(func() error { return index.RunFilterCheckStep(&check) }))
	}
	return check.HasOmittedKeys
}

func TestSuccessorFindsTheArchivedIDsOfARetiredRegion(t *testing.T) {
	c := NewArchivingCluster(t)
	writes, _ := archiveWritesOfEachKind(c)
	require.Empty(t, listUnknownIDs(c, writes))
	require.False(t, hasOmittedKeys(c))
}

func TestFilterCheckFailsExactlyIfASegmentOfClusterVersion4MissesAnID(t *testing.T) {
	for _, test := range []struct {
		name           string
		mintName       func(c *ArchivingCluster) string
		hasOmittedKeys bool
	}{
		{"on time", func(c *ArchivingCluster) string { return mintTimeOrderedNames(c.Now)[1] }, false},
		{"plain", func(*ArchivingCluster) string { return "plain" }, true},
		{"future-dated", func(c *ArchivingCluster) string { return mintTimeOrderedNames(c.Now + uint64(time.Hour))[0] }, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := NewArchivingCluster(t)
			var writes []ledger.Write
			for range 2100 { // More than one step reads.
				c.Now += uint64(time.Millisecond)
				writes = append(writes, NewDeposit(mintTimeOrderedNames(c.Now)[0], 1))
				c.RequireResult(writes[len(writes)-1])
			}
			writes = append(writes, NewDeposit(test.mintName(c), 1))
			c.RequireResult(writes[len(writes)-1])
			c.Replicate()
			c.OmitsForeignPayments = true
			c.ArchiveHistory(EU)
			c.OmitsForeignPayments = false
			require.Equal(t, test.hasOmittedKeys, len(listUnknownIDs(c, writes)) > 0)
			require.Equal(t, test.hasOmittedKeys, hasOmittedKeys(c))
		})
	}
}
