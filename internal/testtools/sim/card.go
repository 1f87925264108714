package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	cardAccountCount = 12
	// frozenAccountCount of the card accounts are frozen and unfrozen at random.
	frozenAccountCount = 3
	feedPollInterval   = 150 * time.Millisecond
)

// sendCardProbe starts a card flow, or sends a freeze, an unfreeze or a statement read.
func (t *randomTraffic) sendCardProbe() {
	random := t.s.random
	switch draw := random.IntN(100); {
	case draw < 55:
		transfer := t.drawTransfer(t.card, t.card)
		hold := checker.NewHold(t.s.mintOrderedID(t.drawPrefixRegion()), transfer.Account, transfer.Payee, t.drawAmount(), t.drawHoldTimeout())
		if random.drawChance(0.1) {
			t.sendVoidBeforeHold(hold)
		} else {
			t.sendCardFlow(hold)
		}
	case draw < 70:
		transfer := t.drawTransfer(t.card, t.card)
		transfer.ID = t.s.mintOrderedID(t.drawPrefixRegion())
		t.sendCardFlow(transfer)
	case draw < 80:
		t.sendPayment(checker.Write{Kind: pb.PaymentKind_deposit, Account: t.drawAccount(t.card), Amount: t.drawAmount()})
	case draw < 88:
		t.sendFreezeFlow(t.drawAccount(accountRange{t.card.start, t.card.start + frozenAccountCount}))
	default:
		end := epoch.Add(t.s.now - drawLogUniform(random, time.Millisecond, 2*time.Second))
		t.s.client.readStatement(t.drawRegion(), t.drawAccount(t.card), t.accountIDs, end)
	}
}

// sendFreezeFlow sends an unfreeze without freeze_id, or a freeze and unfreezes that name it. Those come from any region,
// and race with the freeze and with each other.
func (t *randomTraffic) sendFreezeFlow(account checker.AccountIndex) {
	random := t.s.random
	if random.drawChance(0.4) {
		t.sendPayment(checker.Write{Kind: pb.PaymentKind_unfreeze, Account: account})
		return
	}
	freeze := t.sendPayment(checker.Write{Kind: pb.PaymentKind_freeze, Account: account})
	for range drawElement(random, 0, 1, 1, 2) {
		t.s.client.scheduleLoad(drawLogUniform(random, time.Millisecond, 2*time.Second), func() {
			terms := &checker.Terms{RelatedID: freeze.ID, Related: freeze.index}
			if random.drawChance(0.1) {
				terms = &checker.Terms{RelatedID: t.s.mintOrderedID(t.drawPrefixRegion())}
			}
			t.sendPayment(checker.Write{Kind: pb.PaymentKind_unfreeze, Account: account, Terms: terms})
		})
	}
}

// sendCardFlow sends write, and follow-ups that race with it, with each other and with a hold's expiry.
func (t *randomTraffic) sendCardFlow(write checker.Write) {
	t.s.recordTimedWrite(write)
	t.scheduleFollowUps(t.sendPayment(write))
}

// sendVoidBeforeHold sends a void with allow_missing, and its hold at once or up to a second later.
func (t *randomTraffic) sendVoidBeforeHold(hold checker.Write) {
	s, owner := t.s, t.s.getOwner(hold.ID)
	s.recordTimedWrite(hold)
	recorded := s.client.recordPayment(hold)
	void := hold.NewFollowUp(recorded.index, pb.PaymentKind_hold_void, s.mintOrderedID(s.getPrefixRegion(hold.ID)), 0)
	void.Terms.AllowMissing = true
	t.sendPayment(void)
	s.client.scheduleLoad(drawLogUniform(s.random, 10*time.Microsecond, time.Second), func() {
		t.sendAttempts(recorded, drawElement(s.random, owner, owner, t.drawRegion()), 0.5)
		t.scheduleFollowUps(recorded)
	})
}

func (t *randomTraffic) scheduleFollowUps(sent *payment) {
	random := t.s.random
	count := random.IntN(5)
	if sent.Kind == pb.PaymentKind_hold {
		count += random.IntN(3)
	}
	for range count {
		if sent.Kind == pb.PaymentKind_capture && random.drawChance(0.6) {
			continue
		}
		t.s.client.scheduleLoad(drawLogUniform(random, 5*time.Millisecond, time.Second), func() {
			switch followUp := t.drawFollowUp(sent); followUp.Kind {
			case pb.PaymentKind_capture:
				t.sendCardFlow(followUp)
			case pb.PaymentKind_hold_adjustment:
				t.s.recordTimedWrite(followUp)
				fallthrough
			default:
				t.sendPayment(followUp)
			}
		})
	}
}

