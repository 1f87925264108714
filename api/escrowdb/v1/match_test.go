package escrowdbv1

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetMatchAnyRegionCoversEveryRequestWithThatField(t *testing.T) {
	variants := new(Operation).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for index := range variants.Len() {
		variant, operation := variants.Get(index), new(Operation)
		operation.ProtoReflect().Mutable(variant)
		require.False(t, operation.GetMatchAnyRegion())
		hasField := operation.SetMatchAnyRegion()
		require.Equal(t, hasField, operation.GetMatchAnyRegion(), "%s needs a case in GetMatchAnyRegion", variant.Name())
	}
}
