package ledgertest

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// RequireExactRestore loses all records since the last replicate, and restores us. It then loses all but backfilledCount records
// of the replacement, and restores us again.
func (c *Cluster) RequireExactRestore(accountIDs []string, backfilledCount int) {
	expected := map[string]money.Sum{}
	for _, accountID := range accountIDs {
		expected[accountID] = new(c.GetAccount(US, accountID)).GetBalance()
	}
	netChanges := c.SendAsNetChangesUntil(c.GetStreamLengths())
	c.RebuildFromNetChanges(netChanges, 0, c.GetStreamLengths())
	c.RestoreFromNetChanges(netChanges, backfilledCount)
	require.Empty(c.T, c.RestoreRegion(StreamLengths{WholeStream, WholeStream}), "repairs of a restore without loss")
	c.DescribeAccounts()
	for accountID, balance := range expected {
		for region := range RegionCount {
			require.Equal(c.T, balance, new(c.GetAccount(region, accountID)).GetBalance(), "%s in region %d", accountID, region)
		}
	}
}

// MintName returns a new time-ordered name.
func (c *Cluster) MintName() string {
	c.Now++
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(c.Now)), func() uint64 { return c.Now }))
	return name
}

// SendAsNetChanges makes eu apply all that it lacks of us as net changes, and returns them by shard.
func (c *Cluster) SendAsNetChanges() [ShardCount]*netchange.NetChange {
	c.ApplyCut(US)
	return c.SendAsNetChangesUntil(c.GetStreamLengths())
}

// SendAsNetChangesUntil sends the records from ends on as they are. A shard without earlier ones to send has no net change.
func (c *Cluster) SendAsNetChangesUntil(ends StreamLengths) (netChanges [ShardCount]*netchange.NetChange) {
	for shard, source := range c.Replicas[US] {
		target, budget := c.Replicas[EU][shard], math.MaxInt
		if ends[shard] == target.History.GetStreamEnd(US).Offset {
			continue
		}
		source.NetChanges.OmitsNames = c.version < version.V5
		builder, err := source.NetChanges.NewBuilder(US, target.History.GetStreamEnd(US).Offset, 16)
		require.NoError(c.T, err)
		require.NoError(c.T, builder.MoveEnd(ends[shard]))
		require.NoError(c.T, builder.RunStep(&budget))
		encoder := builder.NewEncoder(1)
		encoder.RunStep(&budget)
		c.ApplyEntry(target, ledger.AppendNetChange(nil, US, US, encoder.Batch))
		netChanges[shard] = new(netchange.NetChange)
		require.NoError(c.T, netChanges[shard].Extend(encoder.Records))
	}
	c.ApplyCut(US)
	for shard, target := range c.Replicas[EU] {
		start := target.History.GetReceiveCursor(US)
		c.ApplyEntry(target, ledger.AppendReplicate(nil, US, stream.Batch{Start: start, Records: c.ReadStream(US, shard)[start.Offset:]}))
		next := *target.History.GetCut()
		next.Number, next.Vector[US] = next.Number+1, c.Replicas[US][shard].History.GetCut().Vector[US]
		c.ApplyEntry(target, ledger.AppendCut(nil, &next, RegionCount))
	}
	return netChanges
}

// RebuildFromNetChanges restores us without the records that netChanges stand for, except for at most backfilledCount at their start,
// and without those after lengths.
func (c *Cluster) RebuildFromNetChanges(netChanges [ShardCount]*netchange.NetChange, backfilledCount int, lengths StreamLengths) []rebuild.Repair {
	var streams [ShardCount][]byte
	var digestPostings [ShardCount][]*postings.Posting
	for shard, netChange := range netChanges {
		if streams[shard] = c.ReadStream(US, shard)[:lengths[shard]]; netChange == nil {
			continue
		}
		records, start, openings := streams[shard], netChange.RangeStart.Offset, rebuild.OpeningTable{}
		for count := 0; count < backfilledCount && start+uint64(stream.GetRecordSize(records[start:])) < netChange.RangeEnd.Offset; count++ {
			start += uint64(stream.GetRecordSize(records[start:]))
		}
		gap, err := rebuild.NewGap(US, RegionCount, netChange)
		require.NoError(c.T, err)
		require.NoError(c.T, gap.RemoveRecords(records[netChange.RangeStart.Offset:start]))
		require.NoError(c.T, openings.AddRecords(slices.Concat(records[:start], c.ReadStream(EU, shard))))
		nextCut, _, err := postings.FindFirstMarker(records[netChange.RangeEnd.Offset:], RegionCount)
		require.NoError(c.T, err)
		var surviving history.StreamSummary
		_, err = surviving.Extend(records[:start], RegionCount)
		require.NoError(c.T, err)
		replacement, err := gap.BuildReplacement(openings, &surviving.Marker, &nextCut)
		require.NoError(c.T, err)
		streams[shard] = slices.Concat(records[:start], replacement, records[netChange.RangeEnd.Offset:])
		if gap.DigestPosting != nil {
			digestPostings[shard] = []*postings.Posting{gap.DigestPosting}
		}
	}
	return c.rebuildRegion(streams, digestPostings)
}

