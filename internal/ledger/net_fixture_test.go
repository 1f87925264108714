package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// netRegionCount regions have one shard each. Region 0 is the only origin.
const netRegionCount = 4

// testBufferLength makes even a small net change consist of several runs.
const testBufferLength = 8

type testShard struct {
	*Ledger
	t         testing.TB
	scheduler *memfs.Scheduler
}

func newTestShard(t testing.TB, region int) *testShard {
	scheduler := new(memfs.Scheduler)
	opened, err := Open(Options{
		Region: region, RegionCount: netRegionCount, ShardCount: 1, FS: memfs.New(), Scheduler: scheduler, ImageArrivals: 50,
	}, nil, nil)
	require.NoError(t, err)
	return &testShard{opened, t, scheduler}
}

func (s *testShard) mustApply(entry []byte) {
	if err := s.Apply(entry); err != nil {
		s.t.Fatal(err)
	}
}

func (s *testShard) runBackgroundWork(stepCount int) {
	for range stepCount {
		require.NoError(s.t, s.Files.RunBackgroundWork())
		require.NoError(s.t, s.scheduler.RunAll())
	}
}

// restart opens the shard again from a new checkpoint.
func (s *testShard) restart() {
	var files []byte
	s.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(s.t, s.scheduler.RunAll())
	opened, err := Open(s.options, s.EncodeState(), files)
	require.NoError(s.t, err)
	s.Ledger = opened
}

// installSnapshot brings the shard to the state of another replica of its group.
func (s *testShard) installSnapshot(leader *testShard) {
	for state := leader.EncodeState(); ; {
		chunk, err := s.Files.FindMissingHistory(state)
		if require.NoError(s.t, err); chunk == nil {
			require.NoError(s.t, s.RestoreState(state))
			break
		}
		chunk.Data, err = leader.Files.ReadHistory(chunk, 1000)
		require.NoError(s.t, err)
		require.True(s.t, s.Files.ExtendHistory(chunk))
	}
	for !s.Files.IsCurrent() {
		s.runBackgroundWork(1)
	}
}

// applyNextCut applies a cut whose component for origin 0 is timestamp.
func (s *testShard) applyNextCut(timestamp cut.Timestamp, netEpoch uint64) {
	s.mustApply(AppendCut(nil, &cut.Cut{Number: s.History.cut.Number + 1, Vector: cut.Vector{timestamp}, NetEpoch: netEpoch}, netRegionCount))
}

// readBatch returns the records of origin 0 from start, at most sizeLimit bytes and not past end.
func (s *testShard) readBatch(start, end stream.Cursor, sizeLimit int) stream.Batch {
	span := s.History.GetSpan(0, start.Offset)
	span.Truncate(end)
	records, err := stream.ReadRecords(&span, start.Offset, sizeLimit)
	require.NoError(s.t, err)
	return stream.Batch{Start: start, Records: records}
}

func (s *testShard) receiveRecords(source *testShard) {
	s.mustApply(AppendReplicate(nil, 0, source.readBatch(s.History.GetReceiveCursor(0), source.History.GetStreamEnd(0), math.MaxInt32)))
}

func (s *testShard) receiveBackfillBatch(source *testShard, sizeLimit int) {
	missing := s.History.GetMissingHistory(0)
	s.mustApply(AppendBackfill(nil, 0, source.readBatch(missing.Start, missing.End, sizeLimit)))
}

func encodeNet(t testing.TB, builder *NetBuilder) *Net {
	for !builder.IsIdle() {
		require.NoError(t, builder.RunStep(new(1000)))
	}
	encoder := builder.NewEncoder(1)
	for !encoder.IsComplete {
		encoder.RunStep(new(1000))
	}
	return &encoder.Net
}

// buildNet returns the net change of origin 0 from offset start to the shard's limit.
func (s *testShard) buildNet(start uint64) *Net {
	builder, err := s.NetChanges.NewNetBuilder(0, start, testBufferLength)
	require.NoError(s.t, err)
	require.NoError(s.t, builder.MoveEnd(s.History.GetNetLimit(0)))
	return encodeNet(s.t, builder)
}

func (s *testShard) stageNet(net *Net, batchSize int) {
	for cursor := (stream.Cursor{}); cursor != net.GetEnd(); {
		records, err := stream.ReadRecords(net, cursor.Offset, batchSize)
		require.NoError(s.t, err)
		s.mustApply(AppendNet(nil, 0, 0, stream.Batch{Start: cursor, Records: records}))
		cursor = cursor.Advance(records)
	}
}

func (s *testShard) getAudit() *wire.ShardAudit {
	audit, err := s.Audits.StartAudit(Snapshot{Cut: cut.Vector{math.MaxUint64}, Floor: s.History.GetArrivalCount()}).RunStep(math.MaxInt)
	require.NoError(s.t, err)
	return audit
}

