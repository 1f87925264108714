package rebuild_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// repairRegion is a region of two shards. The payer is on shard 0 and the payee on shard 1.
type repairRegion struct {
	t      *testing.T
	shards []*ledger.Ledger
	// survivingLengths is, by shard, the length at which the stream is lost, or nil.
	survivingLengths [2]*uint64
	clock            uint64
}

var repairAccountIDs = [2]string{findAccountOnShard(0), findAccountOnShard(1)}

func findAccountOnShard(shard int) string {
	for index := 0; ; index++ {
		if accountID := fmt.Sprintf("us.account-%d", index); ids.GetShard(accountID, 2) == shard {
			return accountID
		}
	}
}

func openRepairShards(t *testing.T) (shards []*ledger.Ledger) {
	for shard := range 2 {
		opened, err := ledger.Open(ledger.Options{RegionCount: 1, Shard: shard, ShardCount: 2, FS: memfs.New(), Scheduler: new(memfs.Scheduler)}, nil, nil)
		require.NoError(t, err)
		shards = append(shards, opened)
	}
	return shards
}

// execute confirms a write on the account of shard, and delivers its credit.
func (r *repairRegion) execute(shard int, kind postings.Kind, name string, amount int64) {
	usd, other := money.PackCurrency("USD"), 1-shard
	write := ledger.Write{Posting: postings.Posting{Kind: kind, AccountID: []byte(repairAccountIDs[shard]),
		PaymentName: postings.NewName([]byte(name)), Amount: amount}}
	payees := []*pb.Payee{{To: repairAccountIDs[other], Amount: amount}}
	if kind.NamesPayees() {
		key, _ := r.shards[other].Accounts.FindAccount([]byte(repairAccountIDs[other]))
		write.Payees, write.OriginalAmount = []ledger.Payee{{Shard: other, Key: key, Currency: usd}}, 100
	}
	write.Detail = map[postings.Kind][]byte{
		postings.KindOpening: postings.AppendOpeningDetail(nil, usd, []int64{amount}), postings.KindDebit: postings.AppendPayeeList(nil, payees),
		postings.KindHold: postings.AppendHoldDetail(nil, time.Hour, payees), postings.KindCapture: postings.AppendCaptureDetail(nil, "hold", 0, nil),
		postings.KindRefund: postings.AppendRefundDetail(nil, "original", payees),
	}[kind]
	r.clock += 100
	require.NoError(r.t, r.shards[shard].Apply(ledger.AppendWrite(ledger.AppendClock(nil, r.clock), &write)))
	results, _ := r.shards[shard].GetResults()
	require.Equal(r.t, ledger.Decided, results[0].Outcome)
	require.Zero(r.t, results[0].Refusal)
	require.NoError(r.t, r.shards[other].Apply(ledger.AppendCredits(nil, shard, r.shards[shard].GetCreditBacklog(other).Batch)))
}

func (r *repairRegion) openAccounts() {
	r.execute(0, postings.KindOpening, "", 100)
	r.execute(1, postings.KindOpening, "", 0)
}

// loseRest loses whatever shard posts from now on.
func (r *repairRegion) loseRest(shard int) {
	r.survivingLengths[shard] = new(r.shards[shard].History.GetReceiveCursor(0).Offset)
}

