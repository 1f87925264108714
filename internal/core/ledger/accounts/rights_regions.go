package accounts

import (
	"cmp"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func (t *Table) mergeRightsRegister(key postings.AccountKey, account Row, next rightsRegister) {
	if current := t.rightsRegisters[key]; cmp.Or(cmp.Compare(next.timestamp, current.timestamp), cmp.Compare(next.origin, current.origin)) >= 0 {
		account[2] |= rowHasRightsRegister
		t.rightsRegisters[key], t.hasPlacements = next, true
	}
}

// setOpeningRegions stores regions after the ID of the account, which must be the last one added. So they cost other accounts nothing.
func (t *Table) setOpeningRegions(key postings.AccountKey, regions postings.RegionList) {
	if regions.Count > 0 {
		idChunk := &t.idChunks[key.GetOwner()][key.GetCounter()/RowsPerChunk]
		*idChunk = append(append(*idChunk, regions.Count), regions.GetRegions()...)
		t.GetRow(key)[2] |= rowOpenedWithRegions
		t.hasPlacements = true
	}
}

func (t *Table) getOpeningRegions(key postings.AccountKey) []byte {
	stored := t.getStoredID(key, t.GetRow(key))[1+len(t.getID(key)):]
	return stored[1 : 1+stored[0]]
}

func (t *Table) getRightsRegions(key postings.AccountKey, account Row) postings.RegionList {
	switch {
	case account[2]&rowHasRightsRegister != 0:
		return t.rightsRegisters[key].regions
	case account[2]&rowOpenedWithRegions != 0:
		return postings.NewRegionList(t.getOpeningRegions(key))
	default:
		return postings.RegionList{}
	}
}

// rightsRegister is the rights change of an account with the highest timestamp and origin. That is the same in every region,
// whatever the order of arrival.
type rightsRegister struct {
	timestamp cut.Timestamp
	origin    uint8
	regions   postings.RegionList
}
