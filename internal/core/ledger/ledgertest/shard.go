package ledgertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// ShardRegionCount regions have one shard each. Region 0 is the only origin.
const ShardRegionCount = 4

// BufferLength makes even a small net change consist of several runs.
const BufferLength = 8

// Shard is the only shard of one of ShardRegionCount regions.
type Shard struct {
	*ledger.Ledger
	T         testing.TB
	Options   ledger.Options
	Scheduler *memfs.Scheduler
}

// NewShard returns the empty shard of region.
func NewShard(t testing.TB, region int) *Shard {
	scheduler := new(memfs.Scheduler)
	options := ledger.Options{
		Region: region, RegionCount: ShardRegionCount, ShardCount: 1, FS: memfs.New(), Scheduler: scheduler, ImageArrivals: 50,
	}
	opened, err := ledger.Open(options, nil, nil)
	require.NoError(t, err)
	return &Shard{opened, t, options, scheduler}
}

// MustApply applies entry, and fails the test on an error.
func (s *Shard) MustApply(entry []byte) {
	if err := s.Apply(entry); err != nil {
		s.T.Fatal(err)
	}
}

// RunBackgroundWork runs stepCount steps, with their disk work.
func (s *Shard) RunBackgroundWork(stepCount int) {
	for range stepCount {
		require.NoError(s.T, s.Files.RunBackgroundWork())
		require.NoError(s.T, s.Scheduler.RunAll())
	}
}

// Restart opens the shard again from a new checkpoint.
func (s *Shard) Restart() {
	var files []byte
	s.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(s.T, s.Scheduler.RunAll())
	opened, err := ledger.Open(s.Options, s.EncodeState(), files)
	require.NoError(s.T, err)
	s.Ledger = opened
}

// InstallSnapshot brings the shard to the state of another replica of its group.
func (s *Shard) InstallSnapshot(leader *Shard) {
	for state := leader.EncodeState(); ; {
		chunk, err := s.Files.FindMissingHistory(state)
		if require.NoError(s.T, err); chunk == nil {
			require.NoError(s.T, s.RestoreState(state))
			break
		}
		chunk.Data, err = leader.Files.ReadHistory(chunk, 1000)
		require.NoError(s.T, err)
		require.True(s.T, s.Files.ExtendHistory(chunk))
	}
	for !s.Files.IsCurrent() {
		s.RunBackgroundWork(1)
	}
}

// ApplyNextCut applies a cut whose component for origin 0 is timestamp.
func (s *Shard) ApplyNextCut(timestamp cut.Timestamp, netChangeEpoch uint64) {
	s.MustApply(ledger.AppendCut(nil, &cut.Cut{Number: s.History.GetCut().Number + 1, Vector: cut.Vector{timestamp}, NetChangeEpoch: netChangeEpoch},
		ShardRegionCount))
}

// ReadBatch returns the records of origin 0 from start, at most sizeLimit bytes and not past end.
func (s *Shard) ReadBatch(start, end stream.Cursor, sizeLimit int) stream.Batch {
	span := s.History.GetSpan(0, start.Offset)
	span.Truncate(end)
	records, err := stream.ReadRecords(&span, start.Offset, sizeLimit)
	require.NoError(s.T, err)
	return stream.Batch{Start: start, Records: records}
}

// ReceiveRecords stages all records of origin 0 that source has and s lacks.
func (s *Shard) ReceiveRecords(source *Shard) {
	s.MustApply(ledger.AppendReplicate(nil, 0, source.ReadBatch(s.History.GetReceiveCursor(0), source.History.GetStreamEnd(0), math.MaxInt32)))
}

// ReceiveBackfillBatch applies at most sizeLimit bytes of the missing history from source.
func (s *Shard) ReceiveBackfillBatch(source *Shard, sizeLimit int) {
	missing := s.History.GetMissingHistory(0)
	s.MustApply(ledger.AppendBackfill(nil, 0, source.ReadBatch(missing.Start, missing.End, sizeLimit)))
}

// EncodeNetChange finishes builder, and returns its net change.
func EncodeNetChange(t testing.TB, builder *netchange.Builder) *netchange.NetChange {
	for !builder.IsIdle() {
		require.NoError(t, builder.RunStep(new(1000)))
	}
	encoder := builder.NewEncoder(1)
	for !encoder.IsComplete {
		encoder.RunStep(new(1000))
	}
	return &encoder.NetChange
}

// BuildNetChange returns the net change of origin 0 from offset start to the shard's limit.
func (s *Shard) BuildNetChange(start uint64) *netchange.NetChange {
	builder, err := s.NetChanges.NewBuilder(0, start, BufferLength)
	require.NoError(s.T, err)
	require.NoError(s.T, builder.MoveEnd(s.History.GetNetChangeLimit(0)))
	return EncodeNetChange(s.T, builder)
}

// StageNetChange commits a net change of origin 0 in batches of batchSize bytes.
func (s *Shard) StageNetChange(netChange *netchange.NetChange, batchSize int) {
	for cursor := (stream.Cursor{}); cursor != netChange.GetEnd(); {
		records, err := stream.ReadRecords(netChange, cursor.Offset, batchSize)
		require.NoError(s.T, err)
		s.MustApply(ledger.AppendNetChange(nil, 0, 0, stream.Batch{Start: cursor, Records: records}))
		cursor = cursor.Advance(records)
	}
}

