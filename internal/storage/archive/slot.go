package archive

// firstSlotNumber starts the values of Location.Number that name no segment. The object names of those omit the UploadID, so a later
// upload replaces them. A page of another upload fails its checksum.
const firstSlotNumber = 1 << 62

// NewSlotLocation returns the location of an upload to one of a shard's reusable slots.
func NewSlotLocation(shard, slot int, uploadID uint64) Location {
	return Location{Shard: shard, Number: firstSlotNumber + uint64(slot), UploadID: uploadID}
}
