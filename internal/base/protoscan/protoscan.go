// Package protoscan walks the fields of an encoded protobuf message, so that a caller can allocate for the generated decoder.
package protoscan

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// VisitElements calls visitElement with the body of each element of the repeated message field with the given number,
// and visitOther with each other field, its tag included. It stops at the first error.
func VisitElements(data []byte, number protowire.Number, visitElement, visitOther func([]byte) error) (err error) {
	for len(data) > 0 && err == nil {
		actualNumber, wireType, size := protowire.ConsumeField(data)
		switch {
		case size < 0:
			return protowire.ParseError(size)
		case actualNumber == number && wireType == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(data)
			body, _ := protowire.ConsumeBytes(data[tagSize:])
			err = visitElement(body)
		default:
			err = visitOther(data[:size])
		}
		data = data[size:]
	}
	return err
}

// CountFields returns the number of fields with the given number in data, up to the first malformed field.
func CountFields(data []byte, number protowire.Number) (count int) {
	for {
		actualNumber, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return count
		}
		if data = data[size:]; actualNumber == number {
			count++
		}
	}
}

// FindField returns the number of the first field of data that is one of numbers, or 0 if there is none.
func FindField(data []byte, numbers ...protowire.Number) protowire.Number {
	for {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 || slices.Contains(numbers, number) {
			return number
		}
		data = data[size:]
	}
}

// FindVarint returns the value of the varint field with the given number, which is its last one, or 0 if there is none.
func FindVarint(data []byte, number protowire.Number) (value uint64) {
	for {
		actualNumber, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return value
		}
		if actualNumber == number && wireType == protowire.VarintType {
			_, _, tagSize := protowire.ConsumeTag(data)
			value, _ = protowire.ConsumeVarint(data[tagSize:])
		}
		data = data[size:]
	}
}