// RestoreFromNetChanges is RebuildFromNetChanges, and then backfills eu.
func (c *Cluster) RestoreFromNetChanges(netChanges [ShardCount]*netchange.NetChange, backfilledCount int) []rebuild.Repair {
	return c.RestoreFromNetChangesUntil(netChanges, backfilledCount, c.GetStreamLengths())
}

// RestoreFromNetChangesUntil is RestoreFromNetChanges, but also loses the records after lengths.
func (c *Cluster) RestoreFromNetChangesUntil(netChanges [ShardCount]*netchange.NetChange, backfilledCount int, lengths StreamLengths) []rebuild.Repair {
	repairs := c.RebuildFromNetChanges(netChanges, backfilledCount, lengths)
	for shard, netChange := range netChanges {
		if netChange == nil {
			continue
		}
		batch := stream.Batch{Start: netChange.RangeStart, Records: c.ReadStream(US, shard)[netChange.RangeStart.Offset:netChange.RangeEnd.Offset]}
		require.NoError(c.T, postings.ValidateRecords(batch.Records, RegionCount))
		c.ApplyEntry(c.Replicas[EU][shard], ledger.AppendBackfill(nil, US, batch))
		require.Zero(c.T, c.Replicas[EU][shard].History.GetMissingHistory(US).Size)
	}
	return repairs
}

// StreamLengths holds the length of the stream of us on each shard.
type StreamLengths [ShardCount]uint64

// WholeStream is a length that keeps all of a stream.
const WholeStream = math.MaxUint64

// The payer and NearPayee are on shard 0, and FarPayee is on shard 1.
// The accounts of the restore tests. NearPayee is on the shard of Payer.
var (
	Payer     = FindIDOnShard("us.payer", 0)
	NearPayee = FindIDOnShard("us.near", 0)
	FarPayee  = FindIDOnShard("us.far", 1)
)

// FindIDOnShard returns an account ID that starts with prefix and belongs to shard.
func FindIDOnShard(prefix string, shard int) string {
	for index := 0; ; index++ {
		if accountID := fmt.Sprint(prefix, index); ids.GetShard(accountID, ShardCount) == shard {
			return accountID
		}
	}
}

// GetStreamLengths returns the length of the own stream of each shard in US.
func (c *Cluster) GetStreamLengths() (lengths StreamLengths) {
	for shard, source := range c.Replicas[US] {
		lengths[shard] = source.History.GetStreamEnd(US).Offset
	}
	return lengths
}

// ReadStream returns the records of a stream.
func (c *Cluster) ReadStream(origin, shard int) []byte {
	records, err := c.Replicas[origin][shard].History.ReadStream(origin, 0, math.MaxInt32)
	require.NoError(c.T, err)
	return bytes.Clone(records)
}

// RestoreRegion rebuilds us from prefixes of its streams.
func (c *Cluster) RestoreRegion(lengths StreamLengths) []rebuild.Repair {
	var streams [ShardCount][]byte
	for shard := range streams {
		records := c.ReadStream(US, shard)
		streams[shard] = records[:min(lengths[shard], uint64(len(records)))]
	}
	return c.rebuildRegion(streams, [ShardCount][]*postings.Posting{})
}

func (c *Cluster) rebuildRegion(streams [ShardCount][]byte, digestPostings [ShardCount][]*postings.Posting) []rebuild.Repair {
	floor := cut.Cut{Number: math.MaxUint64}
	c.Replicas[US] = NewCluster(c.T).Replicas[US]
	for _, records := range streams {
		var summary history.StreamSummary
		_, err := summary.Extend(records, RegionCount)
		if require.NoError(c.T, err); summary.Marker.Number < floor.Number {
			floor = summary.Marker
		}
	}
	var rebuilders []*rebuild.Rebuilder
	for shard, records := range streams {
		rebuilder := &rebuild.Rebuilder{
			Ledger: c.Replicas[US][shard].Ledger, ShardCount: ShardCount, Cluster: &config.Cluster{Regions: []config.Region{{Name: "us"}, {Name: "eu"}, {Name: "ap"}}}, NamePrefix: fmt.Sprint("restore-", c.Now), Floor: floor,
			DigestPostings: digestPostings[shard],
		}
		rebuilder.Ledger.Restores.EnableReplay(time.Unix(0, int64(c.Now)))
		require.NoError(c.T, rebuilder.ReplayRecords(EU, c.ReadStream(EU, shard)))
		for ; len(records) > 0; records = records[stream.GetRecordSize(records):] {
			require.NoError(c.T, rebuilder.ReplayRecords(US, records[:stream.GetRecordSize(records)]))
		}
		rebuilders = append(rebuilders, rebuilder)
	}
	return RepairShards(c.T, rebuilders)
}

