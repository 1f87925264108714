package holds

import (
	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/base/slab"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// treeDegree puts 31 to 63 holds in a node.
	treeDegree = 32
	// verifiedHoldsPerStep is the number of holds that one call of Tree.VerifyNextHolds reads.
	verifiedHoldsPerStep = 4096
)

// Item is an element of a Tree. It has no pointer.
type Item struct {
	postings.OpenHold
	// slot has the hold's state, and stateHash its hash. slot is 0 only for a hold from an image of cluster version 5 or earlier, until its
	// state has been read from the history.
	slot      slab.ID
	stateHash uint64
}

func isBefore(a, b postings.OpenHold) bool {
	return a.Deadline < b.Deadline || (a.Deadline == b.Deadline && a.Offset < b.Offset)
}

func (i Item) computeHash() uint64 {
	return postings.MixHash(postings.MixHash(i.Deadline, i.Offset), uint64(i.slot)^i.stateHash)
}

// Tree orders holds by deadline. It has a checksum, by which it finds damage in memory.
type Tree struct {
	// Items may be changed only by the methods of Tree.
	Items  *btree.BTreeG[Item]
	states slab.Slab
	// byAccount has the holds with a State.
	byAccount *btree.BTreeG[accountHold]
	// checksum is the sum of the hashes of Items.
	checksum uint64
	pass     verificationPass
	// statelessCount is the number of items without a State. None precedes firstStateless.
	statelessCount int
	firstStateless postings.OpenHold
}

type accountHold struct {
	account postings.AccountKey
	postings.OpenHold
}

func isBeforeByAccount(a, b accountHold) bool {
	return a.account < b.account || (a.account == b.account && isBefore(a.OpenHold, b.OpenHold))
}

// verificationPass reads a copy-on-write clone, which later changes of the tree do not affect.
type verificationPass struct {
	// clone is nil between two passes.
	clone *btree.BTreeG[Item]
	next  Item
	// The remaining fields describe the holds of clone from next on, if it is intact.
	remainingChecksum uint64
	remainingCount    int
}

func newTree() *Tree {
	return &Tree{
		Items:     btree.NewG(treeDegree, func(a, b Item) bool { return isBefore(a.OpenHold, b.OpenHold) }),
		byAccount: btree.NewG(treeDegree, isBeforeByAccount),
	}
}

// Put adds hold, or replaces its state, which may be empty.
func (t *Tree) Put(hold postings.OpenHold, state State) {
	item := Item{hold, t.states.Add(state), xxhash.Sum64(state)}
	if replaced, found := t.Items.ReplaceOrInsert(item); found {
		t.forgetItem(replaced)
	}
	if t.checksum += item.computeHash(); item.slot == 0 {
		t.statelessCount, t.firstStateless = t.statelessCount+1, postings.OpenHold{}
	} else {
		t.byAccount.ReplaceOrInsert(accountHold{state.getAccount(), hold})
	}
}

// Delete removes hold if t has it.
func (t *Tree) Delete(hold postings.OpenHold) {
	if deleted, found := t.Items.Delete(Item{OpenHold: hold}); found {
		t.forgetItem(deleted)
	}
}

func (t *Tree) forgetItem(item Item) {
	if t.checksum -= item.computeHash(); item.slot == 0 {
		t.statelessCount--
	} else {
		t.byAccount.Delete(accountHold{State(t.states.Get(item.slot)).getAccount(), item.OpenHold})
	}
	t.states.Free(item.slot)
}

// Clear removes all holds.
func (t *Tree) Clear() { *t = *newTree() }

// FindState returns the state of hold, which is valid until t changes, and whether t has hold.
func (t *Tree) FindState(hold postings.OpenHold) (State, bool) {
	item, found := t.Items.Get(Item{OpenHold: hold})
	return t.states.Get(item.slot), found
}

// VisitStates is AscendFrom with the result of FindState.
func (t *Tree) VisitStates(first postings.OpenHold, visit func(hold postings.OpenHold, state State) bool) {
	t.Items.AscendGreaterOrEqual(Item{OpenHold: first}, func(item Item) bool { return visit(item.OpenHold, t.states.Get(item.slot)) })
}

// ListHolds returns all holds in order.
func (t *Tree) ListHolds() (holds []postings.OpenHold) {
	t.Ascend(func(hold postings.OpenHold) bool {
		holds = append(holds, hold)
		return true
	})
	return holds
}

// Len returns the number of holds.
func (t *Tree) Len() int { return t.Items.Len() }

// Has reports whether t has hold.
func (t *Tree) Has(hold postings.OpenHold) bool { return t.Items.Has(Item{OpenHold: hold}) }

// Ascend calls visit with the holds in order, until it returns false.
func (t *Tree) Ascend(visit func(hold postings.OpenHold) bool) {
	t.AscendFrom(postings.OpenHold{}, visit)
}

// AscendFrom is Ascend for the holds from first on.
func (t *Tree) AscendFrom(first postings.OpenHold, visit func(hold postings.OpenHold) bool) {
	t.Items.AscendGreaterOrEqual(Item{OpenHold: first}, func(item Item) bool { return visit(item.OpenHold) })
}

// HasAllStates reports whether every hold has a State.
func (t *Tree) HasAllStates() bool { return t.statelessCount == 0 }

// ListStatelessHolds returns those without a State among the limit holds from the first such one on. It may return none while it skips others.
func (t *Tree) ListStatelessHolds(limit int) (stateless []postings.OpenHold) {
	t.Items.AscendGreaterOrEqual(Item{OpenHold: t.firstStateless}, func(item Item) bool {
		if len(stateless) == 0 {
			t.firstStateless = item.OpenHold
		}
		if item.slot == 0 {
			stateless = append(stateless, item.OpenHold)
		}
		limit--
		return limit > 0
	})
	return stateless
}

// VerifyNextHolds continues a cyclic pass over the holds. It returns false for a damaged state, and at the end of a pass whose holds differ
// from those inserted.
func (t *Tree) VerifyNextHolds() (isIntact bool) {
	pass := &t.pass
	if pass.clone == nil {
		*pass = verificationPass{clone: t.Items.Clone(), remainingChecksum: t.checksum, remainingCount: t.Len()}
	}
	count, hasMore, hasDamagedState := 0, false, false
	pass.clone.AscendGreaterOrEqual(pass.next, func(item Item) bool {
		if pass.next, hasMore = item, count == verifiedHoldsPerStep; hasMore {
			return false
		}
		count, pass.remainingCount, pass.remainingChecksum = count+1, pass.remainingCount-1, pass.remainingChecksum-item.computeHash()
		if xxhash.Sum64(t.states.Get(item.slot)) != item.stateHash {
			current, _ := t.Items.Get(item) // Another hold may have the slot by now.
			hasDamagedState = current == item
		}
		return !hasDamagedState
	})
	if hasDamagedState {
		return false
	}
	// A damaged hold can set next back, so the count bounds the pass.
	if hasMore && pass.remainingCount > 0 {
		return true
	}
	pass.clone = nil
	return !hasMore && pass.remainingCount == 0 && pass.remainingChecksum == 0
}
