package bench

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// startReaction reads the payee of a transfer that was just confirmed, and spends the credit.
func (d *dispatcher) startReaction(transfer *workload.Operation) {
	elapsed := d.Now() - d.metrics.start
	if elapsed >= d.Duration {
		return
	}
	start := func(operation workload.Operation) {
		operation.At = elapsed
		item := d.buildRequest(operation, d.metrics.start)
		item.isReaction = true
		d.startRequest(item)
	}
	switch kind := transfer.Reaction.Read; kind {
	case workload.NoRead:
	case workload.AccountRead:
		start(workload.Operation{Kind: workload.Read, Account: transfer.Payee, Region: transfer.Region})
	default:
		d.startUnaryRead(kind, transfer.Region, checker.AccountIndex(transfer.Payee))
	}
	if transfer.Reaction.HasSpend {
		start(transfer.NewSpend())
	}
}

// startUnaryRead reads an account by a request that has no batched form.
func (d *dispatcher) startUnaryRead(kind workload.ReadKind, region int, account checker.AccountIndex) {
	d.inFlightCount++
	attempt := checker.Attempt{Region: region, SentAt: d.Now()}
	go func() {
		record, err := d.readPayee(kind, region, account)
		attempt.AnsweredAt = d.Now()
		d.postTask(func() {
			if d.inFlightCount--; err != nil {
				d.checker.RecordReadError(account, attempt, parseError(err))
			} else {
				record(attempt)
			}
		})
	}()
}

// readPayee returns the function that records the answer. Only its balance is kept, so the record has a fixed size.
func (r *run) readPayee(kind workload.ReadKind, region int, account checker.AccountIndex) (func(checker.Attempt), error) {
	ctx, reader, accountID := r.payeeCluster.ctx, r.payeeCluster.clients[region], r.workload.GetAccountID(int(account))
	switch kind {
	case workload.SnapshotRead:
		states, err := reader.BatchGetAccounts(ctx, []string{accountID})
		return func(attempt checker.Attempt) {
			r.checker.RecordSnapshot([]checker.AccountIndex{account}, attempt, states)
		}, err
	case workload.StatementRead:
		statement, err := reader.GetStatement(ctx, &pb.GetStatementRequest{AccountId: accountID, PageSize: 1})
		return func(attempt checker.Attempt) { r.checker.RecordClosingBalance(account, attempt, statement) }, err
	default:
		balance, err := sumEntries(ctx, reader, accountID)
		return func(attempt checker.Attempt) { r.checker.RecordBalance(checker.EntriesRead, account, attempt, balance) }, err
	}
}

func sumEntries(ctx context.Context, reader *client.Client, accountID string) (balance int64, err error) {
	for entry, err := range reader.IterateEntries(ctx, accountID) {
		if err != nil {
			return 0, err
		}
		balance += entry.GetAmount()
	}
	return balance, nil
}
