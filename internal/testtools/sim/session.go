package sim

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// session is a customer who reads one account with consistency=session, and keeps the token of each answer.
type session struct {
	account   checker.AccountIndex
	accountID string
	token     string
	// write is the payment that token covers, if any, and previous the last read.
	write    checker.WriteIndex
	previous checker.ReadIndex
}

func newSession(account checker.AccountIndex, accountID string, after *payment) *session {
	if after == nil {
		return &session{account: account, accountID: accountID}
	}
	return &session{account: account, accountID: accountID, token: after.token, write: after.index}
}

// readInSession sends one read, and calls done, if set, after its answer.
func (c *client) readInSession(customer *session, region int, done func()) {
	request := &pb.GetAccountRequest{Id: customer.accountID, Consistency: pb.Consistency_session}
	operation := &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: request}}
	c.s.sendOperation(region, operation, customer.token, server.DefaultTimeout, func(attempt checker.Attempt, result *pb.Result) {
		attempt.Token = customer.write
		switch details := result.GetError().GetDetails(); {
		case details.GetCause() == pb.ErrorCause_token_lost && c.s.cluster.CountRestores() > 0:
			// The session has outlasted a restore, which cannot tell whether it has kept the last postings.
			*customer = session{account: customer.account, accountID: customer.accountID, token: details.GetReplacementToken()}
		case result.GetAccount() == nil:
			c.s.checker.RecordReadError(customer.account, attempt, checker.ParseResult(result))
		default:
			c.s.counters["sim_session_reads"]++
			c.recordReadLatency(attempt)
			customer.previous = c.s.checker.RecordSessionRead(customer.account, attempt, customer.previous, result.GetAccount())
			customer.token = result.GetAccount().GetConsistencyToken()
		}
		if done != nil {
			done()
		}
	})
}

// startSession sends consecutive session reads, from region on. The first has the token of after, a confirmed payment, if that is set.
func (t *randomTraffic) startSession(account checker.AccountIndex, region int, after *payment) {
	s := t.s
	if s.cluster.GetClusterVersion() < version.V6 {
		return
	}
	customer, remainingCount, moveChance := newSession(account, t.accountIDs[account], after), 1+s.random.IntN(4), 0.1
	if after == nil && s.random.drawChance(0.5) { // This one watches other clients' payments spread.
		remainingCount, moveChance = 12, 1
	}
	var sendRead func()
	sendRead = func() {
		if s.random.drawChance(moveChance) {
			region = t.drawRegion()
		}
		s.client.readInSession(customer, region, func() {
			if remainingCount--; remainingCount > 0 {
				s.client.scheduleLoad(drawLogUniform(s.random, 10*time.Microsecond, 50*time.Millisecond), sendRead)
			}
		})
	}
	sendRead()
}
