package accounts

import (
	"encoding/binary"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Placement is what clients have said about where an account's rights should be. It decides no outcome; see package rights.
type Placement struct {
	Regions postings.RegionList
	// Hints holds those that have not expired.
	Hints []Hint
}

// GetPlacement returns the placement of an account, with the hints that have not expired at the time now.
func (t *Table) GetPlacement(key postings.AccountKey, now cut.Timestamp) Placement {
	account := t.GetRow(key)
	placement := Placement{Regions: t.getRightsRegions(key, account)}
	if account[2]&rowHasHints != 0 {
		placement.Hints = slices.DeleteFunc(slices.Clone(t.hints[key]), func(hint Hint) bool { return hint.Deadline <= now })
	}
	return placement
}

// PlacementScan is the position of a scan over a shard's accounts. The zero value is the start.
type PlacementScan struct{ iterator Iterator }

// ScanPlacements examines the next rowCount accounts, and reports whether more follow. It calls visit for those with a local share
// that a hint may claim, or that their rights regions do not allow here.
func (t *Table) ScanPlacements(scan *PlacementScan, rowCount int, visit func(key postings.AccountKey)) (hasMore bool) {
	table, region := t, t.region
	for range rowCount {
		key, found := scan.iterator.TakeNextKey(table)
		if !found || !table.hasPlacements {
			*scan = PlacementScan{}
			return false
		}
		if account := table.GetRow(key); account[2]&rowPlacementFlags != 0 && account[rowHeaderWords+region] != 0 && !table.IsForeign(key) {
			if regions := table.getRightsRegions(key, account); account[2]&rowHasHints != 0 || !regions.Allows(region) {
				visit(key)
			}
		}
	}
	return true
}

// ScanHomeChanges is ScanPlacements for the accounts whose rights regions have been changed, and whose home has a smaller stored
// share than this region.
func (t *Table) ScanHomeChanges(scan *PlacementScan, rowCount int, visit func(key postings.AccountKey)) (hasMore bool) {
	for range rowCount {
		key, found := scan.iterator.TakeNextKey(t)
		if !found || len(t.rightsRegisters) == 0 {
			*scan = PlacementScan{}
			return false
		}
		if account := t.GetRow(key); account[2]&rowHasRightsRegister != 0 && !t.IsForeign(key) {
			regions := t.getRightsRegions(key, account)
			if t.GetStoredShare(key, account, regions.GetHome(key.GetOwner())).Clamp() < t.GetStoredShare(key, account, t.region).Clamp() {
				visit(key)
			}
		}
	}
	return true
}

// ScanLocalShares continues scan for up to rowCount accounts, and calls visit for those with a stored share of this region. If visit returns
// false, the scan pauses before that account.
func (t *Table) ScanLocalShares(scan *PlacementScan, rowCount int, visit func(key postings.AccountKey) bool) (scannedCount int, hasMore bool) {
	for ; scannedCount < rowCount; scannedCount++ {
		next := scan.iterator
		key, found := next.TakeNextKey(t)
		if !found {
			*scan = PlacementScan{}
			return scannedCount, false
		}
		if t.GetStoredShare(key, t.GetRow(key), t.region) != (money.Sum{}) && !t.IsForeign(key) && !visit(key) {
			break
		}
		scan.iterator = next
	}
	return scannedCount, true
}

// newValidRegionList omits the regions that the cluster lacks.
func (t *Table) newValidRegionList(regions []byte) postings.RegionList {
	list := postings.NewRegionList(regions)
	return postings.NewRegionList(slices.DeleteFunc(list.GetRegions(), func(region byte) bool { return int(region) >= t.regionCount }))
}

// UpdatePlacement must be called once with each hint and rights change, and with each posting of an account that has hints. It
// reports whether the placement may have changed.
func (t *Table) UpdatePlacement(record *postings.Record, account Row) bool {
	switch record.Kind {
	case postings.KindRightsChange:
		t.mergeRightsRegister(record.Account, account,
			rightsRegister{record.GetDecisionTime(), uint8(record.Origin), t.newValidRegionList(record.Detail)})
	case postings.KindHint:
		t.applyHint(record.Account, decodeHint(record))
	default:
		t.spendHint(record)
		return false
	}
	return true
}

// appendImagePlacement appends what the flags of account announce.
func (t *Table) appendImagePlacement(block []byte, key postings.AccountKey, account Row) []byte {
	if account[2]&rowOpenedWithRegions != 0 {
		block = codec.AppendBytes(block, t.getOpeningRegions(key))
	}
	if account[2]&rowHasRightsRegister != 0 {
		register := t.rightsRegisters[key]
		block = codec.AppendBytes(append(binary.LittleEndian.AppendUint64(block, register.timestamp), register.origin), register.regions.GetRegions())
	}
	if account[2]&rowHasHints != 0 {
		block = append(block, byte(len(t.hints[key])))
		for _, hint := range t.hints[key] {
			block = binary.AppendUvarint(append(block, byte(hint.Region), byte(hint.origin)), uint64(hint.Amount))
			block = binary.AppendUvarint(block, uint64(hint.SpentAmount))
			block = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(block, hint.Deadline), hint.timestamp)
		}
	}
	return block
}

func (t *Table) loadImagePlacement(reader *codec.Reader, key postings.AccountKey, account Row) {
	flags, lastRegion := account[2]&rowPlacementFlags, uint64(t.regionCount-1)
	account[2] &^= rowPlacementFlags
	if flags&rowOpenedWithRegions != 0 {
		t.setOpeningRegions(key, t.newValidRegionList(reader.ReadBytes()))
	}
	if flags&rowHasRightsRegister != 0 {
		t.mergeRightsRegister(key, account, rightsRegister{reader.ReadUint64(), reader.ReadUint8(), t.newValidRegionList(reader.ReadBytes())})
	}
	if flags&rowHasHints != 0 {
		for range reader.ReadUvarint(lastRegion + 1) {
			hint := Hint{
				Region: int(reader.ReadUvarint(lastRegion)), origin: int(reader.ReadUvarint(lastRegion)),
				Amount: int64(reader.ReadUvarint(math.MaxInt64)), SpentAmount: int64(reader.ReadUvarint(math.MaxInt64)),
				Deadline: reader.ReadUint64(), timestamp: reader.ReadUint64(),
			}
			t.setHint(key, hint, hint.Deadline)
		}
	}
}
