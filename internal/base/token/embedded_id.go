package token

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Released SDKs reject a text with more than MaxComponents components, and merge texts by the maximum of each. So the history ID of a
// cluster with that many regions is embedded: the lowest bytes of the components are the ID and its hash. Each component is rounded
// up to its byte, which keeps every write covered, and commutes with the maximum.

const (
	// MaxLength is the limit on the length of a vector that ends with an embedded history ID.
	MaxLength = MaxComponents + 1
	// MaxRounding is the highest amount that embedding adds to a component.
	MaxRounding = 0xff
)

func encodeHistoryID(historyID uint64) (encoded [MaxComponents]byte) {
	binary.LittleEndian.PutUint64(encoded[:], historyID)
	binary.LittleEndian.PutUint64(encoded[componentSize:], xxhash.Sum64(encoded[:componentSize]))
	return encoded
}

// embedHistoryID takes a vector of MaxLength.
func embedHistoryID(vector []uint64) (components [MaxComponents]uint64) {
	copy(components[:], vector)
	if historyID := vector[MaxComponents]; historyID != 0 {
		for index, lowestByte := range encodeHistoryID(historyID) {
			components[index] += uint64(lowestByte - byte(components[index]))
		}
	}
	return components
}

// extractHistoryID returns the vector of MaxLength for components that embed a history ID, and otherwise components.
func extractHistoryID(components []uint64) []uint64 {
	var lowestBytes [MaxComponents]byte
	for index, component := range components {
		lowestBytes[index] = byte(component)
	}
	historyID := binary.LittleEndian.Uint64(lowestBytes[:])
	if historyID < MinHistoryID || historyID >= maxHistoryID || encodeHistoryID(historyID) != lowestBytes {
		return components
	}
	vector := make([]uint64, MaxLength)
	for index, component := range components {
		if component > MaxRounding {
			vector[index] = component
		}
	}
	vector[MaxComponents] = historyID
	return vector
}
