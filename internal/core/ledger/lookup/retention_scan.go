package lookup

import (
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	// A step of the scan visits holdsPerScanStep open holds, or reads holdReadsPerScanStep of them.
	holdsPerScanStep     = 4096
	holdReadsPerScanStep = 32
)

// retentionScan finds the open holds that RetainedHolds lacks, since they were posted before the first seal.
type retentionScan struct {
	next postings.OpenHold
	// isIncomplete means that the current pass has skipped a hold because the store fails, or, in the first pass, because it is deleted.
	isIncomplete, isFinished bool
	// hasAdded means that the current pass has added a hold.
	hasAdded bool
}

// retentionCoverage tells whether the holds that the scan has added survive a restart.
type retentionCoverage struct {
	// hasPassed means that the scan has visited every open hold.
	hasPassed bool
	// addedCount counts the passes that have added holds. startedCount is its value at the start of the last image, and imagedCount
	// at the start of the last complete one.
	addedCount, startedCount, imagedCount uint64
}

// IsScanned reports whether the scan has visited every open hold. The first pass fetches none that is deleted already.
func (r *RetainedHolds) IsScanned() bool { return r.coverage.hasPassed }

// IsImaged reports whether the newest image has every hold that a complete pass of the scan has added.
func (r *RetainedHolds) IsImaged() bool { return r.coverage.imagedCount == r.coverage.addedCount }

// ObserveImageStart is called before an image copies the first hold.
func (r *RetainedHolds) ObserveImageStart() { r.coverage.startedCount = r.coverage.addedCount }

// ObserveImageEnd is called once that image is complete.
func (r *RetainedHolds) ObserveImageEnd() { r.coverage.imagedCount = r.coverage.startedCount }

// HasRetentionStep reports whether RunRetentionStep has work.
func (x *Index) HasRetentionStep() bool {
	return !x.RetainedHolds.scan.isFinished && x.history.Archive.CountSegments() > 0
}

// RunRetentionStep retains the next of openHolds. It must be repeated after an archive.Miss. If isPassOver, HasRetentionStep tells whether
// the skipped holds need another pass.
func (x *Index) RunRetentionStep(openHolds *holds.Tree) (isPassOver bool, err error) {
	scan, visitCount, readCount := &x.RetainedHolds.scan, 0, 0
	isPassOver = true
	var firstOffset uint64
	if !x.RetainedHolds.IsScanned() {
		firstOffset = x.history.GetOwnStreamEnd(x.history.Archive.DeletedCount)
	}
	openHolds.AscendFrom(scan.next, func(open postings.OpenHold) bool {
		scan.next, visitCount = open, visitCount+1
		isPassOver = visitCount <= holdsPerScanStep && readCount < holdReadsPerScanStep
		if isPassOver && x.RetainedHolds.FindByOffset(open.Offset) == nil {
			if open.Offset < firstOffset {
				scan.isIncomplete = true
				return true
			}
			readCount++
			err = x.RunWithoutPeers(func() error { return x.retainOpenHold(open.Offset) })
			if miss := archive.FindMiss(err); miss != nil && miss.IsFailing {
				scan.isIncomplete, err = true, nil
			}
			isPassOver = err == nil
		}
		return isPassOver
	})
	if isPassOver {
		if scan.hasAdded {
			x.RetainedHolds.coverage.addedCount++
		}
		*scan, x.RetainedHolds.coverage.hasPassed = retentionScan{isFinished: !scan.isIncomplete}, true
	}
	return isPassOver, err
}

// retainOpenHold retains the hold at offset with the follow-ups that pruneHold would leave, or nothing. Of the holds that a restore has
// changed, it retains only those with a restatement.
func (x *Index) retainOpenHold(offset uint64) error {
	var record postings.Record
	if err := x.readOwnPosting(offset, &record); err != nil || x.accounts.IsForeign(record.Account) {
		return err
	}
	name, expiryBase := record.PaymentName.String(), record.GetSequence()
	isAdjusted := record.Kind == postings.KindAdjustment
	if isAdjusted {
		name = string(record.GetRelatedName())
	}
	var collected Index
	key := record.Account
	collectRecord := func() bool {
		isPlain := len(x.candidates) == 1 && record.Role == 0 && !record.IsRefused()
		if isPlain {
			collected.RetainHoldPosting(&record, x.accounts.GetRow(key), postings.Link(x.candidates[0]))
		}
		return isPlain
	}
	found, err := x.FindPayment(x.accounts.GetAccountID(key), x.region, []byte(name), &record)
	if isAdjusted && !x.RetainedHolds.IsScanned() && archive.FindMiss(err) != nil {
		// The offset is that of a local adjustment, but the hold's own posting needs the store, so a later pass fetches it.
		x.RetainedHolds.scan.isIncomplete = true
		return nil
	}
	if !found || record.Kind != postings.KindHold {
		return err
	}
	first := record
	if !collectRecord() {
		hold := Hold{Record: record, Base: record}
		if err := x.loadRestatement(x.accounts.GetAccountID(key), &hold); err != nil || !hold.Base.IsRestatement() {
			return err
		}
		// FindPayment expands a completion, so hold.Base may differ from the stream's record.
		if err := x.readOwnPosting(hold.Base.Offset, &record); err != nil {
			return err
		}
		collected.RetainHoldPosting(&record, x.accounts.GetRow(key), 0)
	}
	sibling := postings.Posting{Kind: postings.KindVoid, Account: key, Detail: postings.AppendVoidDetail(nil, name, 0)}
	base, last := record.GetSequence(), record
	if _, err := x.FindLastFollowUp(&sibling, x.region, base, &last); err != nil {
		return err
	}
	for _, sequence := range listProbedSequences(last.GetSequence(), base, expiryBase) {
		if sequence <= base {
			continue
		}
		if found, err := x.FindFollowUp(&sibling, x.region, sequence, &record); !found || !collectRecord() {
			return err
		}
	}
	encoded := collected.RetainedHolds.FindByOffset(offset)
	isEarliest, err := x.searchEarlierCopies(&first)
	if err != nil {
		return err
	}
	if isEarliest && encoded != nil {
		encoded = appendEarliestCopyMarker(encoded)
	}
	if x.RetainedHolds.AddHold(encoded); x.RetainedHolds.FindByOffset(offset) != nil {
		x.RetainedHolds.scan.hasAdded = true
	}
	return nil
}
