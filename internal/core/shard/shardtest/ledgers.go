package shardtest

import (
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// OpenLedger returns an empty ledger of another shard or region.
func (s *Scenario) OpenLedger(region, shard int) *ledger.Ledger {
	state, err := ledger.Open(ledger.Options{
		Region: region, RegionCount: s.Turn.RegionCount, Shard: shard, ShardCount: s.Turn.ShardCount,
		FS: memfs.New(), Scheduler: new(memfs.Scheduler),
	}, nil, nil)
	require.NoError(s.T, err)
	return state
}

// GetWallTime returns the time of all regions.
func (s *Scenario) GetWallTime() cut.Timestamp { return cut.Timestamp(time.Hour + s.Turn.Now) }

// StartEntry returns an entry that sets the clock, for a test that applies commands without the proposer.
func (s *Scenario) StartEntry() []byte { return ledger.AppendClock(nil, s.GetWallTime()) }

// NewWrite returns the write with the account, payment ID and amount of request.
func NewWrite(kind postings.Kind, request *wire.Request) *ledger.Write {
	_, name := ids.Split(request.PaymentId)
	return &ledger.Write{Posting: postings.Posting{
		Kind: kind, AccountID: []byte(request.Account), PaymentName: postings.NewName([]byte(name)), Amount: request.Amount,
	}}
}

// OpenAccount applies an opening to state. shares is indexed by region.
func (s *Scenario) OpenAccount(state *ledger.Ledger, accountID string, shares []int64) {
	write := NewWrite(postings.KindOpening, &wire.Request{Account: accountID})
	for _, share := range shares {
		write.Amount += share
	}
	write.Detail = postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), shares)
	require.NoError(s.T, state.Apply(ledger.AppendWrite(s.StartEntry(), write)))
}

// GetAccountKey returns the key of an account that state must have.
func (s *Scenario) GetAccountKey(state *ledger.Ledger, accountID string) postings.AccountKey {
	key, found := state.Accounts.FindAccount([]byte(accountID))
	require.True(s.T, found, "account %q does not exist", accountID)
	return key
}

// ReadPostings applies a cut in origin, and returns the part of its stream that receiver lacks.
func (s *Scenario) ReadPostings(origin, receiver int) stream.Batch {
	s.ApplyCut(origin)
	start := s.Ledgers[receiver].History.GetReceiveCursor(origin)
	span := s.Ledgers[origin].History.GetSpan(origin, start.Offset)
	records, err := stream.ReadRecords(&span, start.Offset, math.MaxInt32)
	require.NoError(s.T, err)
	return stream.Batch{Start: start, Records: records}
}

func (s *Scenario) replicatePostings(origin, receiver int) {
	require.NoError(s.T, s.Ledgers[receiver].Apply(ledger.AppendReplicate(nil, origin, s.ReadPostings(origin, receiver))))
	s.ApplyCut(receiver)
}

// ApplyCut applies a cut that covers the postings of region, and every marker that it has received.
func (s *Scenario) ApplyCut(region int) {
	state := s.Ledgers[region]
	next := *state.History.GetCut()
	next.Number++
	for origin := range s.Ledgers {
		next.Vector[origin] = state.History.GetMarker(origin).Vector[origin]
	}
	next.Clock = max(s.GetWallTime(), state.GetClock())
	next.Vector[region] = next.Clock
	require.NoError(s.T, state.Apply(ledger.AppendCut(s.StartEntry(), &next, len(s.Ledgers))))
}
