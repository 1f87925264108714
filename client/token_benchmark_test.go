package client

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
)

// BenchmarkRecordToken merges the tokens of transfers between random shards into a client's.
func BenchmarkRecordToken(b *testing.B) {
	const resultCount = 1 << 16
	for _, shardCount := range []uint16{4, 32} {
		b.Run(fmt.Sprint(shardCount, "_shards"), func(b *testing.B) {
			results, pending := make([]*pb.Result, resultCount), &operation{writeID: "us.k"}
			for index := range results {
				position := token.Position{ShardCount: shardCount, Shard: rand.N(shardCount), PayeeShard: rand.N(shardCount), Timestamp: 1<<60 + uint64(index)}
				results[index] = &pb.Result{Response: &pb.Result_Write{Write: &pb.WriteResponse{ConsistencyToken: position.String()}}}
			}
			var c *Client
			for index := 0; b.Loop(); index++ {
				if index%resultCount == 0 { // A covered token would be cheaper.
					c = new(Client)
				}
				if err := c.recordToken(pending, results[index%resultCount]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
