package archive

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"
)

// Section is a byte sequence of a segment, with objects of its own. The zero Section is for uploads that are no segments.
type Section uint8

const (
	// SectionStreams has the bytes that other regions store too.
	SectionStreams Section = 1 + iota
	// SectionLocal has the logs of this region alone, and the index. A checksum of each object of SectionStreams follows them.
	SectionLocal
	// SectionFilterKeys has the keys for the filter.
	SectionFilterKeys
	dataSectionCount = iota

	// Object n of a parity section is the XOR of the objects of group n of the section that is dataSectionCount lower.
	objectsPerGroup   = 8
	objectPayloadSize = pagesPerObject * pagePayloadSize
)

// GetParity returns the section with the parity of s.
func (s Section) GetParity() Section { return s + dataSectionCount }

func (s Section) isParity() bool { return s > dataSectionCount }

// Segment describes the objects of a verified upload. Its Location has no Section.
type Segment struct {
	Location
	// Sizes has the number of bytes that were appended to each section, from SectionStreams on.
	Sizes [dataSectionCount]uint64
}

// ObjectID identifies an object of a segment.
type ObjectID struct {
	Location
	Index uint64
}

func (o ObjectID) getFirstPage() pageID { return pageID{o.Location, o.Index * pagesPerObject} }

// GetName returns the object's name in the Store.
func (o ObjectID) GetName() string { return o.getFirstPage().getObjectName() }

// SelectSection returns l with another section.
func (l Location) SelectSection(section Section) Location {
	l.Section = section
	return l
}

func countObjects(size uint64) uint64 { return (size + objectPayloadSize - 1) / objectPayloadSize }

func (s *Segment) getSectionSize(section Section) uint64 {
	switch {
	case section == 0 || section > 2*dataSectionCount:
		return 0
	case section.isParity():
		size := s.getSectionSize(section - dataSectionCount)
		return size/(objectsPerGroup*objectPayloadSize)*objectPayloadSize + min(size%(objectsPerGroup*objectPayloadSize), objectPayloadSize)
	case section == SectionLocal:
		return s.Sizes[SectionLocal-1] + checksumSize*countObjects(s.Sizes[SectionStreams-1])
	default:
		return s.Sizes[section-1]
	}
}

// HasObject reports whether id is one of ListObjects.
func (s *Segment) HasObject(id ObjectID) bool {
	return id.SelectSection(0) == s.Location && id.Index < countObjects(s.getSectionSize(id.Section))
}

// GetPayloadSize returns the size of an object without its checksums.
func (s *Segment) GetPayloadSize(id ObjectID) int {
	return int(min(s.getSectionSize(id.Section)-id.Index*objectPayloadSize, objectPayloadSize))
}

// ListObjects returns all objects, with those of the parity.
func (s *Segment) ListObjects() (objects []ObjectID) {
	for section := SectionStreams; section <= 2*dataSectionCount; section++ {
		for index := range countObjects(s.getSectionSize(section)) {
			objects = append(objects, ObjectID{s.SelectSection(section), index})
		}
	}
	return objects
}

// SegmentUpload stores the sections of a segment and their parity.
type SegmentUpload struct {
	store   Store
	segment Segment
	// uploads is indexed by section, from SectionStreams on.
	uploads [2 * dataSectionCount]*Upload
	// parities has the XOR of the current group of each section.
	parities        [dataSectionCount][]byte
	streamChecksums []uint32

	// undeleted has the objects that DeleteObjects has yet to remove, after its first call.
	undeleted        []ObjectID
	isDeleting       bool
	hasPendingDelete bool
	retryTime        time.Duration
}

// NewSegmentUpload returns a SegmentUpload without content.
func NewSegmentUpload(store Store, location Location) *SegmentUpload {
	u := &SegmentUpload{store: store, segment: Segment{Location: location}}
	for index := range u.uploads {
		u.uploads[index] = NewUpload(store, location.SelectSection(Section(index+1)))
	}
	return u
}

// HasRoom reports whether the caller should append more.
func (u *SegmentUpload) HasRoom() bool {
	pendingCount := 0
	for _, upload := range u.uploads {
		pendingCount += upload.pendingCount
	}
	return !u.uploads[0].isClosed && pendingCount < maxPendingObjects
}

// IsVerified reports whether the store has returned the whole content.
func (u *SegmentUpload) IsVerified() bool {
	return !slices.ContainsFunc(u.uploads[:], func(upload *Upload) bool { return !upload.IsVerified() })
}

// Append copies data to the end of a section.
func (u *SegmentUpload) Append(section Section, data []byte) {
	u.uploads[section-1].Append(data)
	for size, parity := &u.segment.Sizes[section-1], &u.parities[section-1]; len(data) > 0; {
		start := int(*size % objectPayloadSize)
		part := data[:min(len(data), objectPayloadSize-start)]
		if section == SectionStreams {
			if start == 0 {
				u.streamChecksums = append(u.streamChecksums, 0)
			}
			checksum := &u.streamChecksums[len(u.streamChecksums)-1]
			*checksum = crc32.Update(*checksum, castagnoliTable, part)
		}
		if start == len(*parity) {
			*parity = append(*parity, part...)
		} else {
			subtle.XORBytes((*parity)[start:], (*parity)[start:], part)
		}
		if *size, data = *size+uint64(len(part)), data[len(part):]; *size%(objectsPerGroup*objectPayloadSize) == 0 {
			u.uploads[section-1+dataSectionCount].Append(*parity)
			*parity = (*parity)[:0]
		}
	}
}

// Close ends the segment.
func (u *SegmentUpload) Close() {
	for _, checksum := range u.streamChecksums {
		u.Append(SectionLocal, binary.LittleEndian.AppendUint32(nil, checksum))
	}
	for index, parity := range u.parities {
		u.uploads[index+dataSectionCount].Append(parity)
	}
	for _, upload := range u.uploads {
		upload.Close()
	}
	u.parities = [dataSectionCount][]byte{}
}

// Tick is Upload.Tick for all sections.
func (u *SegmentUpload) Tick(now time.Duration) (failureDuration time.Duration) {
	for _, upload := range u.uploads {
		failureDuration = max(failureDuration, upload.Tick(now))
	}
	return failureDuration
}

// DeleteObjects replaces Tick once the upload is abandoned. It reports whether the store has none of its objects anymore.
func (u *SegmentUpload) DeleteObjects(now time.Duration) (isFinished bool) {
	if slices.ContainsFunc(u.uploads[:], func(upload *Upload) bool { return upload.pendingCount > len(upload.failed) }) {
		return false
	}
	if !u.isDeleting {
		u.isDeleting, u.undeleted = true, u.segment.ListObjects()
	}
	if len(u.undeleted) > 0 && !u.hasPendingDelete && now >= u.retryTime {
		u.hasPendingDelete = true
		u.store.DeleteObject(u.undeleted[0].GetName(), func(err error) {
			if u.hasPendingDelete = false; err == nil {
				u.undeleted = u.undeleted[1:]
			} else {
				u.retryTime = now + RetryDelay
			}
		})
	}
	return len(u.undeleted) == 0
}
