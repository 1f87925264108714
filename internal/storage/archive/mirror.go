package archive

import (
	"encoding/binary"
	"fmt"
)

const (
	pagesPerMirrorPart = 8
	// MirrorPartSize exceeds the size of an encoded MirrorPart.
	MirrorPartSize = pagesPerMirrorPart * PageSize
	mirrorPrefix   = "mirror-"
)

// MirrorPart is a range of an object that another region stores as an object of its own. That has the payload and a checksum.
type MirrorPart struct {
	ObjectID
	Part int
}

// isMirrored reports whether no other region has the content of s anyway. Parity follows from the others.
func (s Section) isMirrored() bool { return s == SectionLocal || s == SectionFilterKeys }

// GetMirrorName returns the name of p in the Store of another region than region, which has uploaded it.
func (p MirrorPart) GetMirrorName(region int) string {
	return fmt.Sprintf("%s%d/%s-%d", mirrorPrefix, region, p.GetName(), p.Part)
}

func (p MirrorPart) getFirstPage() pageID {
	return pageID{p.Location, p.Index*pagesPerObject + uint64(p.Part)*pagesPerMirrorPart}
}

// Decode returns the payload of an encoded part, or nil if it is damaged.
func (p MirrorPart) Decode(encoded []byte) []byte { return p.getFirstPage().verifyPage(encoded) }

func (s *Segment) listObjectParts(id ObjectID) (parts []MirrorPart) {
	for part := 0; part*pagesPerMirrorPart*pagePayloadSize < s.GetPayloadSize(id); part++ {
		parts = append(parts, MirrorPart{id, part})
	}
	return parts
}

// ListMirrorParts returns the parts of the sections that only this region has.
func (s *Segment) ListMirrorParts() (parts []MirrorPart) {
	for _, id := range s.ListObjects() {
		if id.Section.isMirrored() {
			parts = append(parts, s.listObjectParts(id)...)
		}
	}
	return parts
}

// ReadMirrorPart reads part from the segment's own store, and passes its encoding to done.
func (s *Segment) ReadMirrorPart(store Store, part MirrorPart, done func(encoded []byte, err error)) {
	s.readPages(store, part.ObjectID, part.Part*pagesPerMirrorPart, pagesPerMirrorPart, func(payload []byte, err error) {
		done(binary.LittleEndian.AppendUint32(payload, part.getFirstPage().computeChecksum(payload)), err)
	})
}

// MirrorFetcher passes the payload of a part, as another region stores it, to done.
type MirrorFetcher func(part MirrorPart, done func(payload []byte, err error))

// fetchFromMirror fetches one part at a time, since the replication shares their link. blocker is the damaged object that the parity would need.
func (r *Repair) fetchFromMirror(blocker ObjectID) {
	r.Blocker = blocker
	r.appendMirrorParts(nil, r.segment.listObjectParts(r.id))
}

func (r *Repair) appendMirrorParts(whole []byte, parts []MirrorPart) {
	r.FetchMirror(parts[0], func(payload []byte, err error) {
		switch whole = append(whole, payload...); {
		case err == nil && len(parts) > 1:
			r.appendMirrorParts(whole, parts[1:])
		case err == nil && len(whole) == r.segment.GetPayloadSize(r.id):
			r.IsFromPeer = true
			r.writeObject(whole)
		default:
			r.finishRepair(fmt.Errorf("the mirror has %d of %d bytes: %w", len(whole), r.segment.GetPayloadSize(r.id), err))
		}
	})
}
