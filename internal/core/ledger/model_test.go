package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

type modelAccount struct {
	shares [RegionCount]int64
	held   int64
	// freezeSteps holds the steps that made the freezes that are not lifted.
	freezeSteps []int
}

// modelPayment is a hold, or a transfer or capture. remaining is what can still be captured or refunded.
type modelPayment struct {
	region             int
	name               string
	payerID, payeeID   string
	amount, remaining  int64
	deadline           cut.Timestamp
	isExpired, isEnded bool
}

type modelRetry struct {
	region int
	write  ledger.Write
	result ledger.Result
}

// model predicts every outcome and balance with maps. views holds what each region has applied, and unsent what it
// has not sent to the other.
type model struct {
	*Cluster
	random          *rand.Rand
	step            int
	accountIDs      []string
	views           [RegionCount]map[string]modelAccount
	unsent          [RegionCount][]func(view map[string]modelAccount)
	holds, payments []*modelPayment
	retries         []modelRetry
	reasonCounts    map[pb.Reason]int
}

func drawElement[T any](random *rand.Rand, items []T) T {
	// Recent items are more likely to be open.
	return items[len(items)-1-random.IntN(min(len(items), 8))]
}

func (m *model) changeAccount(region int, accountID string, change func(account *modelAccount)) {
	apply := func(view map[string]modelAccount) {
		account := view[accountID]
		change(&account)
		view[accountID] = account
	}
	apply(m.views[region])
	m.unsent[region] = append(m.unsent[region], apply)
}

func (m *model) addAmounts(region int, accountID string, share, held int64) {
	m.changeAccount(region, accountID, func(account *modelAccount) {
		account.shares[region] += share
		account.held += held
	})
}

// executeWrite requires the expected outcome, and reports whether that is a confirmation.
func (m *model) executeWrite(region int, write ledger.Write, expected pb.Reason) bool {
	write.LocalOnly = true
	m.retries = append(m.retries, modelRetry{region, write, m.RequireOutcome(region, write, expected)})
	m.reasonCounts[expected]++
	return expected == pb.Reason_none
}

func (m *model) predictDebit(region int, accountID string, amount int64) pb.Reason {
	switch account := m.views[region][accountID]; {
	case len(account.freezeSteps) > 0:
		return pb.Reason_account_frozen
	case account.shares[region] < amount:
		return pb.Reason_rights_unavailable
	default:
		return pb.Reason_none
	}
}

func (m *model) expireIfDue(hold *modelPayment) {
	if hold.remaining > 0 && hold.deadline <= m.Now {
		m.addAmounts(hold.region, hold.payerID, hold.remaining, -hold.remaining)
		hold.remaining, hold.isExpired = 0, true
	}
}

func (m *model) settleHold(hold *modelPayment, name string, amount int64) {
	keepOpen := m.random.IntN(3) > 0
	write, expected := NewCapture(hold.payerID, name, hold.name, amount, keepOpen), pb.Reason_none
	if m.random.IntN(5) == 0 {
		write, amount, keepOpen = NewVoid(hold.payerID, name, hold.name), 0, false
	}
	switch m.expireIfDue(hold); {
	case hold.isEnded:
		expected = pb.Reason_hold_closed
	case write.Kind == postings.KindVoid:
	case hold.isExpired:
		expected = pb.Reason_hold_expired
	case hold.remaining == 0:
		expected = pb.Reason_hold_closed
	case amount > hold.remaining:
		expected = pb.Reason_amount_exceeds_hold
	}
	if !m.executeWrite(hold.region, write, expected) {
		return
	}
	m.addAmounts(hold.region, hold.payerID, 0, -amount)
	m.addAmounts(hold.region, hold.payeeID, amount, 0)
	if hold.remaining -= amount; !keepOpen {
		m.addAmounts(hold.region, hold.payerID, hold.remaining, -hold.remaining)
		hold.remaining, hold.isEnded = 0, true
	}
	if amount > 0 {
		m.payments = append(m.payments, &modelPayment{hold.region, name, hold.payerID, hold.payeeID, amount, amount, 0, false, false})
	}
}

