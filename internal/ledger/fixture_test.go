package ledger

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/version"
)

const (
	us, eu          = 0, 1
	testRegionCount = 2
	testShardCount  = 2
	testHoldTimeout = time.Minute
)

// testReplica is one Ledger with its disk.
type testReplica struct {
	*Ledger
	options   Options
	disk      *memfs.FS
	scheduler *memfs.Scheduler
}

func openTestReplica(t testing.TB, options Options, disk *memfs.FS, state, files []byte) *testReplica {
	r := &testReplica{options: options, disk: disk, scheduler: new(memfs.Scheduler)}
	r.options.FS, r.options.Scheduler = disk, r.scheduler
	var err error
	r.Ledger, err = Open(r.options, state, files)
	require.NoError(t, err)
	return r
}

// testCluster stands in for the leaders and coordinators of two regions. Credits are delivered at once, and regions
// exchange postings only in replicate.
type testCluster struct {
	t        testing.TB
	now      cut.Timestamp
	version  version.Number
	replicas [testRegionCount][testShardCount]*testReplica
}

func newTestCluster(t testing.TB) *testCluster { return newTestClusterAtVersion(t, version.Latest) }

// newTestClusterAtVersion takes 0 for the versions before version.V4.
func newTestClusterAtVersion(t testing.TB, number version.Number) *testCluster {
	c := &testCluster{t: t, now: cut.Timestamp(time.Hour), version: number}
	for region := range testRegionCount {
		for shard := range testShardCount {
			c.replicas[region][shard] = openTestReplica(t, Options{
				Region: region, RegionCount: testRegionCount, Shard: shard, ShardCount: testShardCount,
				ImageArrivals: 20, Index: storage.IndexOptions{MemtableEntries: 50},
			}, memfs.New(), nil, nil)
		}
	}
	return c
}

func (c *testCluster) getReplica(region int, accountID string) *testReplica {
	return c.replicas[region][ids.GetShard(accountID, testShardCount)]
}

func (c *testCluster) getKey(region int, accountID string) postings.AccountKey {
	key, found := c.getReplica(region, accountID).Accounts.FindAccount([]byte(accountID))
	require.True(c.t, found, "account %s in region %d", accountID, region)
	return key
}

func (c *testCluster) getAccount(region int, accountID string) Account {
	return c.getReplica(region, accountID).Accounts.GetAccount(c.getKey(region, accountID))
}

func (c *testCluster) requireBalance(region int, accountID string, balance, held int64) {
	c.t.Helper()
	account := c.getAccount(region, accountID)
	require.Equal(c.t, [2]money.Sum{money.NewSum(balance), money.NewSum(held)}, [2]money.Sum{account.GetBalance(), account.Held},
		"balance and held amount of %s in region %d", accountID, region)
}

func (c *testCluster) startEntry() []byte {
	c.now += cut.Timestamp(time.Microsecond)
	if c.version < version.V4 {
		return AppendClock(nil, c.now)
	}
	return AppendVersion(AppendClock(nil, c.now), c.version)
}

func (c *testCluster) applyEntry(target *testReplica, entry []byte) {
	require.NoError(c.t, target.Apply(entry))
}

// applyWrites commits writes of one account in one entry, and then their credits.
func (c *testCluster) applyWrites(region int, writes ...Write) []Result {
	entry, payer := c.startEntry(), c.getReplica(region, string(writes[0].AccountID))
	for _, write := range writes {
		for _, payee := range listNamedPayees(&write) {
			target := c.getReplica(region, payee.To)
			key, found := target.Accounts.FindAccount([]byte(payee.To))
			if !found {
				write.Payees = nil
				break
			}
			write.Payees = append(write.Payees, Payee{Shard: target.options.Shard, Key: key, Currency: target.Accounts.GetCurrency(key)})
		}
		// The leader of an account's owner region proposes every write with this reason to fall back on.
		write.Refusal = cmp.Or(write.Refusal, pb.Reason_account_not_found)
		if _, found := payer.Accounts.FindAccount(write.AccountID); found && write.LocalOnly && write.Answer == nil && c.version >= version.V4 {
			write.Refusal = pb.Reason_rights_unavailable // No credit is pending here, so this is the leader's second proposal.
		}
		entry = AppendWrite(entry, &write)
	}
	c.applyEntry(payer, entry)
	results, _ := payer.GetResults()
	results = append([]Result(nil), results...)
	for shard, payee := range c.replicas[region] {
		if backlog := payer.GetCreditBacklog(shard); len(backlog.Records) > 0 {
			c.applyEntry(payee, AppendCredits(nil, payer.options.Shard, backlog.Batch))
			c.applyEntry(payer, AppendTrimCredits(nil, shard, backlog.GetEnd().Offset))
		}
	}
	return results
}