// RepairShards runs all rounds of the repair on the shards of a region.
func RepairShards(t require.TestingT, rebuilders []*rebuild.Rebuilder) (repairs []rebuild.Repair) {
	inboxes := make([][]rebuild.Message, len(rebuilders))
	for round := range rebuild.RoundCount {
		nextInboxes := make([][]rebuild.Message, len(rebuilders))
		for shard, rebuilder := range rebuilders {
			outbox, err := rebuilder.RunRound(round, inboxes[shard])
			require.NoError(t, err)
			// Between nodes, a message keeps only what this encoding has.
			var encoded bytes.Buffer
			var received []rebuild.Message
			require.NoError(t, gob.NewEncoder(&encoded).Encode(outbox))
			require.NoError(t, gob.NewDecoder(&encoded).Decode(&received))
			for receiver, message := range received {
				nextInboxes[receiver] = append(nextInboxes[receiver], message)
			}
		}
		inboxes = nextInboxes
	}
	var checks []rebuild.ShardCheck
	for _, rebuilder := range rebuilders {
		check, err := rebuild.CheckShard(rebuilder.Ledger)
		require.NoError(t, err)
		checks = append(checks, check)
		require.Equal(t, rebuilders[0].GetLastCut(), rebuilder.GetLastCut())
		repairs = append(repairs, rebuilder.Repairs...)
	}
	require.Empty(t, rebuild.ListFailures(checks))
	return repairs
}

// DescribeAccounts replicates, checks conservation, and returns the balances and held amounts in eu.
func (c *Cluster) DescribeAccounts(accountIDs ...string) (states []string) {
	c.Replicate()
	c.Replicate()
	require.Equal(c.T, c.AuditRegion(US, c.ApplyCut(US)), c.AuditRegion(EU, c.ApplyCut(EU)))
	for _, accountID := range accountIDs {
		account := c.GetAccount(EU, accountID)
		states = append(states, fmt.Sprintf("%s: balance %v, held %v", accountID, account.GetBalance(), account.Held))
	}
	return states
}

// NewSplitTransfer returns a transfer with several payees.
func NewSplitTransfer(nearAmount, farAmount int64) ledger.Write {
	payees := []*pb.Payee{{To: NearPayee, Amount: nearAmount}, {To: FarPayee, Amount: farAmount}}
	return NewWrite(postings.KindDebit, Payer, "split", nearAmount+farAmount, postings.AppendPayeeList(nil, payees))
}

// ListRepeatedWrites returns the writes that the restore tests lose and repeat.
func ListRepeatedWrites() map[string][]ledger.Write {
	localTransfer := NewTransfer(Payer, "local", FarPayee, 3)
	localTransfer.LocalOnly = true
	hold := NewHold(Payer, "hold", FarPayee, 50)
	return map[string][]ledger.Write{
		"transfer":       {NewTransfer(Payer, "a", FarPayee, 30)},
		"local_only":     {localTransfer},
		"funding":        {NewWrite(postings.KindDeposit, Payer, "deposit", 5000, nil), NewTransfer(Payer, "b", FarPayee, 4000)},
		"several payees": {NewSplitTransfer(7, 11)},
		"far payee first": {NewWrite(postings.KindDebit, Payer, "reversed", 18,
			postings.AppendPayeeList(nil, []*pb.Payee{{To: FarPayee, Amount: 11}, {To: NearPayee}}))},
		"whole capture": {NewHold(Payer, "h1", FarPayee, 50), NewCapture(Payer, "c1", "h1", 50, false)},
		"final capture": {NewHold(Payer, "h2", FarPayee, 50), NewCapture(Payer, "c2", "h2", 5, true), NewCapture(Payer, "c3", "h2", 20, false)},
		"open capture":  {NewHold(Payer, "h3", FarPayee, 50), NewCapture(Payer, "c4", "h3", 20, true)},
		"void":          {NewHold(Payer, "h4", FarPayee, 50), NewCapture(Payer, "c5", "h4", 20, true), NewVoid(Payer, "v", "h4")},
		"raised hold":   {hold, NewAdjustment("raise", 80, HoldTimeout), NewCapture(Payer, "c6", "hold", 70, true), NewAdjustment("lower", 75, 0)},
		"excess":        {hold, NewCapture(Payer, "c7", "hold", 20, true), NewExcessCapture("c8", 300, 0)},
		"fee": {
			hold, NewSplitCapture("c9", FarPayee, NearPayee, 10, postings.KeepOpen), NewCapture(Payer, "c10", "hold", 5, true),
			NewSplitCapture("c11", FarPayee, NearPayee, 20, 0),
		},
		"fee with excess": {hold, NewSplitCapture("c12", FarPayee, NearPayee, 300, postings.AllowExcess)},
		"far fee":         {NewHold(Payer, "hold", NearPayee, 50), NewSplitCapture("c13", NearPayee, FarPayee, 20, postings.KeepOpen)},
		"refund":          {NewTransfer(FarPayee, "sale", Payer, 40), NewRefund(Payer, "r1", FarPayee, "sale", 40, 15)},
	}
}

