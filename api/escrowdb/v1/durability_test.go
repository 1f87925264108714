package escrowdbv1

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryWriteOfAnOperationHasADurability(t *testing.T) {
	variants := new(Operation).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for index := range variants.Len() {
		variant, operation, expected := variants.Get(index), new(Operation), Durability_two_regions
		if strings.HasPrefix(string(variant.Name()), "get_") {
			expected = Durability_one_region
		}
		operation.ProtoReflect().Mutable(variant)
		operation.SetDurability(Durability_two_regions)
		require.Equal(t, expected, operation.GetDurability(), "%s needs the field durability, and a case in GetDurability", variant.Name())
	}
}
