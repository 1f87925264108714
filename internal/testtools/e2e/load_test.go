package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

const (
	// Each account has one worker. Eight accounts per region reach most shards.
	accountsPerRegion  = 8
	loadOpeningBalance = 1_000_000_000
	// loadInterval caps each worker's rate, so that the run's size does not depend on the machine.
	loadInterval      = 20 * time.Millisecond
	lookupConcurrency = 64
)

type transferRecord struct {
	region, id, payer, payee string
	amount                   int64
	isConfirmed              bool
}

// send executes or repeats the transfer. Every transfer of a load is funded, so a refusal is an error.
func (r *transferRecord) send(ctx context.Context, clients devcluster.Clients) error {
	if _, err := clients[r.region].Transfer(ctx, r.payer, r.payee, r.amount, client.WithID(r.id)); err != nil {
		return fmt.Errorf("transfer %+v: %w", *r, err)
	}
	r.isConfirmed = true
	return nil
}

// transferLoad sends transfers from every region to random payees, and records each one.
type transferLoad struct {
	cluster      *devCluster
	initialCount uint64
	workers      []*loadWorker
	cancel       context.CancelFunc
	running      sync.WaitGroup
}

type loadWorker struct {
	region, accountID string
	confirmedCount    atomic.Int64
	records           []*transferRecord
}

func startLoad(t *testing.T, cluster *devCluster) *transferLoad {
	load := &transferLoad{cluster: cluster}
	for _, region := range regions {
		for range accountsPerRegion {
			load.workers = append(load.workers, &loadWorker{region: region, accountID: cluster.openAccount(t, region, loadOpeningBalance)})
		}
	}
	load.initialCount = cluster.waitForConvergence(t).GetPaymentCount()
	ctx, cancel := context.WithCancel(t.Context())
	load.cancel = cancel
	t.Cleanup(load.stopWorkers)
	clients := cluster.clients
	for index, worker := range load.workers {
		load.running.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			for ticks := time.Tick(loadInterval); ctx.Err() == nil; <-ticks {
				payee := load.workers[(index+1+random.IntN(len(load.workers)-1))%len(load.workers)]
				record := &transferRecord{
					region: worker.region, id: newID(worker.region), payer: worker.accountID, payee: payee.accountID,
					amount: 1 + random.Int64N(1000),
				}
				worker.records = append(worker.records, record)
				if err := record.send(ctx, clients); err != nil {
					if ctx.Err() == nil && !errors.Is(err, client.ErrClosed) {
						t.Error(err)
					}
					return
				}
				worker.confirmedCount.Add(1)
			}
		})
	}
	return load
}

// waitForProgress waits until every account has paid several more times.
func (l *transferLoad) waitForProgress(t *testing.T) {
	t.Helper()
	const paymentCount = 10
	targetCounts := make([]int64, len(l.workers))
	for index, worker := range l.workers {
		targetCounts[index] = worker.confirmedCount.Load() + paymentCount
	}
	for index, worker := range l.workers {
		waitUntil(t, worker.accountID+" makes more payments", func() bool {
			require.False(t, t.Failed(), "a worker failed")
			return worker.confirmedCount.Load() >= targetCounts[index]
		})
	}
}

func (l *transferLoad) stopWorkers() {
	l.cancel()
	l.running.Wait()
}

// verifyLedger looks up each confirmed transfer, and repeats each one whose outcome is unknown. Then every region must
// contain each transfer exactly once.
func (l *transferLoad) verifyLedger(t *testing.T) {
	t.Helper()
	l.stopWorkers()
	expectedBalances, expectedCount := map[string]int64{}, l.initialCount
	group, ctx := errgroup.WithContext(newContext(t))
	group.SetLimit(lookupConcurrency)
	for _, worker := range l.workers {
		expectedBalances[worker.accountID] += loadOpeningBalance
		for _, record := range worker.records {
			expectedBalances[record.payer] -= record.amount
			expectedBalances[record.payee] += record.amount
			expectedCount++
			group.Go(func() error {
				if !record.isConfirmed {
					return record.send(ctx, l.cluster.clients)
				}
				payment, err := l.cluster.clients[record.region].GetPayment(ctx, record.payer, record.id)
				if err != nil || payment.GetStatus() != client.Confirmed {
					return errors.Join(fmt.Errorf("the lookup of transfer %+v returned {%v}", *record, payment), err)
				}
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
	require.Equal(t, expectedCount, l.cluster.requireBalances(t, expectedBalances).GetPaymentCount())
}
