// Package rebuild reconstructs the ledgers of a lost region from the streams and net changes that survive. It runs offline.
package rebuild

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Rebuilder reconstructs one shard of a region from the streams that survive. It shares only a Message with the other shards.
//
// A region's own stream lists its postings and its cuts in the order that the shard applied them, so replaying it over
// the other origins' streams reproduces the shard, and any prefix is a state that the shard really had. But the
// shards' prefixes end at different times. Up to the floor, the last cut in every prefix, each transfer has both
// halves. Above it, RunRound appends the missing ones. Nothing that survives is dropped or rewritten, since a peer may
// hold it, and since its money may have left the ledger. Streams that contradict each other give a ConflictError.
//
// The two halves of a split need not agree on their common prefix: each repairs only its own accounts, like any other two shards.
type Rebuilder struct {
	// Ledger is empty or has the state of a Point.
	Ledger     *ledger.Ledger
	ShardCount int
	// Floor is a cut whose marker all the region's own streams have, and that no replacement follows.
	Floor cut.Cut
	// PeerFloors has, for each other region that has been lost, its own component of its last floor.
	PeerFloors cut.Vector
	// HoldFloor is at most the region's component of Floor. A hold above it may have the key of a lost opening as that of its payee.
	HoldFloor cut.Timestamp
	// Coverage has, for each region of this restore whose lost postings another one has applied, the highest timestamp in such a cut.
	Coverage cut.Vector
	// LostGrants are those between all regions of this restore.
	LostGrants []LostGrant
	// DigestPostings has each Gap.DigestPosting of the shard's own stream.
	DigestPostings []*postings.Posting
	// NamePrefix, such as "restore-1", starts the names of the repairs.
	NamePrefix string
	// RunFileSteps runs the pending jobs of Ledger's files. Only a shard of an added region needs it.
	RunFileSteps func() error
	// Cluster gives the regions their names.
	Cluster *config.Cluster
	// CommittedTimestamp is that of the last record of the region's stream that is known to be committed.
	CommittedTimestamp cut.Timestamp
	// SummarizedPeriods is set by Resume and ReplayRecords, and Repairs by RunRound.
	SummarizedPeriods []SummarizedPeriod
	Repairs           []Repair
	// UncommittedWrites follow CommittedTimestamp, and have their account as PayerID. A later leader may have overwritten them.
	// They include tombstones and match records.
	UncommittedWrites []TailPosting

	// cuts holds the cuts after Floor, oldest first.
	cuts []cut.Cut
	// credits are the region's postings above Floor, and holds those above HoldFloor. expectedCredits are those that its debits imply.
	credits, expectedCredits, holds []TailPosting
	// unmatched has the payments whose half on this shard is still missing.
	unmatched    []TailPosting
	transactions tailTransactions
	// replacement is nil unless the shard's own stream has one. needsFeedCorrections means that any shard's has.
	replacement          *replacementReplay
	needsFeedCorrections bool
	// isUnordered means that the postings may precede their funding; see replaystate.State.MayPrecedeFunding.
	isUnordered bool
	grantSearch *grantSearch
	// nameCount is the number of repair names that are used or skipped.
	nameCount int
	// lastDecisionTimestamp is that of the region's last posting above Floor that is not delivered like a credit. It only rises in a stream.
	lastDecisionTimestamp cut.Timestamp
	lastOpening           lastOpening
}

// TailPosting is a credit or a hold, with the IDs of the accounts that it links.
type TailPosting struct {
	postings.Posting
	PayerID, PayeeID string
	// DeciderID is the first payer of a transaction, of which the posting may also be a part.
	DeciderID string
	Currency  money.Currency
	// IsDebitLost marks a credit that survives alone. If it is a refund's, OriginalAmount is the amount that could be refunded.
	IsDebitLost    bool
	OriginalAmount int64
}

// getRepairedAccountID returns the account of the missing half.
func (p *TailPosting) getRepairedAccountID() string {
	if p.IsDebitLost {
		return p.PayerID
	}
	return p.PayeeID
}

// ReplayRecords adds the next records of a stream to the shard. The other origins' streams must precede the region's own.
func (r *Rebuilder) ReplayRecords(origin int, records []byte) error {
	l := r.Ledger
	start := l.History.GetReceiveCursor(origin)
	if r.isDeferring() {
		start = r.replacement.deferred.GetEnd()
	}
	var err error
	if origin != l.GetRegion() {
		err = l.Apply(ledger.AppendReplicate(nil, origin, stream.Batch{Start: start, Records: records}))
	} else {
		err = visitWholeRecords(records, func(record []byte) error { return r.replayOwnRecord(record) })
	}
	if err == nil && !r.isDeferring() && l.History.GetReceiveCursor(origin) != start.Advance(records) {
		err = fmt.Errorf("%w: the replay of origin %d differs from its stream after offset %d", postings.ErrInvariant, origin, start.Offset)
	}
	return err
}

