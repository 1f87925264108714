package holds

import (
	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// verifiedHoldsPerStep is the number of holds that one call of Tree.VerifyNextHolds reads.
const verifiedHoldsPerStep = 4096

// Tree is an ordered set of holds with a checksum, by which it finds damage in memory. Only its own methods may change BTreeG.
type Tree struct {
	*btree.BTreeG[postings.OpenHold]
	// checksum is the sum of hashHold over the holds.
	checksum uint64
	pass     verificationPass
}

// verificationPass reads a copy-on-write clone, which later changes of the tree do not affect.
type verificationPass struct {
	// clone is nil between two passes.
	clone *btree.BTreeG[postings.OpenHold]
	next  postings.OpenHold
	// The remaining fields describe the holds of clone from next on, if it is intact.
	remainingChecksum uint64
	remainingCount    int
}

func hashHold(hold postings.OpenHold) uint64 { return postings.MixHash(hold.Deadline, hold.Offset) }

// ReplaceOrInsert adds hold unless t has it.
func (t *Tree) ReplaceOrInsert(hold postings.OpenHold) {
	if _, isReplaced := t.BTreeG.ReplaceOrInsert(hold); !isReplaced {
		t.checksum += hashHold(hold)
	}
}

// Delete removes hold if t has it.
func (t *Tree) Delete(hold postings.OpenHold) {
	if _, isDeleted := t.BTreeG.Delete(hold); isDeleted {
		t.checksum -= hashHold(hold)
	}
}

// Clear removes all holds.
func (t *Tree) Clear(addNodesToFreelist bool) {
	t.BTreeG.Clear(addNodesToFreelist)
	t.checksum, t.pass = 0, verificationPass{}
}

// VerifyNextHolds continues a cyclic pass over the holds. It returns false at the end of a pass whose holds differ from those inserted.
func (t *Tree) VerifyNextHolds() (isIntact bool) {
	pass := &t.pass
	if pass.clone == nil {
		*pass = verificationPass{clone: t.Clone(), remainingChecksum: t.checksum, remainingCount: t.Len()}
	}
	count, hasMore := 0, false
	pass.clone.AscendGreaterOrEqual(pass.next, func(hold postings.OpenHold) bool {
		if pass.next, hasMore = hold, count == verifiedHoldsPerStep; !hasMore {
			count, pass.remainingCount, pass.remainingChecksum = count+1, pass.remainingCount-1, pass.remainingChecksum-hashHold(hold)
		}
		return !hasMore
	})
	// A damaged hold can set next back, so the count bounds the pass.
	if hasMore && pass.remainingCount > 0 {
		return true
	}
	pass.clone = nil
	return !hasMore && pass.remainingCount == 0 && pass.remainingChecksum == 0
}
