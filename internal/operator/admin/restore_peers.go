package admin

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// restorePeers implements backup.Peers for the duration of one restore.
type restorePeers struct {
	ctx      context.Context
	operator *Operator
}

func (p restorePeers) FetchStream(archive *backup.Archive, from backup.StreamCopy) (backup.StreamEnd, error) {
	return p.operator.extendStream(p.ctx, archive, p.operator.newStreamFetch(from, false))
}

func (p restorePeers) ReadChunk(region int, request *pb.ReadStreamRequest) (data []byte, err error) {
	for _, name := range p.operator.listStreamNodes(region, int(request.GetShard())) {
		answer := callNodes(p.ctx, p.operator, []string{name}, func(ctx context.Context, node pb.LedgerClient) (*pb.ReadStreamResponse, error) {
			return node.ReadStream(ctx, request)
		})[name]
		if data, err = answer.result.GetData(), answer.err; err == nil {
			break
		}
	}
	return data, err
}
