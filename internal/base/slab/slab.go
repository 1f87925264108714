// Package slab stores many byte strings without a pointer each. A node collects garbage often, and a collection takes 50 ms or more for
// a million pointers.
package slab

import (
	"encoding/binary"
	"slices"
)

const (
	classCount = 64
	// A slot starts with the length of its content.
	lengthSize = 4
	// slotsPerChunk applies to the classes below largeClass. Each other slot has a chunk of its own.
	slotsPerChunk = 256
	largeClass    = 24
)

// slotSizes rise by 16 bytes, and from 256 on by a quarter, to 11 MB.
var slotSizes = func() (sizes [classCount]int) {
	size := 0
	for class := range sizes {
		if size < 256 {
			size += 16
		} else {
			size += size / 4
		}
		sizes[class] = size
	}
	return sizes
}()

// ID identifies a slot. It is 0 for empty content, and otherwise has the slot's index plus 1, above its size class.
type ID uint64

// Slab reuses freed slots for content of a similar size, and releases its memory when it becomes empty. Its zero value is empty.
type Slab struct {
	classes   [classCount]sizeClass
	usedCount int
	usedSize  uint64
}

// GetUsedSize returns the size in bytes of the slots that are in use.
func (s *Slab) GetUsedSize() uint64 { return s.usedSize }

type sizeClass struct {
	chunks    [][]byte
	slotCount uint64
	free      []ID
}

func countSlotsPerChunk(class ID) uint64 {
	if class < largeClass {
		return slotsPerChunk
	}
	return 1
}

func (s *Slab) getSlot(id ID) []byte {
	class, index := id%classCount, uint64(id/classCount)-1
	count, size := countSlotsPerChunk(class), slotSizes[class]
	return s.classes[class].chunks[index/count][int(index%count)*size:][:size]
}

// Add stores a copy of content, which must be under 10 MB.
func (s *Slab) Add(content []byte) (id ID) {
	if len(content) == 0 {
		return 0
	}
	number, _ := slices.BinarySearch(slotSizes[:], lengthSize+len(content))
	class := &s.classes[number]
	if last := len(class.free) - 1; last >= 0 {
		id, class.free = class.free[last], class.free[:last]
	} else {
		if count := countSlotsPerChunk(ID(number)); class.slotCount%count == 0 {
			class.chunks = append(class.chunks, make([]byte, int(count)*slotSizes[number]))
		}
		class.slotCount++
		id = ID(class.slotCount*classCount) + ID(number)
	}
	slot := s.getSlot(id)
	binary.LittleEndian.PutUint32(slot, uint32(copy(slot[lengthSize:], content)))
	s.usedCount, s.usedSize = s.usedCount+1, s.usedSize+uint64(len(slot))
	return id
}

// Get returns bytes that stay unchanged until the first Add after Free of id. It returns nil for an ID that is 0, or out of range through
// damage in memory.
func (s *Slab) Get(id ID) []byte {
	if index := uint64(id / classCount); index == 0 || index > s.classes[id%classCount].slotCount {
		return nil
	}
	slot := s.getSlot(id)
	return slices.Clip(slot[lengthSize:min(len(slot), lengthSize+int(binary.LittleEndian.Uint32(slot)))])
}

// Free releases the slot id, unless that is 0.
func (s *Slab) Free(id ID) {
	if id == 0 {
		return
	}
	class := &s.classes[id%classCount]
	s.usedSize -= uint64(slotSizes[id%classCount])
	// A slab with one chunk keeps it, since a single item may come and go.
	if s.usedCount--; s.usedCount == 0 && len(class.chunks) > 1 {
		*s = Slab{}
	} else {
		class.free = append(class.free, id)
	}
}
