package client

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/protoscan"
)

// Field numbers of ResultBatch and Result.
const (
	batchResultsField  = 1
	resultWriteField   = 2
	resultAccountField = 3
)

// decodeResults is batch.UnmarshalVT with fewer allocations.
func decodeResults(data []byte, batch *pb.ResultBatch) error {
	return protoscan.VisitElements(data, batchResultsField, func(body []byte) error {
		result := allocateResult(protoscan.FindField(body, resultWriteField, resultAccountField))
		batch.Results = append(batch.Results, result)
		// The strings point into a copy of this result alone, so a caller that keeps one does not retain the batch.
		return result.UnmarshalVTUnsafe(bytes.Clone(body))
	}, batch.UnmarshalVT)
}

// allocateResult allocates a result together with the variant that has the given field number, which the decoder then fills.
func allocateResult(variant protowire.Number) *pb.Result {
	switch variant {
	case resultWriteField:
		slot := new(resultSlot[pb.Result_Write, pb.WriteResponse])
		slot.result.Response, slot.variant.Write = &slot.variant, &slot.message
		return &slot.result
	case resultAccountField:
		slot := new(resultSlot[pb.Result_Account, pb.Account])
		slot.result.Response, slot.variant.Account = &slot.variant, &slot.message
		return &slot.result
	default:
		return new(pb.Result)
	}
}

type resultSlot[Variant, Message any] struct {
	result  pb.Result
	variant Variant
	message Message
}
