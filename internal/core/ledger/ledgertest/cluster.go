// Package ledgertest has the fixtures of the ledger's tests: regions of ledgers that replicate, archive and restore without Raft.
package ledgertest

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// These tests have one hold of payer for FarPayee, named "hold".

// NewAdjustment returns an adjustment of the hold of Payer.
func NewAdjustment(name string, amount int64, timeout time.Duration) ledger.Write {
	return NewWrite(postings.KindAdjustment, Payer, name, amount, postings.AppendAdjustmentDetail(nil, "hold", timeout))
}

// NewExcessCapture returns a capture with AllowExcess of the hold of Payer.
func NewExcessCapture(name string, amount int64, options postings.HoldOptions) ledger.Write {
	return NewWrite(postings.KindCapture, Payer, name, amount, postings.AppendCaptureDetail(nil, "hold", options|postings.AllowExcess, nil))
}

// NewSplitCapture pays amount to payeeID, and a fee of 3 to feePayeeID.
func NewSplitCapture(name, payeeID, feePayeeID string, amount int64, options postings.HoldOptions) ledger.Write {
	payees := []*pb.Payee{{To: payeeID, Amount: amount}, {To: feePayeeID, Amount: 3}}
	return NewWrite(postings.KindCapture, Payer, name, amount+3, postings.AppendCaptureDetail(nil, "hold", options, payees))
}

// The regions and sizes of a Cluster.
const (
	US          = 0
	EU          = 1
	RegionCount = 2
	ShardCount  = 2
	HoldTimeout = time.Minute
)

// Replica is one Ledger with its disk.
type Replica struct {
	*ledger.Ledger
	Options   ledger.Options
	Disk      *memfs.FS
	Scheduler *memfs.Scheduler
}

// OpenReplica opens a ledger on disk from a checkpoint, which may be empty.
func OpenReplica(t testing.TB, options ledger.Options, disk *memfs.FS, state, files []byte) *Replica {
	r := &Replica{Options: options, Disk: disk, Scheduler: new(memfs.Scheduler)}
	r.Options.FS, r.Options.Scheduler = disk, r.Scheduler
	var err error
	r.Ledger, err = ledger.Open(r.Options, state, files)
	require.NoError(t, err)
	return r
}

// Cluster stands in for the leaders and coordinators of two regions. Credits are delivered at once, and regions
// exchange postings only in replicate.
type Cluster struct {
	T        testing.TB
	Now      cut.Timestamp
	version  version.Number
	Replicas [RegionCount][ShardCount]*Replica
}

// NewCluster returns an empty cluster at the latest version.
func NewCluster(t testing.TB) *Cluster { return NewClusterAtVersion(t, version.Latest) }

// NewClusterAtVersion takes 0 for the versions before version.V4.
func NewClusterAtVersion(t testing.TB, number version.Number) *Cluster {
	c := &Cluster{T: t, Now: cut.Timestamp(time.Hour), version: number}
	for region := range RegionCount {
		for shard := range ShardCount {
			c.Replicas[region][shard] = OpenReplica(t, ledger.Options{
				Region: region, RegionCount: RegionCount, Shard: shard, ShardCount: ShardCount,
				ImageArrivals: 20, Index: storage.IndexOptions{MemtableEntries: 50},
			}, memfs.New(), nil, nil)
		}
	}
	return c
}

// GetReplica returns the shard of an account in region.
func (c *Cluster) GetReplica(region int, accountID string) *Replica {
	return c.Replicas[region][ids.GetShard(accountID, ShardCount)]
}

// GetKey returns the key of an account, which region must have.
func (c *Cluster) GetKey(region int, accountID string) postings.AccountKey {
	key, found := c.GetReplica(region, accountID).Accounts.FindAccount([]byte(accountID))
	require.True(c.T, found, "account %s in region %d", accountID, region)
	return key
}

// GetAccount returns the live state of an account in region.
func (c *Cluster) GetAccount(region int, accountID string) accounts.Account {
	return c.GetReplica(region, accountID).Accounts.GetAccount(c.GetKey(region, accountID))
}

// RequireBalance checks the balance and the held amount of an account in region.
func (c *Cluster) RequireBalance(region int, accountID string, balance, held int64) {
	c.T.Helper()
	account := c.GetAccount(region, accountID)
	require.Equal(c.T, [2]money.Sum{money.NewSum(balance), money.NewSum(held)}, [2]money.Sum{account.GetBalance(), account.Held},
		"balance and held amount of %s in region %d", accountID, region)
}

