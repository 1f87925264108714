package annotation

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEmptyAnnotationIsNil(t *testing.T) {
	require.Nil(t, Encode("", map[string]string{}))
	reference, metadata := Decode(nil)
	require.Empty(t, reference)
	require.Nil(t, metadata)
}

func TestEncodingIsCanonicalAndReversible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reference, metadata := rapid.String().Draw(t, "reference"), rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "metadata")
		encoded := Encode(reference, metadata)
		decodedReference, decodedMetadata := Decode(encoded)
		require.Equal(t, reference, decodedReference)
		require.True(t, maps.Equal(metadata, decodedMetadata), "decoded metadata is %v", decodedMetadata)
		require.Equal(t, encoded, Encode(decodedReference, decodedMetadata))
	})
}