// visitWholeRecords is stream.VisitRecords, but includes the length and the running hash of each record.
func visitWholeRecords(records []byte, visit func(record []byte) error) error {
	return stream.VisitRecords(records, func([]byte) error {
		record := records[:stream.GetRecordSize(records)]
		records = records[len(record):]
		return visit(record)
	})
}

func (r *Rebuilder) replayOwnRecord(encoded []byte) error {
	l := r.Ledger
	payload, _ := stream.SplitRecord(encoded)
	if postings.IsMarker(payload) {
		marker, err := postings.DecodeMarker(payload, l.History.CountOrigins())
		if err == nil {
			err = r.replayDeferred(&marker)
		}
		if err != nil {
			return err
		}
		r.addCut(marker)
		r.lastOpening.payload = nil
		return r.applyCut(&marker)
	}
	if r.deferRecord(encoded) {
		return nil
	}
	return r.replayOwnPosting(encoded)
}

// replayOwnPosting replays a stream record that is no marker.
func (r *Rebuilder) replayOwnPosting(encoded []byte) error {
	l := r.Ledger
	var record postings.Record
	if isPosting, err := l.History.CopyOwnRecord(encoded, &record); err != nil || !isPosting {
		return err
	}
	if err := r.checkDecider(&record.Posting); err != nil {
		return err
	}
	l.RaiseClock(record.Timestamp)
	payload, _ := stream.SplitRecord(encoded)
	if err := l.ApplyRecord(&record); err != nil {
		if _, found := r.findLostOrigin(); found && !record.IsRefused() && !l.Accounts.HasAccount(record.Account) {
			return fmt.Errorf("payment %q: %w", record.PaymentName, ErrLostCause)
		}
		return err
	}
	if _, names := record.SplitDigestPosting(); names != nil {
		// An earlier restore has replaced the same gap, and its replay may follow.
		r.DigestPostings = slices.DeleteFunc(r.DigestPostings, func(other *postings.Posting) bool { return bytes.HasPrefix(other.Derived, record.Derived[:1+8]) })
	}
	r.lastOpening.observePosting(&record.Posting, payload)
	return cmp.Or(r.findLostGrant(&record.Posting), r.addTailPosting(payload))
}

func (r *Rebuilder) addCut(marker cut.Cut) {
	if marker.Number > r.GetLastCut().Number {
		r.cuts = append(r.cuts, marker)
	}
}

// addTailPosting is called with each posting of the region that the shard has applied.
func (r *Rebuilder) addTailPosting(payload []byte) error {
	l := r.Ledger
	isAboveFloor := postings.GetTimestamp(payload) > r.Floor.Vector[l.GetRegion()]
	if !isAboveFloor && (postings.Kind(payload[0]&postings.KindMask) != postings.KindHold || postings.GetTimestamp(payload) <= r.HoldFloor) {
		return nil
	}
	var posting postings.Posting
	if err := posting.Decode(bytes.Clone(payload)); err != nil {
		return err
	}
	if l.Accounts.IsForeignPosting(&posting) {
		// It may be the only record that stores the transaction of this shard's credits.
		if len(posting.Transaction) > 0 && !posting.IsRefused() {
			r.transactions.records = append(r.transactions.records, posting)
		}
		return nil
	}
	if isAboveFloor && !posting.IsDelivered() {
		r.lastDecisionTimestamp = max(r.lastDecisionTimestamp, posting.Timestamp)
	}
	accountID := string(posting.AccountID)
	if !posting.IsRefused() {
		accountID = string(l.Accounts.GetAccountID(posting.Account))
	}
	if posting.Timestamp > r.CommittedTimestamp && !posting.IsDelivered() {
		r.UncommittedWrites = append(r.UncommittedWrites, TailPosting{Posting: posting, PayerID: accountID})
	}
	if posting.IsRefused() {
		return nil
	}
	currency := l.Accounts.GetCurrency(posting.Account)
	if posting.Kind == postings.KindCredit {
		r.credits = append(r.credits, TailPosting{Posting: posting, PayerID: string(posting.Detail), PayeeID: accountID, Currency: currency})
	}
	if len(posting.Transaction) > 0 {
		r.transactions.addRecord(&posting, accountID)
		return nil
	}
	posting.VisitPayees(func(payeeID []byte, amount int64) {
		if posting.Kind == postings.KindHold {
			r.holds = append(r.holds, TailPosting{Posting: posting, PayerID: accountID, PayeeID: string(payeeID), Currency: currency})
			return
		}
		if amount == 0 {
			return // The completion of a capture only closes its hold.
		}
		credit := posting.NewCredit([]byte(accountID), posting.Timestamp)
		credit.Amount = amount
		r.expectedCredits = append(r.expectedCredits, TailPosting{Posting: credit, PayerID: accountID, PayeeID: string(payeeID), Currency: currency})
	})
	return nil
}

