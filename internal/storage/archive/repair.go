package archive

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/storage"
)

// IsDamage reports whether the error of a read means that the object is damaged or missing.
func IsDamage(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, os.ErrNotExist)
}

// readPages passes the verified payload of at most pageCount pages of an object, from its page first, to done.
func (s *Segment) readPages(store Store, id ObjectID, first, pageCount int, done func(payload []byte, err error)) {
	size := min(s.GetPayloadSize(id)-first*pagePayloadSize, pageCount*pagePayloadSize)
	store.GetRange(id.GetName(), first*PageSize, pageCount*PageSize, func(data []byte, err error) {
		payload, page := make([]byte, 0, size), id.getFirstPage()
		page.index += uint64(first)
		for encoded := range slices.Chunk(data, PageSize) {
			payload, page.index = append(payload, page.verifyPage(encoded)...), page.index+1
		}
		if err == nil && len(payload) != size {
			err = fmt.Errorf("%d of %d bytes have a valid checksum: %w", len(payload), size, storage.ErrCorrupt)
		}
		done(payload, err)
	})
}

// scrubPageCount is the size of one read of the scrub.
const scrubPageCount = 8

// ScrubObject verifies a random part of an object.
func (s *Segment) ScrubObject(store Store, id ObjectID, random *rand.Rand, done func(err error)) {
	chunk := random.IntN(s.GetPayloadSize(id)) / (scrubPageCount * pagePayloadSize)
	s.readPages(store, id, chunk*scrubPageCount, scrubPageCount, func(_ []byte, err error) { done(err) })
}

// repairUploadTimeout is for how long the attempts to write and read back an object may fail. Other repairs wait meanwhile.
const repairUploadTimeout = 4 * RetryDelay

// ErrRepairNotVerified is the error of a Repair whose object the store has not taken, or not returned afterwards.
var ErrRepairNotVerified = errors.New("the store does not return the rewritten object")

// StreamFetcher passes a range of a segment's SectionStreams, as another region stores it, to done.
type StreamFetcher func(offset uint64, length int, done func(data []byte, err error))

// Repair rewrites a damaged or missing object. It takes the payload from the other objects of its parity group. If one of those
// is damaged or unreadable too, it fetches the object from another region: from its streams, or from the mirror that it keeps.
type Repair struct {
	store        Store
	segment      Segment
	id           ObjectID
	fetchStreams StreamFetcher
	upload       *Upload
	isFinished   bool
	err          error
	// isUnreadable means that the object's read has failed with an error that may be an outage of the store.
	isUnreadable bool
	// isStoreProbed means that the store has served an object after such an error of another member of the parity group.
	isStoreProbed bool

	// FetchMirror and OtherSegments may be set right after StartRepair. Those show that the store is up if the whole segment is unreadable.
	FetchMirror   MirrorFetcher
	OtherSegments []Segment
	// IsFromPeer means that the payload came from another region.
	IsFromPeer bool
	// Blocker is a damaged or unreadable object that has kept the repair from using the parity, if its Section is not 0.
	Blocker ObjectID
}

// StartRepair starts the repair of id, which must be an object of segment.
func StartRepair(store Store, segment Segment, id ObjectID, fetchStreams StreamFetcher) *Repair {
	r := &Repair{store: store, segment: segment, id: id, fetchStreams: fetchStreams}
	segment.readPages(store, id, 0, pagesPerObject, func(_ []byte, err error) {
		if r.isUnreadable = err != nil && !IsDamage(err); err != nil {
			r.addObjects(make([]byte, segment.GetPayloadSize(id)), r.listOtherMembers())
		} else {
			r.finishRepair(nil)
		}
	})
	return r
}

// Tick repeats a failed write, and reports whether the repair has ended. Without an error, the object is intact.
func (r *Repair) Tick(now time.Duration) (isFinished bool, err error) {
	if r.upload != nil {
		if r.upload.Tick(now) >= repairUploadTimeout {
			return true, ErrRepairNotVerified
		}
		return r.upload.IsVerified(), nil
	}
	return r.isFinished, r.err
}

// HasWritten reports whether the object was found damaged, and has been replaced.
func (r *Repair) HasWritten() bool { return r.upload != nil && r.upload.IsVerified() }

// HasReadError reports whether the read of an object has failed for another reason than damage.
func (r *Repair) HasReadError() bool { return r.isUnreadable || r.isStoreProbed }

func (r *Repair) finishRepair(err error) { r.isFinished, r.err = true, err }

func (r *Repair) listOtherMembers() []ObjectID {
	section, group := r.id.Section, r.id.Index/objectsPerGroup
	if section.isParity() {
		section, group = section-dataSectionCount, r.id.Index
	}
	members := []ObjectID{{r.id.SelectSection(section.GetParity()), group}}
	for index := range uint64(objectsPerGroup) {
		members = append(members, ObjectID{r.id.SelectSection(section), group*objectsPerGroup + index})
	}
	return slices.DeleteFunc(members, func(member ObjectID) bool { return member == r.id || !r.segment.HasObject(member) })
}

