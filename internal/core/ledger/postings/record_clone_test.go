package postings

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func visitByteSlices(value reflect.Value, visit func(field reflect.Value)) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			visitByteSlices(value.Field(index), visit)
		}
	case reflect.Slice:
		visit(value)
	default:
	}
}

func TestCloneOfARecordRefersToNoBuffer(t *testing.T) {
	record, buffer := new(Record), []byte{1}
	visitByteSlices(reflect.ValueOf(record).Elem(), func(field reflect.Value) { field.SetBytes(buffer) })
	clone := record.Clone()
	require.Equal(t, record, clone)
	buffer[0] = 2
	visitByteSlices(reflect.ValueOf(clone).Elem(), func(field reflect.Value) { require.Equal(t, []byte{1}, field.Bytes()) })
}
