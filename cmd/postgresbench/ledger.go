package main

import (
	"context"
	_ "embed"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

//go:embed schema.sql
var schema string

// barrierConnectionCount is the number of quorum waits that can overlap.
const barrierConnectionCount = 64

// ledger executes payments on the primary.
//
// A synchronous commit keeps its row locks while it waits for a standby, which limits a busy account to one payment per
// round trip. So a payment commits asynchronously, and is confirmed after a later synchronous commit, a barrier, has
// returned. The log is ordered, so the payment is then on a quorum too. One barrier serves all waiting payments.
type ledger struct {
	pool, barrierPool *pgxpool.Pool
	holdLocks         bool
	openingSum        int64

	// barrierRequests carries, for each waiting payment, the channel for its barrier's result.
	barrierRequests chan chan error
	stopBarriers    context.CancelFunc
	barriers        sync.WaitGroup
}

func openLedger(ctx context.Context, url string, o options) (*ledger, error) {
	l := &ledger{holdLocks: o.holdLocks, barrierRequests: make(chan chan error)}
	var err error
	if l.pool, err = openPool(ctx, url, o.connectionCount, o.holdLocks); err != nil {
		return nil, err
	}
	if l.barrierPool, err = openPool(ctx, url, barrierConnectionCount, true); err != nil {
		l.pool.Close()
		return nil, err
	}
	ctx, l.stopBarriers = context.WithCancel(ctx)
	for range barrierConnectionCount {
		l.barriers.Go(func() { l.runBarriers(ctx) })
	}
	return l, nil
}

func openPool(ctx context.Context, url string, size int, isSynchronous bool) (*pgxpool.Pool, error) {
	return pgxpool.New(ctx, fmt.Sprintf("%s&pool_min_conns=%d&pool_max_conns=%[2]d&synchronous_commit=%t", url, size, isSynchronous))
}

func (l *ledger) close() {
	l.stopBarriers()
	l.barriers.Wait()
	l.pool.Close()
	l.barrierPool.Close()
}

// openAccounts runs before there are standbys.
func (l *ledger) openAccounts(ctx context.Context, traffic *workload.Workload) error {
	return pgx.BeginFunc(ctx, l.pool, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, "SET LOCAL synchronous_commit = local;"+schema); err != nil {
			return err
		}
		rows := pgx.CopyFromSlice(traffic.GetOptions().AccountCount, func(index int) ([]any, error) {
			account := traffic.GetAccount(index)
			l.openingSum += account.OpeningBalance
			return []any{account.ID, account.OpeningBalance}, nil
		})
		if _, err := transaction.CopyFrom(ctx, pgx.Identifier{"accounts"}, []string{"id", "balance"}, rows); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, "ANALYZE accounts")
		return err
	})
}

func (l *ledger) waitForStandbys(ctx context.Context) error {
	return waitUntil(ctx, func() error {
		var count int
		err := l.pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'").Scan(&count)
		if err == nil && count < standbyCount {
			err = fmt.Errorf("%d standbys are streaming, expected %d", count, standbyCount)
		}
		return err
	})
}

func (l *ledger) readBalance(ctx context.Context, accountID string) error {
	return l.pool.QueryRow(ctx, "SELECT balance FROM accounts WHERE id = $1", accountID).Scan(new(int64))
}

// executePayment returns once the outcome is on a quorum. payeeID is nil for a deposit or a withdrawal.
func (l *ledger) executePayment(ctx context.Context, accountID, paymentID string, payeeID *string, change int64) (confirmed bool, err error) {
	err = l.pool.QueryRow(ctx, "SELECT execute_payment($1, $2, $3, $4)", accountID, paymentID, payeeID, change).Scan(&confirmed)
	if err != nil || l.holdLocks {
		return confirmed, err
	}
	result := make(chan error, 1)
	select {
	case l.barrierRequests <- result:
		return confirmed, <-result
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (l *ledger) runBarriers(ctx context.Context) {
	for {
		var waiting []chan error
		select {
		case first := <-l.barrierRequests:
			waiting = append(waiting, first)
		case <-ctx.Done():
			return
		}
		for hasMore := true; hasMore; {
			select {
			case next := <-l.barrierRequests:
				waiting = append(waiting, next)
			default:
				hasMore = false
			}
		}
		// A transactional message is the smallest write whose commit waits for the standbys.
		_, err := l.barrierPool.Exec(ctx, "SELECT pg_logical_emit_message(true, 'barrier', ''::text)")
		for _, result := range waiting {
			result <- err
		}
	}
}

// verifyTotals requires that money is conserved, and that every confirmed payment is recorded once.
func (l *ledger) verifyTotals(ctx context.Context, confirmedCount, unknownCount int) error {
	var openingSum int64
	var count int
	err := l.pool.QueryRow(ctx, `SELECT (SELECT sum(balance) FROM accounts) - coalesce(sum(change) FILTER (WHERE payee IS NULL), 0), count(*)
		FROM payments WHERE confirmed`).Scan(&openingSum, &count)
	if err == nil && (openingSum != l.openingSum || count < confirmedCount || count > confirmedCount+unknownCount) {
		err = fmt.Errorf("balances less net inflow are %d with %d payments, expected %d with %d", openingSum, count, l.openingSum,
			confirmedCount)
	}
	return err
}