func (m *model) refundPayment(original *modelPayment, name string, amount int64) {
	expected := m.predictDebit(original.region, original.payeeID, amount)
	if amount > original.remaining {
		expected = pb.Reason_amount_exceeds_payment
	}
	if m.executeWrite(original.region, NewRefund(original.payeeID, name, original.payerID, original.name, original.amount, amount), expected) {
		original.remaining -= amount
		m.addAmounts(original.region, original.payeeID, -amount, 0)
		m.addAmounts(original.region, original.payerID, amount, 0)
	}
}

func (m *model) runWriteStep() {
	region, name, amount := m.random.IntN(RegionCount), fmt.Sprint("p", m.step), 1+m.random.Int64N(40)
	order := m.random.Perm(len(m.accountIDs))
	payment := &modelPayment{region, name, m.accountIDs[order[0]], m.accountIDs[order[1]], amount, amount, 0, false, false}
	payerID, debitOutcome := payment.payerID, m.predictDebit(region, payment.payerID, amount)
	switch draw := m.random.IntN(100); {
	case draw < 10:
		m.executeWrite(region, NewWrite(postings.KindDeposit, payerID, name, amount, nil), pb.Reason_none)
		m.addAmounts(region, payerID, amount, 0)
	case draw < 15:
		if m.executeWrite(region, NewWrite(postings.KindWithdrawal, payerID, name, amount, nil), debitOutcome) {
			m.addAmounts(region, payerID, -amount, 0)
		}
	case draw < 30:
		if m.executeWrite(region, NewTransfer(payerID, name, payment.payeeID, amount), debitOutcome) {
			m.addAmounts(region, payerID, -amount, 0)
			m.addAmounts(region, payment.payeeID, amount, 0)
			m.payments = append(m.payments, payment)
		}
	case draw < 50:
		if m.executeWrite(region, NewHold(payerID, name, payment.payeeID, amount), debitOutcome) {
			m.addAmounts(region, payerID, -amount, amount)
			// Time advances in steps that are far larger than the error of this deadline.
			payment.deadline, m.holds = m.Now+cut.Timestamp(HoldTimeout), append(m.holds, payment)
		}
	case draw < 72 && len(m.holds) > 0:
		m.settleHold(drawElement(m.random, m.holds), name, 1+amount/4)
	case draw < 87 && len(m.payments) > 0:
		m.refundPayment(drawElement(m.random, m.payments), name, 1+amount/4)
	case draw < 93:
		kind, step := drawElement(m.random, []postings.Kind{postings.KindFreeze, postings.KindUnfreeze, postings.KindUnfreeze, postings.KindUnfreezeAll}), m.step
		observed, expected := m.views[region][payerID].freezeSteps, pb.Reason_none
		if kind == postings.KindUnfreeze && len(observed) > 1 {
			observed, expected = nil, pb.Reason_freeze_id_required
		}
		m.executeWrite(region, NewWrite(kind, payerID, name, 0, nil), expected)
		m.changeAccount(region, payerID, func(account *modelAccount) {
			if account.freezeSteps = slices.Clone(account.freezeSteps); kind == postings.KindFreeze {
				account.freezeSteps = append(account.freezeSteps, step)
			} else {
				account.freezeSteps = slices.DeleteFunc(account.freezeSteps, func(step int) bool { return slices.Contains(observed, step) })
			}
		})
	default:
		m.GrantRights(region, payerID, amount)
		granted := min(amount, m.views[region][payerID].shares[region])
		m.changeAccount(region, payerID, func(account *modelAccount) {
			account.shares[region] -= granted
			account.shares[1-region] += granted
		})
	}
}