func TestRepairCompletesHalfPayments(t *testing.T) {
	for name, testCase := range map[string]struct {
		run      func(r *repairRegion)
		expected []rebuild.RepairKind
		// available and held are those of the payer, and -1 if it does not exist.
		available, held int64
	}{
		"nothing lost": {func(r *repairRegion) { r.openAccounts(); r.execute(0, postings.KindDebit, "a", 30) }, nil, 70, 0},
		"lost credit": {func(r *repairRegion) {
			r.openAccounts()
			r.loseRest(1)
			r.execute(0, postings.KindDebit, "a",
				30)
		}, []rebuild.RepairKind{rebuild.RepairCredit}, 70, 0},
		"lost debit": {func(r *repairRegion) {
			r.openAccounts()
			r.loseRest(0)
			r.execute(0, postings.KindDebit, "a",
				30)
		}, []rebuild.RepairKind{rebuild.RepairDebit}, 70, 0},
		"lost credit that funds a lost debit": {func(r *repairRegion) {
			r.execute(0, postings.KindOpening, "", 0)
			r.execute(1, postings.KindOpening, "", 50)
			r.loseRest(0)
			r.execute(1, postings.KindDebit, "a", 50)
			r.execute(0, postings.KindDebit, "b", 45)
		}, []rebuild.RepairKind{rebuild.RepairCredit, rebuild.RepairDebit}, 5, 0},
		"lost deposit": {func(r *repairRegion) {
			r.openAccounts()
			r.loseRest(0)
			r.execute(0, postings.KindDeposit, "a", 50)
			r.execute(0, postings.KindDebit, "b", 120)
		}, []rebuild.RepairKind{rebuild.RepairAdvance, rebuild.RepairDebit}, 0, 0},
		"lost payer": {func(r *repairRegion) { r.loseRest(0); r.openAccounts(); r.execute(0, postings.KindDebit, "a", 30) },
			[]rebuild.RepairKind{rebuild.RepairOpening, rebuild.RepairAdvance, rebuild.RepairDebit}, 0, 0},
		"lost payee": {func(r *repairRegion) { r.loseRest(1); r.openAccounts(); r.execute(0, postings.KindDebit, "a", 30) },
			[]rebuild.RepairKind{rebuild.RepairOpening, rebuild.RepairCredit}, 70, 0},
		"lost payee of a hold": {func(r *repairRegion) { r.loseRest(1); r.openAccounts(); r.execute(0, postings.KindHold, "hold", 30) },
			[]rebuild.RepairKind{rebuild.RepairVoid}, 100, 0},
		"lost capture": {func(r *repairRegion) {
			r.openAccounts()
			r.execute(0, postings.KindHold, "hold", 100)
			r.loseRest(0)
			r.execute(0, postings.KindCapture, "a", 60)
		}, []rebuild.RepairKind{rebuild.RepairDebit}, 0, 40},
		"lost refund": {func(r *repairRegion) {
			r.openAccounts()
			r.loseRest(0)
			r.execute(0, postings.KindRefund, "a",
				30)
		}, []rebuild.RepairKind{rebuild.RepairDebit}, 70, 0},
	} {
		t.Run(name, func(t *testing.T) {
			region := &repairRegion{t: t, shards: openRepairShards(t)}
			testCase.run(region)
			var rebuilders []*rebuild.Rebuilder
			shards := openRepairShards(t)
			for shard, original := range region.shards {
				records, err := original.History.ReadStream(0, 0, 1<<20)
				require.NoError(t, err)
				if length := region.survivingLengths[shard]; length != nil {
					records = records[:*length]
				}
				rebuilders = append(rebuilders, &rebuild.Rebuilder{Ledger: shards[shard], ShardCount: 2, Cluster: &config.Cluster{Regions: []config.Region{{Name: "us"}}}, NamePrefix: "restore-1"})
				require.NoError(t, rebuilders[shard].ReplayRecords(0, records))
			}
			repairs := ledgertest.RepairShards(t, rebuilders)
			var kinds []rebuild.RepairKind
			repairIDs := map[string]bool{}
			for _, repair := range repairs {
				kinds, repairIDs[repair.ID] = append(kinds, repair.Kind), true
			}
			require.Len(t, repairIDs, len(repairs))
			require.Equal(t, testCase.expected, kinds)

			available, held := int64(-1), int64(-1)
			if key, found := shards[0].Accounts.FindAccount([]byte(repairAccountIDs[0])); found {
				account := shards[0].Accounts.GetAccount(key)
				available, held = account.GetAvailable().Clamp(), account.Held.Clamp()
			}
			require.Equal(t, [2]int64{testCase.available, testCase.held}, [2]int64{available, held})
			for timestamp := uint64(50); timestamp < region.clock+100; timestamp += 100 {
				requireConservationAt(t, shards, timestamp)
			}
		})
	}
}

func requireConservationAt(t *testing.T, shards []*ledger.Ledger, timestamp uint64) {
	var difference int64
	for _, shard := range shards {
		var snapshot audit.Snapshot
		snapshot.Cut[0] = timestamp
		audit, err := shard.Audits.StartAudit(snapshot).RunStep(1 << 20)
		require.NoError(t, err)
		for _, total := range audit.Totals {
			var balanceSum, netChangeInflow int64
			_, err := fmt.Sscan(total.BalanceSum+" "+total.NetInflow, &balanceSum, &netChangeInflow)
			require.NoError(t, err)
			difference += balanceSum - netChangeInflow
		}
	}
	require.Zero(t, difference, "at timestamp %d", timestamp)
}
