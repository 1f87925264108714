package query

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// exportChunkSize keeps one read of a backup from delaying payments.
const exportChunkSize = 128 << 10

func readExportChunk(shard *ledger.Ledger, request *pb.ReadStreamRequest) (data []byte, isNetted bool, err error) {
	origin := int(request.GetOrigin())
	if request != nil && request.NetChangePosition != nil {
		return shard.History.ReadNetChange(origin, request.GetOffset(), request.GetNetChangePosition(), exportChunkSize)
	}
	if _, isNetted, err = shard.History.ReadNetChange(origin, request.GetOffset(), 0, 0); !isNetted {
		data, err = shard.History.ReadStream(origin, request.GetOffset(), exportChunkSize)
	}
	return data, isNetted, err
}

// runAttempt runs read with the pages that the last attempt of operation has fetched. A chunk can span more segments than the cache holds.
func (r *Reader) runAttempt(operation *call.Operation, read func() error) error {
	if operation.WorkingSet == nil {
		operation.WorkingSet = new(archive.WorkingSet)
	}
	return r.ledger.History.GetArchive().RunAttempt(operation.WorkingSet, read)
}

// ReplyWithStream answers READ_STREAM, whose origin must be in range and has a stream that ends at endOffset.
// With an error it does not answer.
func (r *Reader) ReplyWithStream(operation *call.Operation, endOffset uint64) error {
	origin := int(operation.Stream.GetOrigin())
	var data []byte
	var isNetted bool
	err := r.runAttempt(operation, func() (err error) {
		data, isNetted, err = readExportChunk(r.ledger, operation.Stream)
		return err
	})
	_, isStaged := r.ledger.History.GetStagedNetChange(origin)
	if err == nil {
		r.reply(operation, &wire.Response{Stream: &pb.ReadStreamResponse{
			Data: data, EndOffset: endOffset, IsNetted: isNetted, HasStagedNetChange: isStaged,
			ConfigurationVersion: r.turn.Cluster.Regions[origin].Restore.Version,
		}})
	}
	return err
}

// ReplyWithPostings answers FIND_POSTINGS. With an error it does not answer.
func (r *Reader) ReplyWithPostings(operation *call.Operation) error {
	find, isAnnotationQuery := r.ledger.Index.FindPostings, operation.KeyQuery.GetAnnotatedAccountId() != ""
	if isAnnotationQuery {
		find = r.ledger.Index.AnswerAnnotationQuery
	} else if !r.ledger.Index.CanFindPostings(operation.KeyQuery) {
		r.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "shard %d lacks some postings of the period", r.shard)
		return nil
	}
	var postings []*wire.FoundPosting
	err := r.runAttempt(operation, func() (err error) {
		postings, err = find(operation.KeyQuery)
		return err
	})
	if err == nil && isAnnotationQuery && len(postings) == 0 {
		r.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "shard %d lacks the opening", r.shard)
	} else if err == nil {
		r.reply(operation, &wire.Response{FoundPostings: postings})
	}
	return err
}