// requireSameAccounts compares everything but the history with origin.
func (s *testShard) requireSameAccounts(origin *testOrigin) {
	s.t.Helper()
	for counter := range origin.Accounts.CountAccounts() {
		key := postings.NewAccountKey(0, counter)
		require.Equal(s.t, origin.Accounts.GetAccount(key), s.Accounts.GetAccount(key), "account %d", counter)
	}
	expected, actual := origin.getAudit(), s.getAudit()
	_, isIncomplete := s.History.FindIncompleteOrigin()
	if isIncomplete {
		actual.HistoryDigest = expected.HistoryDigest
	}
	require.True(s.t, expected.String() == actual.String(), "audit is {%v}, expected {%v}", actual, expected)
}

// testOrigin makes random postings in region 0.
type testOrigin struct {
	*testShard
	random       *rand.Rand
	paymentCount int
	lastHold     Write
}

func newTestOrigin(t testing.TB, seed uint64) *testOrigin {
	return &testOrigin{testShard: newTestShard(t, 0), random: rand.New(rand.NewPCG(seed, 0))}
}

func getTestAccountID(counter int) []byte { return fmt.Appendf(nil, "us.account-%d", counter) }

func (o *testOrigin) openAccount(balance int64) {
	o.mustApply(AppendWrite(nil, &Write{Posting: postings.Posting{
		Kind: postings.KindOpening, AccountID: getTestAccountID(o.Accounts.CountAccounts()), Amount: balance + 10,
		Detail: postings.AppendOpeningDetail(nil, fuzzCurrency, []int64{balance, 10}), OpensFrozen: o.Accounts.CountAccounts()%16 == 15,
	}}))
}

// newWrite returns a write on a random account. It has a random payee if its kind takes one.
func (o *testOrigin) newWrite(kind postings.Kind, amount int64) Write {
	o.paymentCount++
	write := Write{Posting: postings.Posting{
		Kind: kind, AccountID: getTestAccountID(o.random.IntN(o.Accounts.CountAccounts())), Amount: amount, LocalOnly: true,
		PaymentName: postings.NewName(fmt.Appendf(nil, "%022d", o.paymentCount)),
	}}
	if payee := o.random.IntN(o.Accounts.CountAccounts()); kind.NamesPayees() {
		payees := []*pb.Payee{{To: string(getTestAccountID(payee)), Amount: amount}}
		write.Detail, write.Payees = postings.AppendPayeeList(nil, payees), []Payee{{Key: postings.NewAccountKey(0, payee), Currency: fuzzCurrency}}
		if kind == postings.KindHold {
			write.Detail = postings.AppendHoldDetail(nil, time.Hour, payees)
		}
	}
	return write
}

// postRandomly makes postings of every kind, with cuts between them, and returns a timestamp that covers them.
func (o *testOrigin) postRandomly(count int) cut.Timestamp {
	for range count {
		switch draw := o.random.IntN(20); {
		case draw == 0 || o.Accounts.CountAccounts() == 0:
			o.openAccount(1000)
		case draw == 1:
			o.mustApply(AppendGrant(nil, postings.NewAccountKey(0, o.random.IntN(o.Accounts.CountAccounts())), []int64{0, 7, 0, 3}, 0))
		case draw == 2:
			o.applyNextCut(o.clock, 0)
		case draw == 3:
			o.mustApply(AppendWrite(nil, new(o.newWrite(postings.KindDeposit, math.MaxInt64))))
		case draw == 4:
			o.mustApply(AppendWrite(nil, new(o.newWrite(postings.KindFreeze+postings.Kind(min(1, o.random.IntN(4))), 0))))
		case draw == 5:
			o.lastHold = o.newWrite(postings.KindHold, 50)
			o.mustApply(AppendWrite(nil, &o.lastHold))
		case draw == 6 && o.lastHold.Kind == postings.KindHold:
			capture := o.newWrite(postings.KindCapture, 20)
			capture.AccountID, capture.Detail = o.lastHold.AccountID, postings.AppendCaptureDetail(nil, o.lastHold.PaymentName.String(),
				postings.KeepOpen*postings.HoldOptions(1-o.random.IntN(2)), nil)
			o.mustApply(AppendWrite(nil, &capture))
		default:
			o.mustApply(AppendWrite(nil, new(o.newWrite([]postings.Kind{postings.KindDeposit, postings.KindWithdrawal, postings.KindDebit}[draw%3], 1+o.random.Int64N(600)))))
		}
	}
	o.applyNextCut(o.clock, 0)
	return o.History.cut.Vector[0]
}
