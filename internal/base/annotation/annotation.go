// Package annotation encodes the reference and metadata of a payment or an account. Equal values have equal
// encodings, so the ledger can compare the bodies of two requests as bytes.
package annotation

import (
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
)

// Encode returns nil if reference and metadata are both empty.
func Encode(reference string, metadata map[string]string) []byte {
	if reference == "" && len(metadata) == 0 {
		return nil
	}
	encoded := codec.AppendBytes(nil, reference)
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		encoded = codec.AppendBytes(codec.AppendBytes(encoded, key), metadata[key])
	}
	return encoded
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (reference string, metadata map[string]string) {
	reader := codec.NewReader(encoded)
	reference = string(reader.ReadBytes())
	for reader.HasMore() {
		if metadata == nil {
			metadata = map[string]string{}
		}
		key := string(reader.ReadBytes())
		metadata[key] = string(reader.ReadBytes())
	}
	return reference, metadata
}