func (m *model) runOtherStep() {
	region, shard := m.random.IntN(RegionCount), m.random.IntN(ShardCount)
	switch draw := m.random.IntN(100); {
	case draw < 15:
		m.replicateModel()
	case draw < 25:
		m.Now += cut.Timestamp(HoldTimeout * 3 / 5)
	case draw < 35:
		m.ExpireHolds(region, len(m.holds))
		for _, hold := range m.holds {
			if hold.region == region {
				m.expireIfDue(hold)
			}
		}
	case draw < 45:
		m.RestartReplica(region, shard)
	case draw < 48:
		m.ReplaceReplica(region, shard)
	case draw < 75:
		require.NoError(m.T, m.Replicas[region][shard].Files.RunBackgroundWork())
		for range m.random.IntN(40) {
			require.NoError(m.T, m.Replicas[region][shard].Scheduler.RunRandom(m.random))
		}
	case len(m.retries) > 0:
		retry := m.retries[m.random.IntN(len(m.retries))]
		require.Equal(m.T, retry.result, m.ApplyWrites(retry.region, retry.write)[0])
	}
}

func (m *model) replicateModel() {
	m.Replicate()
	for origin := range RegionCount {
		for _, apply := range m.unsent[origin] {
			apply(m.views[1-origin])
		}
		m.unsent[origin] = nil
	}
}

func (m *model) requireAccount(expected modelAccount, actual accounts.Account) {
	require.Equal(m.T, []money.Sum{money.NewSum(expected.shares[US]), money.NewSum(expected.shares[EU]), money.NewSum(expected.held)},
		[]money.Sum{actual.Shares[US], actual.Shares[EU], actual.Held}, "step %d", m.step)
}

// runRound makes random steps, and checks that they leave the snapshot from before them unchanged.
func (m *model) runRound(region int) {
	vector, expectedSnapshot := m.ApplyCut(region), maps.Clone(m.views[region])
	expectedAudit := m.AuditRegion(region, vector)
	for range 60 {
		if m.step++; m.random.IntN(4) == 0 {
			m.runOtherStep()
		} else {
			m.runWriteStep()
		}
		for viewRegion, view := range m.views {
			for accountID, expected := range view {
				actual := m.GetAccount(viewRegion, accountID)
				m.requireAccount(expected, actual)
				require.Equal(m.T, len(expected.freezeSteps) > 0, actual.Frozen, "step %d", m.step)
			}
		}
	}
	require.Equal(m.T, expectedAudit, m.AuditRegion(region, vector))
	for accountID, expected := range expectedSnapshot {
		actual, exists, err := m.GetReplica(region, accountID).Audits.GetAccountAt(m.GetKey(region, accountID), &audit.Snapshot{Cut: vector})
		require.NoError(m.T, err)
		require.True(m.T, exists)
		m.requireAccount(expected, actual)
	}
}

func TestLedgerMatchesModel(t *testing.T) {
	reasonCounts := map[pb.Reason]int{}
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &model{
				Cluster: NewCluster(t), random: rand.New(rand.NewPCG(seed, 0)), reasonCounts: reasonCounts,
				views: [RegionCount]map[string]modelAccount{{}, {}},
			}
			for index := range 6 {
				accountID := fmt.Sprint("account-", index)
				m.accountIDs = append(m.accountIDs, accountID)
				m.RequireConfirmed(index%RegionCount, NewOpening(accountID, 100, 100))
				m.changeAccount(index%RegionCount, accountID, func(account *modelAccount) { account.shares = [2]int64{100, 100} })
			}
			m.replicateModel()
			for round := range 15 {
				m.runRound(round % RegionCount)
			}
			m.replicateModel()
			require.Equal(t, m.AuditRegion(US, m.ApplyCut(US)), m.AuditRegion(EU, m.ApplyCut(EU)))
		})
	}
	require.Len(t, reasonCounts, 8, "outcomes reached: %v", reasonCounts)
}