// StartEntry advances the time, and returns the commands that start an entry.
func (c *Cluster) StartEntry() []byte {
	c.Now += cut.Timestamp(time.Microsecond)
	if c.version < version.V4 {
		return ledger.AppendClock(nil, c.Now)
	}
	return ledger.AppendVersion(ledger.AppendClock(nil, c.Now), c.version)
}

// ApplyEntry applies entry to target, and fails the test on an error.
func (c *Cluster) ApplyEntry(target *Replica, entry []byte) {
	require.NoError(c.T, target.Apply(entry))
}

// ApplyWrites commits writes of one account in one entry, and then their credits.
func (c *Cluster) ApplyWrites(region int, writes ...ledger.Write) []ledger.Result {
	entry, payer := c.StartEntry(), c.GetReplica(region, string(writes[0].AccountID))
	for _, write := range writes {
		for _, payee := range listNamedPayees(&write) {
			target := c.GetReplica(region, payee.To)
			key, found := target.Accounts.FindAccount([]byte(payee.To))
			if !found {
				write.Payees = nil
				break
			}
			write.Payees = append(write.Payees, ledger.Payee{Shard: target.Options.Shard, Key: key, Currency: target.Accounts.GetCurrency(key)})
		}
		// The leader of an account's owner region proposes every write with this reason to fall back on.
		write.Refusal = cmp.Or(write.Refusal, pb.Reason_account_not_found)
		if _, found := payer.Accounts.FindAccount(write.AccountID); found && write.LocalOnly && write.Answer == nil && c.version >= version.V4 {
			write.Refusal = pb.Reason_rights_unavailable // No credit is pending here, so this is the leader's second proposal.
		}
		entry = ledger.AppendWrite(entry, &write)
	}
	c.ApplyEntry(payer, entry)
	results, _ := payer.GetResults()
	results = append([]ledger.Result(nil), results...)
	for shard, payee := range c.Replicas[region] {
		if backlog := payer.GetCreditBacklog(shard); len(backlog.Records) > 0 {
			c.ApplyEntry(payee, ledger.AppendCredits(nil, payer.Options.Shard, backlog.Batch))
			c.ApplyEntry(payer, ledger.AppendTrimCredits(nil, shard, backlog.GetEnd().Offset))
		}
	}
	return results
}

func listNamedPayees(w *ledger.Write) []*pb.Payee {
	if !w.Kind.NamesPayees() && !w.IsSplitCapture() {
		return nil
	}
	return w.GetPayees()
}

// RequireOutcome commits write, and checks that it is decided with the expected refusal.
func (c *Cluster) RequireOutcome(region int, write ledger.Write, expected pb.Reason) ledger.Result {
	c.T.Helper()
	result := c.ApplyWrites(region, write)[0]
	require.Equal(c.T, ledger.Decided, result.Outcome)
	require.Equal(c.T, expected, result.Refusal)
	return result
}

// RequireConfirmed commits writes one at a time, and checks that each is confirmed.
func (c *Cluster) RequireConfirmed(region int, writes ...ledger.Write) {
	c.T.Helper()
	for _, write := range writes {
		c.RequireOutcome(region, write, pb.Reason_none)
	}
}

// GrantRights moves amount from the share of region to that of the other region.
func (c *Cluster) GrantRights(region int, accountID string, amount int64) {
	var amounts [RegionCount]int64
	amounts[1-region] = amount
	c.ApplyEntry(c.GetReplica(region, accountID), ledger.AppendGrant(c.StartEntry(), c.GetKey(region, accountID), amounts[:], 0))
}

// AppendDueExpiries is that of target, for a shard without an archive.
func (c *Cluster) AppendDueExpiries(target *Replica, entry []byte, now cut.Timestamp, limit int) []byte {
	entry, _, err := target.AppendDueExpiries(entry, now, limit, 0)
	require.NoError(c.T, err)
	return entry
}

// ExpireHolds commits one batch of expiries on each shard of a region.
func (c *Cluster) ExpireHolds(region, limit int) {
	for _, target := range c.Replicas[region] {
		c.ApplyEntry(target, c.AppendDueExpiries(target, c.StartEntry(), c.Now, limit))
	}
}

