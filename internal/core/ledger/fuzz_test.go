package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

func listSeedEntries() [][]byte {
	payees := postings.AppendPayeeList(nil, []*pb.Payee{{To: "us.b", Amount: 5}})
	return [][]byte{
		AppendFuzzOpening(ledger.AppendClock(nil, 1000), "us.b"),
		ledger.AppendWrite(nil, &ledger.Write{
			Posting: postings.Posting{Kind: postings.KindDebit, AccountID: []byte("us.a"), PaymentName: postings.NewName([]byte("p")), Amount: 5, Detail: payees},
			Payees:  []ledger.Payee{{Shard: 1, Currency: USD}},
		}),
		ledger.AppendWrite(nil, &ledger.Write{
			Posting: postings.Posting{Kind: postings.KindWithdrawal, AccountID: []byte("us.a"), PaymentName: postings.NewName([]byte("q")), Amount: 500, LocalOnly: true},
		}),
		ledger.AppendGrant(nil, 0, []int64{0, 10}, 0),
		ledger.AppendCut(nil, &cut.Cut{Number: 1, Vector: cut.Vector{2000}}, FuzzRegionCount),
	}
}

func readSeedStream(t testing.TB) []byte {
	span := OpenFuzzLedger(t, listSeedEntries()...).History.GetSpan(0, 0)
	records, err := stream.ReadRecords(&span, 0, 1<<20)
	require.NoError(t, err)
	return records
}

func FuzzDecodePosting(f *testing.F) {
	require.NoError(f, stream.VisitRecords(readSeedStream(f), func(payload []byte) error {
		f.Add(payload)
		return nil
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var posting, decoded postings.Posting
		if posting.Decode(payload) != nil {
			return
		}
		encoded := posting.AppendTo(nil)
		require.NoError(t, decoded.Decode(encoded))
		require.Equal(t, encoded, decoded.AppendTo(nil))
		require.True(t, posting.HasSameBody(&decoded))
		require.Equal(t, posting.GetPayees(), decoded.GetPayees())
	})
}

// FuzzApplyEntry requires that an entry is either an error, or leaves a state that can be restored.
func FuzzApplyEntry(f *testing.F) {
	for _, entry := range listSeedEntries() {
		f.Add(entry)
	}
	credit := postings.Posting{Kind: postings.KindCredit, Timestamp: 5, Amount: 1}
	f.Add(ledger.AppendTrimCredits(ledger.AppendCredits(nil, 1, stream.Batch{Records: stream.Cursor{}.AppendRecord(nil, credit.AppendTo(nil))}), 1, 9))
	f.Fuzz(func(t *testing.T, entry []byte) {
		fuzzed := OpenFuzzLedger(t)
		if fuzzed.Apply(entry) == nil {
			state := fuzzed.EncodeState()
			require.NoError(t, fuzzed.RestoreState(state))
			require.Equal(t, state, fuzzed.EncodeState())
		}
	})
}

// FuzzReplicateRecords requires that records which pass ValidateRecords can be staged, and covered without a panic.
func FuzzReplicateRecords(f *testing.F) {
	f.Add(readSeedStream(f))
	f.Fuzz(func(t *testing.T, records []byte) {
		if postings.ValidateRecords(records, FuzzRegionCount) != nil {
			return
		}
		receiver, err := ledger.Open(NewFuzzOptions(1), nil, nil)
		require.NoError(t, err)
		require.NoError(t, receiver.Apply(ledger.AppendReplicate(nil, 0, stream.Batch{Records: records})))
		next := cut.Cut{Number: 1, Vector: receiver.History.GetMarker(0).Vector}
		if receiver.Apply(ledger.AppendCut(nil, &next, FuzzRegionCount)) == nil {
			require.Equal(t, next, *receiver.History.GetCut())
		}
	})
}

func FuzzOpenCheckpoint(f *testing.F) {
	source := OpenFuzzLedger(f, listSeedEntries()...)
	source.Files.SyncFiles(func(files []byte, _ func()) { f.Add(source.EncodeState(), files) })
	require.NoError(f, source.Scheduler.RunAll())
	f.Fuzz(func(t *testing.T, state, files []byte) {
		options := NewFuzzOptions(0)
		options.FS = source.Disk.Clone()
		if opened, err := ledger.Open(options, state, files); err == nil {
			require.True(t, opened.Files.IsCurrent())
			missing, err := opened.Files.FindMissingHistory(opened.EncodeState())
			require.NoError(t, err)
			require.Nil(t, missing)
		}
	})
}
