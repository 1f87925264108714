package client

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

var sampleResults = map[string]*pb.Result{
	"write": {Tag: 1, Response: &pb.Result_Write{Write: &pb.WriteResponse{
		Id: "us.0123456789abcdefghijklm", Status: pb.Status_confirmed, ConsistencyToken: "AQEAAAAAAAAAABAAAAAA",
	}}},
	"account": {Tag: 2, Response: &pb.Result_Account{Account: &pb.Account{
		Id: "us.account1", Currency: "USD", Balance: "125000", Held: "0", Available: "125000",
		Rights: map[string]string{"us": "25000", "eu": "25000", "sa": "25000", "ap": "25000", "af": "25000"},
	}}},
}

func FuzzResultsMatchGeneratedDecoder(f *testing.F) {
	failure := &pb.Result{Response: &pb.Result_Error{Error: &pb.OperationError{Code: 5, Message: "not found"}}}
	seed, err := (&pb.ResultBatch{Results: []*pb.Result{sampleResults["write"], sampleResults["account"], failure, {}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual pb.ResultBatch
		input := bytes.Clone(data)
		if (streamCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(input)}, &actual) != nil {
			require.True(t, expected.UnmarshalVT(data) != nil || proto.Unmarshal(data, &expected) != nil)
			return
		}
		clear(input) // gRPC reuses its buffer.
		require.NoError(t, expected.UnmarshalVT(data))
		require.True(t, proto.Equal(&expected, &actual), "expected: %v\nactual: %v", &expected, &actual)
	})
}

// BenchmarkDecodeResults decodes 16 results.
func BenchmarkDecodeResults(b *testing.B) {
	for name, result := range sampleResults {
		b.Run(name, func(b *testing.B) {
			data, err := (&pb.ResultBatch{Results: slices.Repeat([]*pb.Result{result}, 16)}).MarshalVT()
			require.NoError(b, err)
			for b.Loop() {
				require.NoError(b, streamCodec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, new(pb.ResultBatch)))
			}
		})
	}
}