func (t *randomTraffic) drawHoldTimeout() time.Duration {
	random := t.s.random
	return drawElement(random, drawLogUniform(random, 10*time.Second, time.Hour), drawLogUniform(random, time.Millisecond, time.Second))
}

// drawFollowUp returns a refund of a transfer or capture, or an adjustment, capture or void of a hold.
func (t *randomTraffic) drawFollowUp(parent *payment) checker.Write {
	const adjustment, capture = pb.PaymentKind_hold_adjustment, pb.PaymentKind_capture
	random, kind := t.s.random, pb.PaymentKind_refund
	if parent.Kind == pb.PaymentKind_hold {
		kind = drawElement(random, adjustment, adjustment, capture, capture, capture, capture, pb.PaymentKind_hold_void)
	}
	amount := drawElement(random, parent.Amount, 1+random.Int64N(parent.Amount), 1+parent.Amount/3)
	allowsExcess := kind == capture && random.drawChance(0.35)
	mayDraw := kind == adjustment || allowsExcess
	if mayDraw && random.drawChance(0.6) {
		amount = parent.Amount + drawElement[int64](random, 1, 1, 8)*t.drawAmount()
	}
	write := parent.NewFollowUp(parent.index, kind, t.s.mintOrderedID(t.s.getPrefixRegion(parent.ID)), amount)
	write.LocalOnly, write.Terms.AllowExcess = mayDraw && random.drawChance(0.1), allowsExcess
	switch {
	case kind == adjustment && random.drawChance(0.5):
		write.Terms.Timeout = t.drawHoldTimeout()
	case kind == capture:
		if write.Terms.KeepOpen = random.drawChance(0.6); amount > 1 && random.drawChance(0.3) {
			write.Legs = t.drawCaptureLegs(&write)
		}
	case kind == pb.PaymentKind_hold_void:
		write.Terms.AllowMissing = random.drawChance(0.3)
	}
	return write
}

// drawCaptureLegs splits a fee off capture, or rarely omits the hold's payee. It may return nil.
func (t *randomTraffic) drawCaptureLegs(capture *checker.Write) []checker.Leg {
	fee := checker.Leg{Payee: t.drawAccount(t.card), Amount: 1 + t.s.random.Int64N(capture.Amount-1)}
	switch {
	case fee.Payee == capture.Account || fee.Payee == capture.Payee:
		return nil
	case t.s.random.drawChance(0.1):
		return []checker.Leg{{Payee: fee.Payee, Amount: capture.Amount}}
	default:
		return []checker.Leg{fee, {Payee: capture.Payee, Amount: capture.Amount - fee.Amount}}
	}
}

// readStatement reads all pages of an account's statement from its opening to end.
func (c *client) readStatement(region int, account checker.AccountIndex, accountIDs []string, end time.Time) {
	converter := c.s.regions[region].converter
	query := &pb.GetStatementRequest{
		AccountId: accountIDs[account], EndTime: timestamppb.New(end), PageSize: int32(drawLogUniform(c.s.random, 5, 200)),
	}
	var entries []*pb.Entry
	var readPage func()
	readPage = func() {
		request := new(wire.Request)
		requireValid(converter.ConvertGetStatement(query, request))
		c.sendRead(reader{region: region}, account, request, func(attempt checker.Attempt, response *wire.Response) {
			page := converter.RenderStatement(request, response)
			if entries, query.PageToken = append(entries, page.GetEntries()...), page.GetNextPageToken(); query.GetPageToken() != "" {
				c.scheduleLoad(0, readPage)
				return
			}
			if page.Entries = entries; page.GetFinal() {
				c.s.counters["sim_final_statements"]++
			}
			c.s.checker.RecordStatement(account, attempt, page)
		})
	}
	readPage()
}

// feedReader follows one region's change feed through the faults, from any node.
type feedReader struct {
	s         *simulation
	region    int
	query     pb.ListChangesRequest
	changes   []*pb.Payment
	partition checker.Partition
	// finalTime is that of the last page or rewind.
	finalTime time.Time
	// hasMoved means that the cursor is of another region.
	hasMoved bool
	// lastMessage is that of the last response, if it failed.
	lastMessage string
	// books is nil unless the traffic has reads that are checked against this feed.
	books *bookReader
}