// Resume replaces the ReplayRecords of all that point has, after a shard has replayed its CopyTo. That may include records above the floor.
func (r *Rebuilder) Resume(point *restorepoint.Point) error {
	l := r.Ledger
	for _, period := range l.Restores.ListSummarizedPeriods() {
		r.SummarizedPeriods = append(r.SummarizedPeriods, SummarizedPeriod{Shard: l.GetShard(), After: period.After, Until: period.Until})
	}
	// Applying a cut raises the clock to its components.
	offset, err := point.FindOwnOffset(r.HoldFloor)
	if err != nil {
		return err
	}
	return r.VisitOwnRecords(offset, func(records []byte) error {
		return stream.VisitRecords(records, func(payload []byte) error {
			if postings.IsMarker(payload) {
				marker, err := postings.DecodeMarker(payload, l.History.CountOrigins())
				r.addCut(marker)
				return err
			}
			if postings.IsPadding(payload) {
				return nil
			}
			return r.addTailPosting(payload)
		})
	})
}

// VisitOwnRecords calls visit with consecutive records of the region's stream from offset on.
func (r *Rebuilder) VisitOwnRecords(offset uint64, visit func(records []byte) error) error {
	return r.visitStreamRecords(r.Ledger.GetRegion(), offset, visit)
}

func (r *Rebuilder) visitStreamRecords(origin int, offset uint64, visit func(records []byte) error) (err error) {
	for span := r.Ledger.History.GetSpan(origin, offset); err == nil && offset < span.GetEnd().Offset; {
		var records []byte
		if records, err = stream.ReadRecords(&span, offset, netchange.ScanChunkSize); err == nil {
			offset, err = offset+uint64(len(records)), visit(records)
		}
	}
	return err
}

// GetLastCut returns the newest known cut. After the last round, every shard has applied the same one.
func (r *Rebuilder) GetLastCut() cut.Cut {
	if len(r.cuts) == 0 {
		return r.Floor
	}
	return r.cuts[len(r.cuts)-1]
}

// applyCutsBefore applies the surviving cuts whose components are all below timestamp if the shard lacks them.
// A posting at timestamp can have depended on those only.
func (r *Rebuilder) applyCutsBefore(timestamp cut.Timestamp) error {
	return r.applyCutsWhile(func(next *cut.Cut) bool { return slices.Max(next.Vector[:]) < timestamp })
}

// applyCutsWhile applies the surviving cuts that the shard lacks, up to the first for which isNeeded is false.
func (r *Rebuilder) applyCutsWhile(isNeeded func(next *cut.Cut) bool) error {
	index, _ := r.findCut(r.Ledger.History.GetCut().Number + 1)
	for ; index < len(r.cuts) && isNeeded(&r.cuts[index]); index++ {
		if err := r.applyCut(&r.cuts[index]); err != nil {
			return err
		}
	}
	return nil
}

// findCut returns the index of the first element of r.cuts whose number is at least number, and whether it is equal.
func (r *Rebuilder) findCut(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(r.cuts, number, func(known cut.Cut, number uint64) int { return cmp.Compare(known.Number, number) })
}

// applyCut accepts any later cut. The numbers skip after a replacement, and in a stream from a StreamTrimmer.
func (r *Rebuilder) applyCut(next *cut.Cut) error {
	if err := r.applySeededHistory(next); err != nil {
		return err
	}
	r.Ledger.History.OverrideCut(next.Number-1, &r.Ledger.History.GetCut().Vector)
	splitsPeriod := r.Ledger.History.SplitsSummarizedPeriod(&next.Vector)
	r.setUnordered(r.isUnordered || splitsPeriod)
	err := r.Ledger.ApplyCut(next, true)
	r.setUnordered(splitsPeriod)
	return err
}

// setUnordered starts or ends a range of postings that may precede their funding. CheckShard finds a share that stays negative.
func (r *Rebuilder) setUnordered(isUnordered bool) {
	if isUnordered || r.grantSearch != nil {
		r.Ledger.Restores.SetUnorderedUntil(math.MaxUint64)
	} else if r.isUnordered {
		r.Ledger.Restores.SetUnorderedUntil(r.Ledger.GetClock())
	}
	r.isUnordered = isUnordered
}