func listNamedPayees(w *Write) []*pb.Payee {
	if !w.Kind.NamesPayees() && !w.IsSplitCapture() {
		return nil
	}
	return w.GetPayees()
}

func (c *testCluster) requireOutcome(region int, write Write, expected pb.Reason) Result {
	c.t.Helper()
	result := c.applyWrites(region, write)[0]
	require.Equal(c.t, Decided, result.Outcome)
	require.Equal(c.t, expected, result.Refusal)
	return result
}

func (c *testCluster) requireConfirmed(region int, writes ...Write) {
	c.t.Helper()
	for _, write := range writes {
		c.requireOutcome(region, write, pb.Reason_none)
	}
}

func (c *testCluster) grantRights(region int, accountID string, amount int64) {
	var amounts [testRegionCount]int64
	amounts[1-region] = amount
	c.applyEntry(c.getReplica(region, accountID), AppendGrant(c.startEntry(), c.getKey(region, accountID), amounts[:], 0))
}

func (c *testCluster) appendDueExpiries(target *testReplica, entry []byte, now cut.Timestamp, limit int) []byte {
	entry, err := target.AppendDueExpiries(entry, now, limit, 0)
	require.NoError(c.t, err)
	return entry
}

// expireHolds commits one batch of expiries on each shard of a region.
func (c *testCluster) expireHolds(region, limit int) {
	for _, target := range c.replicas[region] {
		c.applyEntry(target, c.appendDueExpiries(target, c.startEntry(), c.now, limit))
	}
}

// applyCut applies a cut that covers all of a region's postings, and the other region's last received cut.
func (c *testCluster) applyCut(region int) cut.Vector {
	next := *c.replicas[region][0].History.GetCut()
	next.Number++
	for _, target := range c.replicas[region] {
		c.now = max(c.now, target.GetClock())
		next.Vector[1-region] = target.History.GetMarker(1 - region).Vector[1-region]
	}
	entry := c.startEntry()
	next.Vector[region], next.Clock = c.now, c.now
	for _, target := range c.replicas[region] {
		c.applyEntry(target, AppendCut(entry, &next, testRegionCount))
	}
	return next.Vector
}

// replicate makes both regions apply all postings.
func (c *testCluster) replicate() {
	for origin := range testRegionCount {
		c.applyCut(origin)
		for shard, target := range c.replicas[1-origin] {
			start := target.History.GetReceiveCursor(origin)
			span := c.replicas[origin][shard].History.GetSpan(origin, start.Offset)
			records, err := stream.ReadRecords(&span, start.Offset, math.MaxInt32)
			require.NoError(c.t, err)
			require.NoError(c.t, postings.ValidateRecords(records, testRegionCount))
			c.applyEntry(target, AppendReplicate(nil, origin, stream.Batch{Start: start, Records: records}))
		}
		c.applyCut(1 - origin)
	}
}

// restartReplica takes a checkpoint, and reopens the replica from a copy of its disk.
func (c *testCluster) restartReplica(region, shard int) {
	old := c.replicas[region][shard]
	var files []byte
	state := old.EncodeState()
	old.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(c.t, old.scheduler.RunAll())
	c.replicas[region][shard] = openTestReplica(c.t, old.options, old.disk.Clone(), state, files)
}