// readPage calls done with whether the reader has reached the end of the feed.
func (f *feedReader) readPage(done func(isAtEnd bool)) {
	converter, request := f.s.regions[f.region].converter, new(wire.Request)
	if f.query.Partition = f.partition.String(); f.query.Cursor != "" && f.s.random.drawChance(0.5) {
		f.query.Partition = ""
	}
	if err := converter.ConvertListChanges(&f.query, request); err != nil {
		f.applyRewind(err)
		// The converter learns the configuration from an answer.
		request = &wire.Request{Operation: wire.Operation_STATUS}
	}
	f.s.sendRequest(f.s.drawEntryNode(f.region), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
		if f.lastMessage = response.GetMessage(); response.GetFeed() == nil {
			f.applyRewind(converter.ConvertFeedError(request, response))
			done(false)
			return
		}
		page := converter.RenderChanges(request, response)
		f.s.checkTimes(page.GetChanges())
		if err := checker.CheckFeedPage(f.partition, f.finalTime, page); err != nil {
			failRun("the feed of region %d: %v", f.region, err)
		}
		f.changes, f.query.Cursor, f.query.StartTime = append(f.changes, page.GetChanges()...), page.GetNextCursor(), nil
		f.finalTime = page.GetFinalTime().AsTime()
		done(!page.GetHasMore())
	})
}

func (f *feedReader) followDuringLoad() {
	f.query.PageSize = int32(drawLogUniform(f.s.random, 1, server.MaxFeedPageSize))
	f.readPage(func(bool) { f.s.client.scheduleLoad(f.s.random.drawUniform(feedPollInterval), f.followDuringLoad) })
}

func (f *feedReader) readToEnd() {
	f.query.PageSize = server.MaxFeedPageSize
	for isAtEnd, deadline := false, f.s.now+recoveryTimeout; !isAtEnd; {
		if f.s.now > deadline {
			failRun("the feed of region %d did not end within %v: %s", f.region, recoveryTimeout, f.lastMessage)
		}
		f.readPage(func(reached bool) { isAtEnd = reached })
		f.s.client.waitForCalls()
	}
}

// verifyFeed reads the rest of the feed, once the regions have converged and every outcome is known.
func (f *feedReader) verifyFeed() {
	f.readToEnd()
	f.s.counters["sim_feed_changes"] += uint64(len(f.changes))
	// A part from below version.V7 keeps the position of its arrival.
	isOrdered := !f.s.hasRestoredRegion() && f.s.counters["sim_upgrades"] == 0
	if err := checker.CheckLocalOrder(f.s.cluster.Regions[f.region].Name, f.changes); err != nil && isOrdered {
		failRun("the feed of region %d: %v", f.region, err)
	}
	if f.s.checker.RecordFeed(f.region, f.changes); f.books != nil {
		f.books.verifyReads()
	}
}

// verifyRebuiltAccounts compares every account with what a consumer rebuilds from the feed, once nothing changes any more.
func (f *feedReader) verifyRebuiltAccounts() {
	f.s.waitForConvergence()
	f.readToEnd()
	f.s.checkFeedTokenNames(f.changes)
	consumer := checker.NewFeedConsumer(f.s.scenario.topology.Regions)
	consumer.ApplyChanges(f.changes)
	var reads []*pb.Operation
	for _, change := range f.changes {
		if change.GetKind() == pb.PaymentKind_opening {
			reads = append(reads, &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: change.GetAccountId()}}})
		}
	}
	for deadline := f.s.now + recoveryTimeout; len(reads) > 0; {
		results, appliedCount := blockingCluster{f.s}.Execute(f.region, reads), len(f.changes)
		// A replayed hold may expire between the two reads.
		if f.s.hasRestoredRegion() {
			if f.readToEnd(); len(f.changes) > appliedCount {
				consumer.ApplyChanges(f.changes[appliedCount:])
				continue
			}
		}
		var failedReads []*pb.Operation
		for index, result := range results {
			if result.GetAccount() == nil {
				if failedReads = append(failedReads, reads[index]); f.s.now > deadline {
					failRun("{%v} still fails after %v: %v", reads[index], recoveryTimeout, result)
				}
			} else if err := consumer.CompareAccount(result.GetAccount()); err != nil {
				failRun("region %d: %v", f.region, err)
			}
		}
		reads = failedReads
	}
}
