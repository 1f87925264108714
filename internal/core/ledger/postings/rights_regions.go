package postings

import (
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// GetRightsRegions returns the regions that an opening or a rights change names, one index per byte.
func (p *Posting) GetRightsRegions() (regions []byte) {
	switch {
	case p.Kind == KindRightsChange:
		regions = p.Detail
	case p.Kind == KindOpening:
		regions, _ = splitOpeningDetail(p.Detail)
	case p.CompletesOpening():
		regions, _ = splitOpeningDetail(p.Derived)
	}
	return regions
}

// GetDecisionTime returns the timestamp that orders a rights change or a closure among those of its account. A replay keeps that of the
// lost write in Derived, so that it does not undo a later change.
func (p *Posting) GetDecisionTime() cut.Timestamp {
	if (p.Kind == KindRightsChange || p.Kind == KindClosure) && len(p.Derived) == 8 {
		return binary.LittleEndian.Uint64(p.Derived)
	}
	return p.GetFeedTimestamp()
}

// IsPlacementOnly reports whether p places rights without being a write that has an ID.
func (p *Posting) IsPlacementOnly() bool {
	return p.Kind == KindHint || (p.Kind == KindRightsChange && p.PaymentName.IsEqual(new(Name)))
}

// RegionList holds an account's rights regions, its home first. The zero value is the default, which allows every region.
type RegionList struct {
	Count   uint8
	regions [config.MaxRegions]uint8
}

// GetRegions returns one region index per byte.
func (r *RegionList) GetRegions() []byte { return r.regions[:r.Count] }

// Allows reports whether rights may be kept in region.
func (r *RegionList) Allows(region int) bool {
	return r.Count == 0 || slices.Contains(r.GetRegions(), uint8(region))
}

// GetHome returns the first region, or owner by default.
func (r *RegionList) GetHome(owner int) int {
	if r.Count == 0 {
		return owner
	}
	return int(r.regions[0])
}

// AddRegion appends region, unless the list has it.
func (r *RegionList) AddRegion(region int) {
	if !slices.Contains(r.GetRegions(), uint8(region)) {
		r.regions[r.Count], r.Count = uint8(region), r.Count+1
	}
}

// NewRegionList copies a list with one region index per byte.
func NewRegionList(regions []byte) (list RegionList) {
	list.Count = uint8(copy(list.regions[:], regions))
	return list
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

// AppendHintDetail appends the Detail of a hint.
func AppendHintDetail(buffer []byte, region int, durationSeconds uint32) []byte {
	return binary.AppendUvarint(append(buffer, byte(region)), uint64(durationSeconds))
}
