package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"woodhaven.example/escrowdb/internal/storage"
)

// firstSlotNumber starts the values of Location.Number that name no segment. The object names of those omit the UploadID, so a later
// upload replaces them. A page of another upload fails its checksum.
const firstSlotNumber = 1 << 62

// NewSlotLocation returns the location of an upload to one of a shard's reusable slots.
func NewSlotLocation(shard, slot int, uploadID uint64) Location {
	return Location{Shard: shard, Number: firstSlotNumber + uint64(slot), UploadID: uploadID}
}

// ReadFirstPage passes the verified payload of the first page at location to done, without a cache.
func ReadFirstPage(store Store, location Location, done func(payload []byte, err error)) {
	page := pageID{Location: location}
	store.GetRange(page.getObjectName(), 0, PageSize, func(data []byte, err error) {
		payload := page.verifyPage(data)
		if err == nil && payload == nil {
			err = fmt.Errorf("page 0 of %s has a bad checksum: %w", page.getObjectName(), storage.ErrCorrupt)
		}
		done(payload, err)
	})
}

// IsSlotObject reports whether the object name belongs to a slot.
func IsSlotObject(name string) bool { return strings.Contains(name, "/slot-") }

// IsEmptySlot reports whether err, the result of a read of the object name, means only that nothing has been uploaded to its slot, or to
// its position in a mirror.
func IsEmptySlot(name string, err error) bool {
	return errors.Is(err, os.ErrNotExist) && (IsSlotObject(name) || strings.HasPrefix(name, mirrorPrefix))
}
