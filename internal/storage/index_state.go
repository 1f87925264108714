package storage

import (
	"encoding/binary"
)

// indexState is what a checkpoint stores of an Index: a list of uvarints and a trailer.
type indexState struct {
	covered   uint64
	nextRunID uint64
	runs      []runInfo
}

const (
	stateHeaderFieldCount = 2
	stateRunFieldCount    = 7
	// maxRunLevel and MaxIndexSpan bound decoded fields, so that arithmetic on them cannot overflow.
	maxRunLevel = 48
)

func encodeIndexState(state indexState, isCompact bool) []byte {
	fields := []uint64{state.covered, state.nextRunID}
	for _, info := range state.runs {
		var hasZero uint64
		if info.orders.hasZero {
			hasZero = 1
		}
		fields = append(fields, info.id, info.level, info.entryCount, info.blockCount, info.orders.minimum, info.orders.maximum, hasZero)
		if isCompact {
			fields = append(fields, info.values.minimum, info.values.maximum)
		}
	}
	var payload []byte
	for _, field := range fields {
		payload = binary.AppendUvarint(payload, field)
	}
	return addTrailer(payload)
}

func decodeIndexState(encoded []byte, isCompact bool) (indexState, error) {
	if len(encoded) == 0 {
		return indexState{}, nil
	}
	payload, err := removeTrailer(encoded, "index state")
	if err != nil {
		return indexState{}, err
	}
	var fields []uint64
	for len(payload) > 0 {
		field, size := binary.Uvarint(payload)
		if size <= 0 {
			return indexState{}, newCorruptError("field %d of the index state is malformed", len(fields))
		}
		fields, payload = append(fields, field), payload[size:]
	}
	runFieldCount := stateRunFieldCount
	if isCompact {
		runFieldCount += 2
	}
	if len(fields)%runFieldCount != stateHeaderFieldCount {
		return indexState{}, newCorruptError("index state has an invalid field count %d", len(fields))
	}
	state := indexState{covered: fields[0], nextRunID: fields[1]}
	previousLevel := uint64(maxRunLevel)
	for fields = fields[stateHeaderFieldCount:]; len(fields) > 0; fields = fields[runFieldCount:] {
		info := runInfo{fields[0], fields[1], fields[2], fields[3], orderRange{fields[4], fields[5], fields[6] != 0}, valueRange{}}
		if isCompact {
			info.values = valueRange{fields[stateRunFieldCount], fields[stateRunFieldCount+1]}
		}
		if info.values.maximum-info.values.minimum >= MaxIndexSpan || info.id >= state.nextRunID || info.level > previousLevel ||
			min(info.entryCount, info.blockCount) == 0 || max(info.entryCount, info.blockCount) >= MaxIndexSpan {
			return indexState{}, newCorruptError("index state has an invalid run %+v", info)
		}
		state.runs, previousLevel = append(state.runs, info), info.level
	}
	return state, nil
}