// ApplyCut applies a cut that covers all of a region's postings, and the other region's last received cut.
func (c *Cluster) ApplyCut(region int) cut.Vector {
	next := *c.Replicas[region][0].History.GetCut()
	next.Number++
	for _, target := range c.Replicas[region] {
		c.Now = max(c.Now, target.GetClock())
		next.Vector[1-region] = target.History.GetMarker(1 - region).Vector[1-region]
	}
	entry := c.StartEntry()
	next.Vector[region], next.Clock = c.Now, c.Now
	for _, target := range c.Replicas[region] {
		c.ApplyEntry(target, ledger.AppendCut(entry, &next, RegionCount))
	}
	return next.Vector
}

// Replicate makes both regions apply all postings.
func (c *Cluster) Replicate() {
	for origin := range RegionCount {
		c.ApplyCut(origin)
		for shard, target := range c.Replicas[1-origin] {
			start := target.History.GetReceiveCursor(origin)
			span := c.Replicas[origin][shard].History.GetSpan(origin, start.Offset)
			records, err := stream.ReadRecords(&span, start.Offset, math.MaxInt32)
			require.NoError(c.T, err)
			require.NoError(c.T, postings.ValidateRecords(records, RegionCount))
			c.ApplyEntry(target, ledger.AppendReplicate(nil, origin, stream.Batch{Start: start, Records: records}))
		}
		c.ApplyCut(1 - origin)
	}
}

// RestartReplica takes a checkpoint, and reopens the replica from a copy of its disk.
func (c *Cluster) RestartReplica(region, shard int) {
	old := c.Replicas[region][shard]
	var files []byte
	state := old.EncodeState()
	old.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(c.T, old.Scheduler.RunAll())
	c.Replicas[region][shard] = OpenReplica(c.T, old.Options, old.Disk.Clone(), state, files)
}

// ReplaceReplica replaces a replica with an empty one that receives a Raft snapshot.
func (c *Cluster) ReplaceReplica(region, shard int) {
	old := c.Replicas[region][shard]
	state, fresh := old.EncodeState(), OpenReplica(c.T, old.Options, memfs.New(), nil, nil)
	for {
		chunk, err := fresh.Files.FindMissingHistory(state)
		if require.NoError(c.T, err); chunk == nil {
			break
		}
		chunk.Data, err = old.Files.ReadHistory(chunk, 1<<12)
		require.NoError(c.T, err)
		require.True(c.T, fresh.Files.ExtendHistory(chunk))
	}
	require.NoError(c.T, fresh.RestoreState(state))
	for !fresh.Files.IsCurrent() {
		require.NoError(c.T, fresh.Files.RunBackgroundWork())
	}
	c.Replicas[region][shard] = fresh
}

// AuditRegion returns a text that is equal for equal states, and checks conservation.
func (c *Cluster) AuditRegion(region int, vector cut.Vector) string {
	var surplus money.Sum
	var accountCount, paymentCount, balanceDigest, historyDigest uint64
	for _, target := range c.Replicas[region] {
		audit := target.Audits.StartAudit(audit.Snapshot{Cut: vector})
		result, err := audit.RunStep(10)
		for result == nil && err == nil {
			result, err = audit.RunStep(10)
		}
		require.NoError(c.T, err)
		for _, total := range result.Totals {
			for _, text := range []string{total.BalanceSum, "-" + total.NetInflow} {
				sum, err := money.ParseSum(strings.TrimPrefix(text, "--"))
				require.NoError(c.T, err)
				surplus = surplus.Add(sum)
			}
		}
		accountCount, paymentCount = accountCount+result.AccountCount, paymentCount+result.PaymentCount
		balanceDigest, historyDigest = balanceDigest+result.BalanceDigest, historyDigest+result.HistoryDigest
	}
	require.Zero(c.T, surplus, "balances less net inflow in region %d", region)
	return fmt.Sprintf("%d accounts, %d payments, digests %x %x", accountCount, paymentCount, balanceDigest, historyDigest)
}

// NewWrite returns a write of any kind, whose payees are not resolved.
func NewWrite(kind postings.Kind, accountID, name string, amount int64, detail []byte) ledger.Write {
	return ledger.Write{Posting: postings.Posting{Kind: kind, AccountID: []byte(accountID), PaymentName: postings.NewName([]byte(name)), Amount: amount, Detail: detail}}
}

// NewOpening opens an account in USD, with a share for each region.
func NewOpening(accountID string, shares ...int64) ledger.Write {
	var amount int64
	for _, share := range shares {
		amount += share
	}
	return NewWrite(postings.KindOpening, accountID, "", amount, postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), shares))
}

// NewTransfer returns a transfer to one payee.
func NewTransfer(payerID, name, payeeID string, amount int64) ledger.Write {
	return NewWrite(postings.KindDebit, payerID, name, amount, postings.AppendPayeeList(nil, []*pb.Payee{{To: payeeID}}))
}

