package sim

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	maxAttemptCount = 4
	// onTimeLimit is the latency that on_time_share allows.
	onTimeLimit = 30 * time.Millisecond
	// openingBatchSize stays below the limits of a node's queues.
	openingBatchSize = 2000
)

// client sends requests and records them in the checker.
type client struct {
	s *simulation
	// isLoading is false outside the load phase, when traffic starts no further requests.
	isLoading bool
	// suspendedUntil delays new arrivals.
	suspendedUntil time.Duration
	callCount      int
	payments       []*payment
	readLatencies  []time.Duration
	feedReaders    []*feedReader
	// repeats is nil unless the traffic has messages with match_any_region.
	repeats *repeatTraffic
	// lastRetryTime is the latest time for which the retry of a payment was scheduled.
	lastRetryTime time.Duration
	// With drawsDurability, attemptCount selects the attempts with durability two_regions.
	drawsDurability bool
	attemptCount    int
	// firstAccountID is that of the first opening.
	firstAccountID string
}

// payment is one write, openings included.
type payment struct {
	checker.Write
	index     checker.WriteIndex
	startTime time.Duration
	// token is that of the latest final answer.
	token            string
	isCrossRegion    bool
	finalAnswerCount int
}

// reader is where a read is sent, and whose token it carries.
type reader struct {
	region int
	// after, if set, is a confirmed payment.
	after *payment
	// allowPendingCredits applies to readAccount.
	allowPendingCredits bool
}

func (r reader) getToken() string {
	if r.after == nil {
		return ""
	}
	return r.after.token
}

func (r reader) addToken(attempt checker.Attempt) checker.Attempt {
	if r.after != nil {
		attempt.Token = r.after.index
	}
	return attempt
}

// scheduleLoad runs send after delay, unless the load has ended by then.
func (c *client) scheduleLoad(delay time.Duration, send func()) {
	c.s.scheduleAfter(delay, func() {
		if c.isLoading {
			send()
		}
	})
}

// scheduleArrival is scheduleLoad for the next link of a chain of arrivals.
func (c *client) scheduleArrival(delay time.Duration, send func()) {
	c.scheduleLoad(max(delay, c.suspendedUntil-c.s.now), send)
}

func (c *client) recordPayment(write checker.Write) *payment {
	created := &payment{Write: write, index: c.s.checker.RecordWrite(write, c.s.now), startTime: c.s.now}
	if write.Kind != pb.PaymentKind_opening {
		c.payments = append(c.payments, created)
	}
	return created
}

// sendPayment makes up to maxAttemptCount attempts in a region, and calls answered after a final answer.
func (c *client) sendPayment(sent *payment, region int, timeout time.Duration, answered func(checker.Outcome)) {
	s, attemptCount := c.s, 0
	var send func()
	send = func() {
		operation := c.buildAttempt(sent)
		s.sendOperation(region, operation, "", timeout, func(attempt checker.Attempt, result *pb.Result) {
			outcome := s.checker.RecordResult(sent.index, attempt, result)
			s.checker.RecordAppliedRegions(sent.index, attempt, result.GetWrite().GetRegions())
			c.recordDurability(sent, operation, attempt, result)
			s.checker.RecordLiftedFreezes(sent.index, result.GetWrite().GetLiftedFreezeIds())
			switch {
			case sent.IsTransaction():
				s.countTransaction(outcome, result.GetWrite().GetTransaction())
			case sent.Kind == pb.PaymentKind_closure || outcome == checker.AccountClosed:
				s.counters["sim_closure_"+outcome.String()]++
			case sent.Terms != nil || outcome == checker.AccountFrozen || outcome == checker.FreezeIDRequired:
				s.counters["sim_card_"+outcome.String()]++
			}
			if outcome == checker.RightsUnavailable {
				s.checkRightsUnavailable(sent)
			}
			if outcome == checker.Confirmed {
				s.checkDeadline(sent, result.GetWrite())
			}
			if attemptCount++; outcome.IsFinal() {
				sent.token = result.GetWrite().GetConsistencyToken()
				sent.isCrossRegion = sent.isCrossRegion || result.GetWrite().GetCrossRegion()
				sent.finalAnswerCount++
				answered(outcome)
			} else if attemptCount < maxAttemptCount {
				delay := s.random.drawUniform(50 * time.Millisecond << attemptCount)
				c.lastRetryTime = max(c.lastRetryTime, s.now+delay)
				c.scheduleLoad(delay, send)
			}
		})
	}
	send()
}