// replaceReplica replaces a replica with an empty one that receives a Raft snapshot.
func (c *testCluster) replaceReplica(region, shard int) {
	old := c.replicas[region][shard]
	state, fresh := old.EncodeState(), openTestReplica(c.t, old.options, memfs.New(), nil, nil)
	for {
		chunk, err := fresh.Files.FindMissingHistory(state)
		if require.NoError(c.t, err); chunk == nil {
			break
		}
		chunk.Data, err = old.Files.ReadHistory(chunk, 1<<12)
		require.NoError(c.t, err)
		require.True(c.t, fresh.Files.ExtendHistory(chunk))
	}
	require.NoError(c.t, fresh.RestoreState(state))
	for !fresh.Files.IsCurrent() {
		require.NoError(c.t, fresh.Files.RunBackgroundWork())
	}
	c.replicas[region][shard] = fresh
}

// auditRegion returns a text that is equal for equal states, and checks conservation.
func (c *testCluster) auditRegion(region int, vector cut.Vector) string {
	var surplus money.Sum
	var accountCount, paymentCount, balanceDigest, historyDigest uint64
	for _, target := range c.replicas[region] {
		audit := target.Audits.StartAudit(Snapshot{Cut: vector})
		result, err := audit.RunStep(10)
		for result == nil && err == nil {
			result, err = audit.RunStep(10)
		}
		require.NoError(c.t, err)
		for _, total := range result.Totals {
			for _, text := range []string{total.BalanceSum, "-" + total.NetInflow} {
				sum, err := money.ParseSum(strings.TrimPrefix(text, "--"))
				require.NoError(c.t, err)
				surplus = surplus.Add(sum)
			}
		}
		accountCount, paymentCount = accountCount+result.AccountCount, paymentCount+result.PaymentCount
		balanceDigest, historyDigest = balanceDigest+result.BalanceDigest, historyDigest+result.HistoryDigest
	}
	require.Zero(c.t, surplus, "balances less net inflow in region %d", region)
	return fmt.Sprintf("%d accounts, %d payments, digests %x %x", accountCount, paymentCount, balanceDigest, historyDigest)
}

func newWrite(kind postings.Kind, accountID, name string, amount int64, detail []byte) Write {
	return Write{Posting: postings.Posting{Kind: kind, AccountID: []byte(accountID), PaymentName: postings.NewName([]byte(name)), Amount: amount, Detail: detail}}
}

// newOpening opens an account in USD, with a share for each region.
func newOpening(accountID string, shares ...int64) Write {
	var amount int64
	for _, share := range shares {
		amount += share
	}
	return newWrite(postings.KindOpening, accountID, "", amount, postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), shares))
}

func newTransfer(payerID, name, payeeID string, amount int64) Write {
	return newWrite(postings.KindDebit, payerID, name, amount, postings.AppendPayeeList(nil, []*pb.Payee{{To: payeeID}}))
}

func newHold(payerID, name, payeeID string, amount int64) Write {
	return newWrite(postings.KindHold, payerID, name, amount, postings.AppendHoldDetail(nil, testHoldTimeout, []*pb.Payee{{To: payeeID}}))
}

func newCapture(payerID, name, holdName string, amount int64, keepOpen bool) Write {
	var options postings.HoldOptions
	if keepOpen {
		options = postings.KeepOpen
	}
	return newWrite(postings.KindCapture, payerID, name, amount, postings.AppendCaptureDetail(nil, holdName, options, nil))
}

func newVoid(payerID, name, holdName string) Write {
	return newWrite(postings.KindVoid, payerID, name, 0, postings.AppendVoidDetail(nil, holdName, 0))
}

func newRefund(payeeID, name, payerID, originalName string, originalAmount, amount int64) Write {
	write := newWrite(postings.KindRefund, payeeID, name, amount, postings.AppendRefundDetail(nil, originalName, []*pb.Payee{{To: payerID}}))
	write.OriginalAmount = originalAmount
	return write
}

func mintName(timestamp cut.Timestamp, random uint64) string {
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(timestamp)), func() uint64 { return random }))
	return name
}