// NewHold returns a hold with HoldTimeout.
func NewHold(payerID, name, payeeID string, amount int64) ledger.Write {
	return NewWrite(postings.KindHold, payerID, name, amount, postings.AppendHoldDetail(nil, HoldTimeout, []*pb.Payee{{To: payeeID}}))
}

// NewCapture returns a capture that pays the payee of its hold.
func NewCapture(payerID, name, holdName string, amount int64, keepOpen bool) ledger.Write {
	var options postings.HoldOptions
	if keepOpen {
		options = postings.KeepOpen
	}
	return NewWrite(postings.KindCapture, payerID, name, amount, postings.AppendCaptureDetail(nil, holdName, options, nil))
}

// NewVoid returns a void of the hold holdName.
func NewVoid(payerID, name, holdName string) ledger.Write {
	return NewWrite(postings.KindVoid, payerID, name, 0, postings.AppendVoidDetail(nil, holdName, 0))
}

// NewRefund returns a refund by payeeID of the payment originalName of payerID.
func NewRefund(payeeID, name, payerID, originalName string, originalAmount, amount int64) ledger.Write {
	write := NewWrite(postings.KindRefund, payeeID, name, amount, postings.AppendRefundDetail(nil, originalName, []*pb.Payee{{To: payerID}}))
	write.OriginalAmount = originalAmount
	return write
}

// MintName returns a time-ordered name, as the SDK would mint it at timestamp.
func MintName(timestamp cut.Timestamp, random uint64) string {
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(timestamp)), func() uint64 { return random }))
	return name
}

// NewFreeze returns a freeze of Alice.
func NewFreeze(name string) ledger.Write { return NewWrite(postings.KindFreeze, Alice, name, 0, nil) }

// VisitRecoveredStates replicates, and calls check for both regions live, from an account image, and from a replay of the history.
func VisitRecoveredStates(c *Cluster, check func(region int)) {
	for index := range 25 {
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, fmt.Sprint(c.Now, index), 1, nil))
	}
	c.Replicate()
	writeImage := func(region, shard int) {
		target := c.Replicas[region][shard]
		for target.Files.GetImage().GetStart() < target.History.GetArrivalCount() {
			require.NoError(c.T, target.Files.RunBackgroundWork())
			require.NoError(c.T, target.Scheduler.RunAll())
		}
	}
	for region := range RegionCount {
		for _, prepare := range []func(region, shard int){writeImage, c.RestartReplica, c.ReplaceReplica} {
			prepare(region, ids.GetShard(Alice, ShardCount))
			check(region)
		}
	}
}

// FuzzRegionCount is the number of regions of NewFuzzOptions.
const FuzzRegionCount = 2

// USD is the currency of the fixtures' accounts.
var USD = money.PackCurrency("USD")

// NewFuzzOptions returns the options of a shard of region on an empty disk.
func NewFuzzOptions(region int) ledger.Options {
	return ledger.Options{Region: region, RegionCount: FuzzRegionCount, ShardCount: 2, FS: memfs.New(), Scheduler: new(memfs.Scheduler)}
}

// AppendFuzzOpening appends an opening with the shares 70 and 30.
func AppendFuzzOpening(entry []byte, accountID string) []byte {
	return ledger.AppendWrite(entry, &ledger.Write{Posting: postings.Posting{
		Kind: postings.KindOpening, AccountID: []byte(accountID), Amount: 100, Detail: postings.AppendOpeningDetail(nil, USD, []int64{70, 30}),
	}})
}

// OpenFuzzLedger returns a ledger with the account us.a, and the entries after its opening.
func OpenFuzzLedger(t testing.TB, entries ...[]byte) *Replica {
	opened := OpenReplica(t, NewFuzzOptions(0), memfs.New(), nil, nil)
	for _, entry := range append([][]byte{AppendFuzzOpening(nil, "us.a")}, entries...) {
		require.NoError(t, opened.Apply(entry))
	}
	return opened
}

// The accounts of NewFundedCluster.
const (
	Alice = "us.alice"
	Bob   = "us.bob"
	Shop  = "us.shop"
)

// NewFundedCluster gives alice 100 in us and 50 in eu, and bob and shop nothing.
func NewFundedCluster(t testing.TB) *Cluster {
	c := NewCluster(t)
	c.RequireConfirmed(US, NewOpening(Alice, 100, 50), NewOpening(Bob), NewOpening(Shop))
	c.Replicate()
	return c
}