func (c *client) waitForCalls() { c.s.runUntil(time.Hour, func() bool { return c.callCount == 0 }) }

// openAccounts blocks until every region has the accounts.
func (c *client) openAccounts(openings []checker.Write) {
	for batch := range slices.Chunk(openings, openingBatchSize) {
		for _, write := range batch {
			c.firstAccountID = cmp.Or(c.firstAccountID, write.ID)
			c.sendPayment(c.recordPayment(write), c.s.getOwner(write.ID), server.DefaultTimeout, func(checker.Outcome) {})
		}
		c.waitForCalls()
	}
	c.s.resolveOutcomes()
}

func (c *client) readAccount(from reader, account checker.AccountIndex, accountID string) {
	request := &pb.GetAccountRequest{Id: accountID, AllowPendingCredits: from.allowPendingCredits}
	operation := &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: request}}
	c.s.sendOperation(from.region, operation, from.getToken(), server.DefaultTimeout, func(attempt checker.Attempt, result *pb.Result) {
		switch state := result.GetAccount(); {
		case state == nil:
			c.s.checker.RecordReadError(account, attempt, checker.ParseResult(result))
		case from.allowPendingCredits:
			c.s.counters["sim_pending_credits_reads"]++
			c.s.checker.RecordPendingCreditsRead(account, from.addToken(attempt), state)
		default:
			c.s.counters["sim_reads"]++
			c.recordReadLatency(attempt)
			c.s.checker.RecordRead(account, from.addToken(attempt), state)
		}
	})
}

func (c *client) recordReadLatency(attempt checker.Attempt) {
	if len(c.payments) > 0 && attempt.SentAt >= c.payments[0].startTime+c.s.options.WarmUp {
		c.readLatencies = append(c.readLatencies, attempt.AnsweredAt-attempt.SentAt)
	}
}

// sendRead sends a read of accounts that are known to be open, account among them, and calls handle if it succeeds.
func (c *client) sendRead(from reader, account checker.AccountIndex, request *wire.Request, handle func(checker.Attempt, *wire.Response)) {
	c.s.sendRequest(c.s.drawEntryNode(from.region), request, server.DefaultTimeout, func(attempt checker.Attempt, response *wire.Response) {
		if err := server.ConvertError(response); err != nil {
			c.s.checker.RecordReadError(account, attempt, checker.ParseCode(status.Code(err)))
		} else {
			handle(from.addToken(attempt), response)
		}
	})
}

func (c *client) readSnapshot(from reader, accounts []checker.AccountIndex, accountIDs []string) {
	converter, request := c.s.regions[from.region].converter, c.s.newRequest(from.getToken())
	requireValid(converter.ConvertBatchGetAccounts(&pb.BatchGetAccountsRequest{Ids: accountIDs}, request))
	c.sendRead(from, accounts[0], request, func(attempt checker.Attempt, response *wire.Response) {
		c.s.counters["sim_snapshots"]++
		c.s.checker.RecordSnapshot(accounts, attempt, converter.RenderAccounts(request, response).GetAccounts())
	})
}

func (c *client) readAudit(from reader) {
	request := c.s.newRequest(from.getToken())
	request.Operation = wire.Operation_AUDIT
	c.sendRead(from, 0, request, func(attempt checker.Attempt, response *wire.Response) {
		c.s.counters["sim_audits"]++
		c.s.checker.RecordAudit(attempt, response.GetAudit())
	})
}