// GetAudit returns the audit of the live state.
func (s *Shard) GetAudit() *wire.ShardAudit {
	audit, err := s.Audits.StartAudit(audit.Snapshot{Cut: cut.Vector{math.MaxUint64}, Floor: s.History.GetArrivalCount()}).RunStep(math.MaxInt)
	require.NoError(s.T, err)
	return audit
}

// RequireSameAccounts compares everything but the history with origin.
func (s *Shard) RequireSameAccounts(origin *Origin) {
	s.T.Helper()
	for counter := range origin.Accounts.CountAccounts() {
		key := postings.NewAccountKey(0, counter)
		require.Equal(s.T, origin.Accounts.GetAccount(key), s.Accounts.GetAccount(key), "account %d", counter)
	}
	expected, actual := origin.GetAudit(), s.GetAudit()
	_, isIncomplete := s.History.FindIncompleteOrigin()
	if isIncomplete {
		actual.HistoryDigest = expected.HistoryDigest
	}
	require.True(s.T, expected.String() == actual.String(), "audit is {%v}, expected {%v}", actual, expected)
}

// Origin makes random postings in region 0.
type Origin struct {
	*Shard
	Random       *rand.Rand
	paymentCount int
	lastHold     ledger.Write
}

// NewOrigin returns an empty region 0, whose postings depend only on seed.
func NewOrigin(t testing.TB, seed uint64) *Origin {
	return &Origin{Shard: NewShard(t, 0), Random: rand.New(rand.NewPCG(seed, 0))}
}

func getTestAccountID(counter int) []byte { return fmt.Appendf(nil, "us.account-%d", counter) }

// OpenAccount opens the next account, with balance as the share of region 0.
func (o *Origin) OpenAccount(balance int64) {
	o.MustApply(ledger.AppendWrite(nil, &ledger.Write{Posting: postings.Posting{
		Kind: postings.KindOpening, AccountID: getTestAccountID(o.Accounts.CountAccounts()), Amount: balance + 10,
		Detail: postings.AppendOpeningDetail(nil, USD, []int64{balance, 10}), OpensFrozen: o.Accounts.CountAccounts()%16 == 15,
	}}))
}

// NewWrite returns a write on a random account. It has a random payee if its kind takes one.
func (o *Origin) NewWrite(kind postings.Kind, amount int64) ledger.Write {
	o.paymentCount++
	write := ledger.Write{Posting: postings.Posting{
		Kind: kind, AccountID: getTestAccountID(o.Random.IntN(o.Accounts.CountAccounts())), Amount: amount, LocalOnly: true,
		PaymentName: postings.NewName(fmt.Appendf(nil, "%022d", o.paymentCount)),
	}}
	if payee := o.Random.IntN(o.Accounts.CountAccounts()); kind.NamesPayees() {
		payees := []*pb.Payee{{To: string(getTestAccountID(payee)), Amount: amount}}
		write.Detail, write.Payees = postings.AppendPayeeList(nil, payees), []ledger.Payee{{Key: postings.NewAccountKey(0, payee), Currency: USD}}
		if kind == postings.KindHold {
			write.Detail = postings.AppendHoldDetail(nil, time.Hour, payees)
		}
	}
	return write
}

// PostRandomly makes postings of every kind, with cuts between them, and returns a timestamp that covers them.
func (o *Origin) PostRandomly(count int) cut.Timestamp {
	for range count {
		switch draw := o.Random.IntN(20); {
		case draw == 0 || o.Accounts.CountAccounts() == 0:
			o.OpenAccount(1000)
		case draw == 1:
			o.MustApply(ledger.AppendGrant(nil, postings.NewAccountKey(0, o.Random.IntN(o.Accounts.CountAccounts())), []int64{0, 7, 0, 3}, 0))
		case draw == 2:
			o.ApplyNextCut(o.GetClock(), 0)
		case draw == 3:
			o.MustApply(ledger.AppendWrite(nil, new(o.NewWrite(postings.KindDeposit, math.MaxInt64))))
		case draw == 4:
			o.MustApply(ledger.AppendWrite(nil, new(o.NewWrite(postings.KindFreeze+postings.Kind(min(1, o.Random.IntN(4))), 0))))
		case draw == 5:
			o.lastHold = o.NewWrite(postings.KindHold, 50)
			o.MustApply(ledger.AppendWrite(nil, &o.lastHold))
		case draw == 6 && o.lastHold.Kind == postings.KindHold:
			capture := o.NewWrite(postings.KindCapture, 20)
			capture.AccountID, capture.Detail = o.lastHold.AccountID, postings.AppendCaptureDetail(nil, o.lastHold.PaymentName.String(),
				postings.KeepOpen*postings.HoldOptions(1-o.Random.IntN(2)), nil)
			o.MustApply(ledger.AppendWrite(nil, &capture))
		default:
			o.MustApply(ledger.AppendWrite(nil, new(o.NewWrite([]postings.Kind{postings.KindDeposit, postings.KindWithdrawal,
				postings.KindDebit}[draw%3], 1+o.Random.Int64N(600)))))
		}
	}
	o.ApplyNextCut(o.GetClock(), 0)
	return o.History.GetCut().Vector[0]
}
