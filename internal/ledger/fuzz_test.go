package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/stream"
)

const fuzzRegionCount = 2

var fuzzCurrency = money.PackCurrency("USD")

func newFuzzOptions(region int) Options {
	return Options{Region: region, RegionCount: fuzzRegionCount, ShardCount: 2, FS: memfs.New(), Scheduler: new(memfs.Scheduler)}
}

func appendFuzzOpening(entry []byte, accountID string) []byte {
	return AppendWrite(entry, &Write{Posting: postings.Posting{
		Kind: postings.KindOpening, AccountID: []byte(accountID), Amount: 100, Detail: postings.AppendOpeningDetail(nil, fuzzCurrency, []int64{70, 30}),
	}})
}

// openFuzzLedger returns a ledger with the account us.a, and the entries after its opening.
func openFuzzLedger(t testing.TB, entries ...[]byte) *Ledger {
	opened, err := Open(newFuzzOptions(0), nil, nil)
	require.NoError(t, err)
	for _, entry := range append([][]byte{appendFuzzOpening(nil, "us.a")}, entries...) {
		require.NoError(t, opened.Apply(entry))
	}
	return opened
}

func listSeedEntries() [][]byte {
	payees := postings.AppendPayeeList(nil, []*pb.Payee{{To: "us.b", Amount: 5}})
	return [][]byte{
		appendFuzzOpening(AppendClock(nil, 1000), "us.b"),
		AppendWrite(nil, &Write{
			Posting: postings.Posting{Kind: postings.KindDebit, AccountID: []byte("us.a"), PaymentName: postings.NewName([]byte("p")), Amount: 5, Detail: payees},
			Payees:  []Payee{{Shard: 1, Currency: fuzzCurrency}},
		}),
		AppendWrite(nil, &Write{
			Posting: postings.Posting{Kind: postings.KindWithdrawal, AccountID: []byte("us.a"), PaymentName: postings.NewName([]byte("q")), Amount: 500, LocalOnly: true},
		}),
		AppendGrant(nil, 0, []int64{0, 10}, 0),
		AppendCut(nil, &cut.Cut{Number: 1, Vector: cut.Vector{2000}}, fuzzRegionCount),
	}
}

func readSeedStream(t testing.TB) []byte {
	span := openFuzzLedger(t, listSeedEntries()...).History.GetSpan(0, 0)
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
	f.Add(AppendTrimCredits(AppendCredits(nil, 1, stream.Batch{Records: stream.Cursor{}.AppendRecord(nil, credit.AppendTo(nil))}), 1, 9))
	f.Fuzz(func(t *testing.T, entry []byte) {
		fuzzed := openFuzzLedger(t)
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
		if postings.ValidateRecords(records, fuzzRegionCount) != nil {
			return
		}
		receiver, err := Open(newFuzzOptions(1), nil, nil)
		require.NoError(t, err)
		require.NoError(t, receiver.Apply(AppendReplicate(nil, 0, stream.Batch{Records: records})))
		next := cut.Cut{Number: 1, Vector: receiver.History.GetMarker(0).Vector}
		if receiver.Apply(AppendCut(nil, &next, fuzzRegionCount)) == nil {
			require.Equal(t, next, *receiver.History.GetCut())
		}
	})
}

func FuzzLoadImageBlock(f *testing.F) {
	f.Add(openFuzzLedger(f).Accounts.appendImageAccount(nil, 0))
	f.Fuzz(func(t *testing.T, block []byte) {
		loaded := openFuzzLedger(t)
		if loaded.Files.loadImageBlock(block) == nil {
			loaded.Accounts.rebuildKeys()
			require.Equal(t, len(block) > 0, loaded.Accounts.CountAccounts()+loaded.Holds.openHolds.Len() > 1)
		}
	})
}

func FuzzOpenCheckpoint(f *testing.F) {
	source := openFuzzLedger(f, listSeedEntries()...)
	source.Files.SyncFiles(func(files []byte, _ func()) { f.Add(source.EncodeState(), files) })
	require.NoError(f, source.options.Scheduler.(*memfs.Scheduler).RunAll())
	f.Fuzz(func(t *testing.T, state, files []byte) {
		options := newFuzzOptions(0)
		options.FS = source.options.FS.(*memfs.FS).Clone()
		if opened, err := Open(options, state, files); err == nil {
			require.True(t, opened.Files.IsCurrent())
			missing, err := opened.Files.FindMissingHistory(opened.EncodeState())
			require.NoError(t, err)
			require.Nil(t, missing)
		}
	})
}
