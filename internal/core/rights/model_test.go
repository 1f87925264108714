package rights

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const regionCount = 5

// model runs one Policy per region on one shard whose postings reach every region at once. It measures placement
// alone, a thousand times faster than the simulator.
type model struct {
	postsTransferCredits bool

	policies   [regionCount]Policy
	shares     map[postings.AccountKey]*Amounts
	placements map[postings.AccountKey]accounts.Placement
	now        time.Duration

	paymentCount, borrowCount, grantCount int
}

type modelShard struct {
	*model
	region int
}

func newModel(name config.RightsPolicy, failoverRegions ...int) *model {
	m := &model{shares: map[postings.AccountKey]*Amounts{}, placements: map[postings.AccountKey]accounts.Placement{}}
	for region := range m.policies {
		m.policies[region] = New(name, Options{Shard: modelShard{m, region}, Region: region, RegionCount: regionCount, FailoverRegions: failoverRegions})
	}
	return m
}

func (m *model) GetView(account postings.AccountKey) View {
	return View{Shares: *m.shares[account], Reachable: [config.MaxRegions]bool{true, true, true, true, true}}
}

func (m *model) IsFolding() bool                                { return false }
func (m *model) PreloadViews([]postings.AccountKey)             {}
func (m *model) GetCurrency(postings.AccountKey) money.Currency { return 0 }
func (m *model) GetProgress(int) cut.Timestamp                  { return cut.Timestamp(m.now) }

func (m *model) GetPlacement(account postings.AccountKey) accounts.Placement {
	return m.placements[account]
}

func (m *model) ScanPlacements(_ int, visit func(account postings.AccountKey)) bool {
	for _, account := range slices.Sorted(maps.Keys(m.placements)) {
		visit(account)
	}
	return false
}

func (s modelShard) Grant(account postings.AccountKey, amounts *Amounts, reserve int64) {
	s.grantCount++
	shares := s.shares[account]
	for region, amount := range amounts {
		amount = min(amount, max(0, shares[s.region]-reserve))
		shares[s.region] -= amount
		if shares[region] += amount; amount > 0 {
			s.policies[region].ObserveGrant(account, shares[region])
		}
	}
}

func (s modelShard) Prefetch(account postings.AccountKey, donor int, amount int64) {
	var amounts Amounts
	amounts[s.region] = amount
	modelShard{s.model, donor}.Grant(account, &amounts, 0)
}

func (m *model) openAccount(home int, balance int64, rightsRegions ...byte) postings.AccountKey {
	account := postings.AccountKey(len(m.shares)*config.MaxRegions + home)
	m.shares[account] = new(m.policies[home].SplitOpening(0, balance, postings.NewRegionList(rightsRegions)))
	if len(rightsRegions) > 0 {
		m.placements[account] = accounts.Placement{Regions: postings.NewRegionList(rightsRegions)}
	}
	return account
}

func (m *model) advanceTo(now time.Duration) {
	const tickInterval = 5 * time.Millisecond
	for m.now+tickInterval <= now {
		m.now += tickInterval
		for _, policy := range m.policies {
			policy.Rebalance(m.now)
		}
	}
}

// post applies a credit, or a debit after any borrowing, and reports whether the balance covered it.
func (m *model) post(account postings.AccountKey, region int, change int64) bool {
	shares, balance := m.shares[account], int64(0)
	for _, share := range shares {
		balance += share
	}
	isRefused := balance+change < 0
	if shortfall := -change - shares[region]; shortfall > 0 && !isRefused {
		m.borrowCount++
		for donor, amount := range m.policies[region].PlanBorrow(account, new(m.GetView(account)), shortfall) {
			if amount > 0 {
				modelShard{m, region}.Prefetch(account, donor, amount)
			}
		}
	}
	_, hasPlacement := m.placements[account]
	for _, policy := range m.policies {
		policy.ObserveActivity(ledger.Activity{
			Account: account, Origin: region, Change: change, Share: shares[region], IsRefused: isRefused, HasPlacement: hasPlacement,
			IsTransferCredit: m.postsTransferCredits && change > 0,
		})
	}
	if !isRefused {
		shares[region] += change
	}
	return !isRefused
}

// runWorkload returns the share of funded payments that did not borrow.
func (m *model) runWorkload(t *testing.T, name string, options workload.Options, duration time.Duration) float64 {
	spec, err := workload.Load(name)
	require.NoError(t, err)
	options.Regions = []string{"us", "eu", "sa", "ap", "af"}
	source, err := workload.New(spec, options)
	require.NoError(t, err)
	accounts := make([]postings.AccountKey, source.GetOptions().AccountCount)
	for index := range accounts {
		accounts[index] = m.openAccount(source.GetHome(index), source.GetAccount(index).OpeningBalance)
	}
	generator, err := source.NewGenerator(workload.Part{})
	require.NoError(t, err)
	for next := generator.GenerateOperation(); next.At < duration; next = generator.GenerateOperation() {
		if m.advanceTo(next.At); next.Kind == workload.Read {
			m.policies[next.Region].ObserveRead(accounts[next.Account])
		}
		if next.IsRetry || !next.Kind.IsPayment() {
			continue
		}
		change := -next.Amount
		if next.Kind == workload.Deposit {
			change = next.Amount
		}
		if m.post(accounts[next.Account], next.Region, change) {
			if m.paymentCount++; next.Kind == workload.Transfer {
				m.post(accounts[next.Payee], next.Region, next.Amount)
			}
		}
	}
	require.Empty(t, slices.DeleteFunc(accounts, func(account postings.AccountKey) bool { return slices.Min(m.shares[account][:]) >= 0 }))
	return 1 - float64(m.borrowCount)/float64(m.paymentCount)
}
