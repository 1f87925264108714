package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

// The previous lost period ends at 10. The tail has the tombstone of us.hold at 20, its void at 21, and a deposit at 22.
func TestTailIsDroppedOnlyFromAWriteThatAnAnswerContradicts(t *testing.T) {
	newPosting := func(kind postings.Kind, name string, timestamp uint64, refusal pb.Reason) rebuild.TailPosting {
		return rebuild.TailPosting{PayerID: "us.a", Posting: postings.Posting{Kind: kind, Timestamp: timestamp, PaymentName: postings.NewName([]byte(name)), Refusal: refusal}}
	}
	shards := []BuiltShard{{UncommittedWrites: []rebuild.TailPosting{
		newPosting(postings.KindHold, "hold", 20, pb.Reason_hold_closed), newPosting(postings.KindVoid, "void", 21, pb.Reason_none),
		newPosting(postings.KindDeposit, "in", 22, pb.Reason_none),
	}}}
	newLine := func(sentID, id string, timestamp uint64) RecordedWrite {
		return RecordedWrite{AccountID: "us.a", ID: id, SentID: sentID, Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: timestamp}}
	}
	for name, test := range map[string]struct {
		record []RecordedWrite
		// expectedLimit is 0 if the tail is kept.
		expectedLimit uint64
	}{
		"retried deposit":           {[]RecordedWrite{newLine("us.in", "us.in", 30)}, 22},
		"replayed deposit":          {[]RecordedWrite{newLine("us.in", "us.in", 10)}, 0},
		"retried void":              {[]RecordedWrite{newLine("us.void", "us.void", 30)}, 20},
		"confirmed hold":            {[]RecordedWrite{newLine("us.hold", "us.hold", 30)}, 20},
		"replayed hold":             {[]RecordedWrite{newLine("us.hold", "us.hold", 10)}, 0},
		"hold under another prefix": {[]RecordedWrite{newLine("us.hold", "eu.hold", 30)}, 0},
		"void under another prefix": {[]RecordedWrite{newLine("us.void", "eu.void", 30)}, 20},
		"later committed deposit":   {[]RecordedWrite{newLine("us.void", "eu.void", 30), newLine("us.in", "us.in", 22)}, 0},
	} {
		check := tailCheck{cluster: configtest.NewCluster(1, 3, 3, "us", "eu"), lines: map[writeKey][]*RecordedWrite{}, replayedUntil: 10}
		check.indexLines(test.record, shards)
		var limit uint64
		for _, conflict := range check.listOtherOutcomes(shards) {
			limit = conflict.Timestamp
		}
		require.Equal(t, test.expectedLimit, limit, name)
	}
}
