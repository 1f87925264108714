package ledger

import (
	"cmp"
	"encoding/binary"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// prepareRightsChange is checkWrite for a rights change.
func (l *Ledger) prepareRightsChange(write *Write, exists bool) Result {
	if write.Answer != nil {
		write.Derived = binary.LittleEndian.AppendUint64(nil, min(write.Answer.Timestamp, l.clock))
	}
	return l.checkWrite(write, write.Account, exists)
}

// appendOpeningRegions posts the rights regions of the completion of an opening, which a net change reduces to a sum. Every
// other rights change supersedes them.
func (l *Ledger) appendOpeningRegions(completion *postings.Posting) error {
	regions := completion.GetRightsRegions()
	if len(regions) == 0 {
		return nil
	}
	return l.appendPosting(&postings.Posting{
		Kind: postings.KindRightsChange, Timestamp: completion.Timestamp, Account: completion.Account, Detail: regions, Derived: make([]byte, 8),
	})
}

// rightsRegister is the rights change of an account with the highest timestamp and origin. That is the same in every region,
// whatever the order of arrival.
type rightsRegister struct {
	timestamp cut.Timestamp
	origin    uint8
	regions   postings.RegionList
}

func (t *accountTable) mergeRightsRegister(key postings.AccountKey, account row, next rightsRegister) {
	if current := t.rightsRegisters[key]; cmp.Or(cmp.Compare(next.timestamp, current.timestamp), cmp.Compare(next.origin, current.origin)) >= 0 {
		account[2] |= rowHasRightsRegister
		t.rightsRegisters[key], t.hasPlacements = next, true
	}
}

// setOpeningRegions stores regions after the ID of account, which must be the last one added. So they cost other accounts nothing.
func (t *accountTable) setOpeningRegions(account row, regions postings.RegionList) {
	if regions.Count > 0 {
		idChunk := &t.idChunks[len(t.idChunks)-1]
		*idChunk = append(append(*idChunk, regions.Count), regions.GetRegions()...)
		account[2] |= rowOpenedWithRegions
		t.hasPlacements = true
	}
}

func (t *accountTable) getOpeningRegions(account row) []byte {
	position := account[2]&idPositionMask + 1 + uint64(len(t.getID(account)))
	stored := t.idChunks[position/idChunkSize][position%idChunkSize:]
	return stored[1 : 1+stored[0]]
}

func (t *accountTable) getRightsRegions(key postings.AccountKey, account row) postings.RegionList {
	switch {
	case account[2]&rowHasRightsRegister != 0:
		return t.rightsRegisters[key].regions
	case account[2]&rowOpenedWithRegions != 0:
		return postings.NewRegionList(t.getOpeningRegions(account))
	default:
		return postings.RegionList{}
	}
}
