package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A page is a range of a section's bytes and then a checksum of those and of the page's position. Only a section's last page
// is shorter than PageSize.
const (
	checksumSize    = 4
	pagePayloadSize = PageSize - checksumSize
	pagesPerObject  = MaxObjectSize / PageSize
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Location identifies a section of one upload of a segment.
type Location struct {
	Shard            int
	Number, UploadID uint64
	Section          Section
}

type pageID struct {
	Location
	index uint64
}

func (p pageID) getObjectName() string {
	if p.Number >= firstSlotNumber {
		return fmt.Sprintf("shard-%d/slot-%d-%d", p.Shard, p.Number-firstSlotNumber, p.index/pagesPerObject)
	}
	return fmt.Sprintf("shard-%d/%08d-%016x-%d-%d", p.Shard, p.Number, p.UploadID, p.Section, p.index/pagesPerObject)
}

func (p pageID) getObject() ObjectID { return ObjectID{p.Location, p.index / pagesPerObject} }

func (p pageID) computeChecksum(payload []byte) uint32 {
	return crc32.Update(uint32(p.UploadID+p.index)+uint32(p.Section)<<24, castagnoliTable, payload)
}

// verifyPage returns the payload of an encoded page, or nil if it is damaged.
func (p pageID) verifyPage(page []byte) []byte {
	size := len(page) - checksumSize
	if size <= 0 || binary.LittleEndian.Uint32(page[size:]) != p.computeChecksum(page[:size]) {
		return nil
	}
	return page[:size]
}