func (r *Repair) addObjects(sum []byte, members []ObjectID) {
	if len(members) == 0 {
		r.confirmFailure(func() { r.writeObject(sum) })
		return
	}
	r.segment.readPages(r.store, members[0], 0, pagesPerObject, func(payload []byte, err error) {
		switch {
		case err == nil:
			subtle.XORBytes(sum, sum, payload)
			r.addObjects(sum, members[1:])
		case !IsDamage(err) && !r.isStoreProbed:
			r.probeStore(r.listProbes(members[0]), fmt.Errorf("read %s: %w", members[0].GetName(), err), func() { r.addObjects(sum, members) })
		case r.id.Section == SectionStreams:
			r.confirmFailure(r.fetchFromPeer)
		case r.id.Section.isMirrored() && r.FetchMirror != nil:
			r.confirmFailure(func() { r.fetchFromMirror(members[0]) })
		default:
			r.confirmFailure(func() { r.failOnObject(members[0], err) })
		}
	})
}

// confirmFailure calls proceed unless an unreadable object has become intact. The store has answered for another object since the first
// failure, so a second one is not an outage.
func (r *Repair) confirmFailure(proceed func()) {
	if !r.isUnreadable {
		proceed()
		return
	}
	r.segment.readPages(r.store, r.id, 0, pagesPerObject, func(_ []byte, err error) {
		if err != nil {
			proceed()
		} else {
			r.finishRepair(nil)
		}
	})
}

// listProbes returns one object of each section, except for the repaired one and failed, and then one of each of OtherSegments.
func (r *Repair) listProbes(failed ObjectID) (probes []checkedObject) {
	others := slices.DeleteFunc(r.segment.ListObjects(), func(id ObjectID) bool { return id == r.id || id == failed })
	for _, id := range slices.CompactFunc(others, func(a, b ObjectID) bool { return a.Section == b.Section }) {
		probes = append(probes, checkedObject{&r.segment, id})
	}
	for _, other := range r.OtherSegments {
		if objects := other.ListObjects(); len(objects) > 0 {
			probes = append(probes, checkedObject{&other, objects[0]})
		}
	}
	return probes
}

// probeStore calls proceed once the store has served one of probes. Otherwise it may be down, and the repair ends with cause.
func (r *Repair) probeStore(probes []checkedObject, cause error, proceed func()) {
	if len(probes) == 0 {
		r.finishRepair(cause)
		return
	}
	probes[0].segment.readPages(r.store, probes[0].id, 0, 1, func(_ []byte, err error) {
		if r.isStoreProbed = err == nil; r.isStoreProbed {
			proceed()
		} else {
			r.probeStore(probes[1:], cause, proceed)
		}
	})
}

func (r *Repair) failOnObject(id ObjectID, err error) {
	if IsDamage(err) || r.isStoreProbed {
		r.Blocker = id
	}
	r.finishRepair(fmt.Errorf("read %s: %w", id.GetName(), err))
}

func (r *Repair) fetchFromPeer() {
	r.readLocalSection(nil, r.segment.Sizes[SectionLocal-1]+checksumSize*r.id.Index, checksumSize, func(checksum []byte) {
		r.fetchStreams(r.id.Index*objectPayloadSize, r.segment.GetPayloadSize(r.id), func(payload []byte, err error) {
			if err == nil && crc32.Checksum(payload, castagnoliTable) != binary.LittleEndian.Uint32(checksum) {
				err = errors.New("the streams of the other region have another checksum")
			}
			if r.IsFromPeer = true; err != nil {
				r.finishRepair(err)
			} else {
				r.writeObject(payload)
			}
		})
	})
}

// readLocalSection extends data from offset on until it has length bytes, and passes it to done. An error ends the repair.
func (r *Repair) readLocalSection(data []byte, offset uint64, length int, done func(data []byte)) {
	if len(data) >= length {
		done(data)
		return
	}
	id := ObjectID{r.id.SelectSection(SectionLocal), offset / objectPayloadSize}
	r.segment.readPages(r.store, id, int(offset%objectPayloadSize/pagePayloadSize), 1, func(payload []byte, err error) {
		if err != nil {
			r.failOnObject(id, err)
			return
		}
		part := payload[offset%pagePayloadSize:]
		r.readLocalSection(append(data, part...), offset+uint64(len(part)), length, done)
	})
}

func (r *Repair) writeObject(payload []byte) {
	r.upload = &Upload{store: r.store, page: r.id.getFirstPage()}
	r.upload.Append(payload)
	r.upload.Close()
}