// ListOpenings returns the openings of the accounts of ListRepeatedWrites.
func ListOpenings() []ledger.Write {
	return []ledger.Write{NewOpening(Payer, 1000), NewOpening(NearPayee, 0), NewOpening(FarPayee, 100)}
}

// LoseShardDuring opens the accounts, and restores us without what shard 0 posts for writes.
func LoseShardDuring(t *testing.T, writes ...ledger.Write) *Cluster {
	c := NewCluster(t)
	c.RequireConfirmed(US, ListOpenings()...)
	lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
	c.RequireConfirmed(US, writes...)
	c.RestoreRegion(lengths)
	return c
}

// ExecuteWrites returns writes with the answers that us gives them.
func (c *Cluster) ExecuteWrites(writes ...ledger.Write) (answered []ledger.Write) {
	for _, write := range writes {
		result := c.ApplyWrites(US, write)[0]
		require.Equal(c.T, ledger.Decided, result.Outcome)
		write.Answer = &ledger.Answer{Refusal: result.Refusal, Timestamp: result.Timestamp}
		answered = append(answered, write)
	}
	return answered
}

// ReplayWrite commits a write with the answer that its client got.
func (c *Cluster) ReplayWrite(write ledger.Write) pb.ReplayOutcome {
	source := c.GetReplica(US, string(write.AccountID))
	var hold lookup.Hold
	if found, _ := source.Index.FindHold(write.AccountID, US, write.GetRelatedName(), &hold); found && write.Kind == postings.KindCapture &&
		!write.IsSplitCapture() {
		target := c.GetReplica(US, hold.GetPayees()[0].To)
		key := c.GetKey(US, hold.GetPayees()[0].To)
		write.Payees = []ledger.Payee{{Shard: target.Options.Shard, Key: key, Currency: target.Accounts.GetCurrency(key)}}
	}
	result := c.ApplyWrites(US, write)[0]
	if result.Outcome == ledger.ShareTooSmall {
		write.Refusal = pb.Reason_insufficient_funds // The leader proposes this once no region can lend.
		result = c.ApplyWrites(US, write)[0]
	}
	if result.Outcome == ledger.Conflict {
		return pb.ReplayOutcome_conflict
	}
	return result.Replay
}

// RequireReplay is ReplayWrite, and checks the outcome.
func (c *Cluster) RequireReplay(expected pb.ReplayOutcome, writes ...ledger.Write) {
	c.T.Helper()
	for _, write := range writes {
		require.Equal(c.T, expected.String(), c.ReplayWrite(write).String(), "write %q", write.PaymentName)
	}
}

// LoseWrites restores us without anything that it posts for writes, and returns them with their answers.
func (c *Cluster) LoseWrites(writes ...ledger.Write) []ledger.Write {
	lengths := c.GetStreamLengths()
	answered := c.ExecuteWrites(writes...)
	c.RestoreRegion(lengths)
	return answered
}

// SummarizeWrites restores us with only summaries of writes, and returns them with their answers.
func (c *Cluster) SummarizeWrites(writes ...ledger.Write) []ledger.Write {
	c.Replicate()
	answered := c.ExecuteWrites(writes...)
	c.GrantRights(US, Payer, 1)
	c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
	return answered
}

// NewOpenedCluster returns a cluster in which us has confirmed ListOpenings.
func NewOpenedCluster(t *testing.T) *Cluster {
	c := NewCluster(t)
	c.RequireConfirmed(US, ListOpenings()...)
	return c
}

// SummarizeReplays applies the replays of writes, restores us with only summaries of those, and returns writes.
func (c *Cluster) SummarizeReplays(writes ...ledger.Write) []ledger.Write {
	c.Replicate()
	c.RequireReplay(pb.ReplayOutcome_applied, writes...)
	c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
	return writes
}
