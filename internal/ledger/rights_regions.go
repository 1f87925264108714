package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
)

// RegionList holds an account's rights regions, its home first. The zero value is the default, which allows every region.
type RegionList struct {
	count   uint8
	regions [config.MaxRegions]uint8
}

// NewRegionList copies a list with one region index per byte.
func NewRegionList(regions []byte) (list RegionList) {
	list.count = uint8(copy(list.regions[:], regions))
	return list
}

// GetRegions returns one region index per byte.
func (r *RegionList) GetRegions() []byte { return r.regions[:r.count] }

// Allows reports whether rights may be kept in region.
func (r *RegionList) Allows(region int) bool {
	return r.count == 0 || slices.Contains(r.GetRegions(), uint8(region))
}

// GetHome returns the first region, or owner by default.
func (r *RegionList) GetHome(owner int) int {
	if r.count == 0 {
		return owner
	}
	return int(r.regions[0])
}

// openingRegionsTag precedes the rights regions in the Detail of an opening. No share list starts with it. The value is stored.
const openingRegionsTag = 0x7f

// splitOpeningDetail returns the parts of an opening's Detail after the currency.
func splitOpeningDetail(detail []byte) (regions, shareList []byte) {
	if len(detail) <= currencySize || detail[currencySize] != openingRegionsTag {
		return nil, detail[min(currencySize, len(detail)):]
	}
	reader := codec.NewReader(detail[currencySize+1:])
	return reader.ReadBytes(), reader.GetUnread()
}

// GetRightsRegions returns the regions that an opening or a rights change names, one index per byte.
func (p *Posting) GetRightsRegions() (regions []byte) {
	switch {
	case p.Kind == KindRightsChange:
		regions = p.Detail
	case p.Kind == KindOpening:
		regions, _ = splitOpeningDetail(p.Detail)
	case p.completesOpening():
		regions, _ = splitOpeningDetail(p.Derived)
	}
	return regions
}

// GetDecisionTime returns the timestamp that orders a rights change among those of its account. A replay keeps that of the
// lost write in Derived, so that it does not undo a later change.
func (p *Posting) GetDecisionTime() cut.Timestamp {
	if p.Kind == KindRightsChange && len(p.Derived) == 8 {
		return binary.LittleEndian.Uint64(p.Derived)
	}
	return p.Timestamp
}

// IsPlacementOnly reports whether p places rights without being a write that has an ID.
func (p *Posting) IsPlacementOnly() bool {
	return p.Kind == KindHint || (p.Kind == KindRightsChange && p.PaymentName.isEqual(new(Name)))
}

// prepareRightsChange is checkWrite for a rights change.
func (l *Ledger) prepareRightsChange(write *Write, exists bool) Result {
	if write.Answer != nil {
		write.Derived = binary.LittleEndian.AppendUint64(nil, min(write.Answer.Timestamp, l.clock))
	}
	return l.checkWrite(write, write.Account, exists)
}

// appendOpeningRegions posts the rights regions of the completion of an opening, which a net change reduces to a sum. Every
// other rights change supersedes them.
func (l *Ledger) appendOpeningRegions(completion *Posting) error {
	regions := completion.GetRightsRegions()
	if len(regions) == 0 {
		return nil
	}
	return l.appendPosting(&Posting{
		Kind: KindRightsChange, Timestamp: completion.Timestamp, Account: completion.Account, Detail: regions, Derived: make([]byte, 8),
	})
}

// rightsRegister is the rights change of an account with the highest timestamp and origin. That is the same in every region,
// whatever the order of arrival.
type rightsRegister struct {
	timestamp cut.Timestamp
	origin    uint8
	regions   RegionList
}

func (t *accountTable) mergeRightsRegister(key AccountKey, account row, next rightsRegister) {
	if current := t.rightsRegisters[key]; cmp.Or(cmp.Compare(next.timestamp, current.timestamp), cmp.Compare(next.origin, current.origin)) >= 0 {
		account[2] |= rowHasRightsRegister
		t.rightsRegisters[key], t.hasPlacements = next, true
	}
}

// setOpeningRegions stores regions after the ID of account, which must be the last one added. So they cost other accounts nothing.
func (t *accountTable) setOpeningRegions(account row, regions RegionList) {
	if regions.count > 0 {
		idChunk := &t.idChunks[len(t.idChunks)-1]
		*idChunk = append(append(*idChunk, regions.count), regions.GetRegions()...)
		account[2] |= rowOpenedWithRegions
		t.hasPlacements = true
	}
}

func (t *accountTable) getOpeningRegions(account row) []byte {
	position := account[2]&idPositionMask + 1 + uint64(len(t.getID(account)))
	stored := t.idChunks[position/idChunkSize][position%idChunkSize:]
	return stored[1 : 1+stored[0]]
}

func (t *accountTable) getRightsRegions(key AccountKey, account row) RegionList {
	switch {
	case account[2]&rowHasRightsRegister != 0:
		return t.rightsRegisters[key].regions
	case account[2]&rowOpenedWithRegions != 0:
		return NewRegionList(t.getOpeningRegions(account))
	default:
		return RegionList{}
	}
}