// listEntries reads all pages, each from a random node of the region.
func (c *client) listEntries(from reader, account checker.AccountIndex, accountID string, pageSize int32) {
	converter, sentAt := c.s.regions[from.region].converter, c.s.now
	var entries []*pb.Entry
	var readPage func(pageToken string)
	readPage = func(pageToken string) {
		request := c.s.newRequest(from.getToken())
		requireValid(converter.ConvertListEntries(&pb.ListEntriesRequest{
			AccountId: accountID, PageSize: pageSize, PageToken: pageToken,
		}, request))
		c.sendRead(from, account, request, func(attempt checker.Attempt, response *wire.Response) {
			page := converter.RenderEntries(request, response)
			entries = append(entries, page.GetEntries()...)
			if page.GetNextPageToken() != "" {
				c.scheduleLoad(0, func() { readPage(page.GetNextPageToken()) })
				return
			}
			attempt.SentAt = sentAt
			c.s.counters["sim_listings"]++
			c.s.checker.RecordEntries(account, attempt, entries)
		})
	}
	readPage("")
}

// Metrics describes the payments of the load, in simulated time. docs/benchmarking.md defines the fields.
type Metrics struct {
	PaymentCount      int     `json:"payment_count"`
	OnTimeShare       float64 `json:"on_time_share"`
	FalseRefusalShare float64 `json:"false_refusal_share"`
	LocalP50Millis    float64 `json:"local_p50_ms"`
	LocalP99Millis    float64 `json:"local_p99_ms"`
	P99Millis         float64 `json:"p99_ms"`
	P999Millis        float64 `json:"p999_ms"`
	ReadP50Millis     float64 `json:"read_p50_ms"`
	ReadP99Millis     float64 `json:"read_p99_ms"`
	// These two cover the payments that needed another region, and were confirmed or rightly refused.
	BorrowP50Millis  float64 `json:"borrow_p50_ms"`
	RefusalP50Millis float64 `json:"refusal_p50_ms"`
	// Transactions describes only those, if the load has any.
	Transactions *Metrics `json:"transactions,omitempty"`
}

// computeMetrics requires that the checker's Check has run.
func (c *client) computeMetrics() Metrics {
	metrics := c.describePayments(c.payments)
	if transactions := slices.DeleteFunc(slices.Clone(c.payments), func(sent *payment) bool { return !sent.IsTransaction() }); len(transactions) > 0 {
		metrics.Transactions = new(c.describePayments(transactions))
	}
	return metrics
}

func (c *client) describePayments(payments []*payment) Metrics {
	var all, local, borrows, refusals []time.Duration
	var paymentCount, onTimeCount, fundedCount, falseRefusalCount float64
	for _, sent := range payments {
		if sent.startTime < c.payments[0].startTime+c.s.options.WarmUp {
			continue
		}
		paymentCount++
		latency, answered := c.s.checker.GetLatency(sent.index)
		if answered {
			all = append(all, latency)
			if !sent.isCrossRegion {
				local = append(local, latency)
			}
		}
		class := c.s.checker.GetClass(sent.index)
		if sent.isCrossRegion && class == checker.ClassConfirmed {
			borrows = append(borrows, latency)
		} else if sent.isCrossRegion && class == checker.ClassJustifiedRefusal {
			refusals = append(refusals, latency)
		}
		if class != checker.ClassJustifiedRefusal {
			fundedCount++
		}
		if class == checker.ClassFalseRefusal {
			falseRefusalCount++
		}
		if class == checker.ClassConfirmed && latency <= onTimeLimit {
			onTimeCount++
		}
	}
	slices.Sort(all)
	slices.Sort(local)
	slices.Sort(borrows)
	slices.Sort(refusals)
	slices.Sort(c.readLatencies)
	return Metrics{
		PaymentCount: int(paymentCount), OnTimeShare: onTimeCount / max(fundedCount, 1),
		FalseRefusalShare: falseRefusalCount / max(paymentCount, 1),
		LocalP50Millis:    getQuantileMillis(local, 0.5), LocalP99Millis: getQuantileMillis(local, 0.99),
		P99Millis: getQuantileMillis(all, 0.99), P999Millis: getQuantileMillis(all, 0.999),
		BorrowP50Millis: getQuantileMillis(borrows, 0.5), RefusalP50Millis: getQuantileMillis(refusals, 0.5),
		ReadP50Millis: getQuantileMillis(c.readLatencies, 0.5), ReadP99Millis: getQuantileMillis(c.readLatencies, 0.99),
	}
}

func getQuantileMillis(sorted []time.Duration, quantile float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return float64(sorted[int(quantile*float64(len(sorted)))].Microseconds()) / 1000
}
