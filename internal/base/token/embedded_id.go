package token

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// The text of a Vector has no room for the history ID of a cluster with MaxComponents regions. So the lowest bytes of the components are
// the ID and its hash. Each component is rounded up to its byte, which keeps every write covered.

// MaxRounding is the highest amount that embedding adds to a component.
const MaxRounding = 0xff

func encodeHistoryID(historyID uint64) (encoded [MaxComponents]byte) {
	binary.LittleEndian.PutUint64(encoded[:], historyID)
	binary.LittleEndian.PutUint64(encoded[componentSize:], xxhash.Sum64(encoded[:componentSize]))
	return encoded
}

func (v *Vector) embedHistoryID() {
	if historyID := v[MaxComponents]; historyID != 0 {
		for index, lowestByte := range encodeHistoryID(historyID) {
			v[index] += uint64(lowestByte - byte(v[index]))
		}
	}
}

func (v *Vector) extractHistoryID() {
	var lowestBytes [MaxComponents]byte
	for index := range lowestBytes {
		lowestBytes[index] = byte(v[index])
	}
	historyID := binary.LittleEndian.Uint64(lowestBytes[:])
	if historyID < MinHistoryID || historyID >= maxHistoryID || encodeHistoryID(historyID) != lowestBytes {
		return
	}
	for index := range lowestBytes {
		if v[index] <= MaxRounding {
			v[index] = 0
		}
	}
	v[MaxComponents] = historyID
}
