package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	bookReadInterval = 60 * time.Millisecond
	// finalCutOffCount cut-offs are audited in every region after the heal.
	finalCutOffCount = 2
)

// bookReader sends the reads of an auditor and a support agent, which are checked against one region's feed.
type bookReader struct {
	*randomTraffic
	feed    *feedReader
	reads   checker.BookReads
	cutOffs []time.Time
	listers []*accountLister
	// suffix starts at suffixStart. It is nil until the load has started it.
	suffix      *feedReader
	suffixStart time.Time
	// part follows a partition in the region of feed. It is nil until the load has started it.
	part *feedReader
}

func (b *bookReader) sendReads() {
	switch random := b.s.random; random.IntN(4) {
	case 0:
		if len(b.cutOffs) == 0 || random.drawChance(0.5) {
			b.cutOffs = append(b.cutOffs, b.drawTime())
		}
		b.auditAtCutOff(b.drawRegion(), drawElement(random, b.cutOffs...))
	case 1:
		b.listHolds(b.drawAccount(b.card))
	case 2:
		b.listRefunds()
	default:
		b.lookUpRefusal()
	}
	if b.s.random.drawChance(0.25) {
		b.listAccounts()
	}
	if b.part == nil && b.s.cluster.GetClusterVersion() >= version.V6 {
		b.part = &feedReader{s: b.s, region: b.feed.region, partition: b.s.drawPartition()}
		b.part.followDuringLoad()
	}
	if b.suffix == nil && b.s.random.drawChance(0.05) {
		b.startSuffix()
		b.suffix.followDuringLoad()
	}
	b.s.client.scheduleArrival(b.s.random.drawUniform(bookReadInterval), b.sendReads)
}

func (b *bookReader) startSuffix() {
	b.suffix, b.suffixStart = &feedReader{s: b.s, region: b.s.getLastingRegion(b.drawRegion())}, b.drawTime()
	if b.suffix.query.StartTime = timestamppb.New(b.suffixStart); b.s.cluster.GetClusterVersion() >= version.V6 {
		b.suffix.partition = b.s.drawPartition()
	}
}

// drawTime returns the exact time of a change, or a time near the present.
func (b *bookReader) drawTime() time.Time {
	if changes := b.feed.changes; len(changes) > 0 && b.s.random.drawChance(0.5) {
		return changes[len(changes)-drawLogUniform(b.s.random, 1, len(changes))].GetTime().AsTime()
	}
	return epoch.Add(b.s.now + 100*time.Millisecond - b.s.random.drawUniform(time.Second))
}

func (b *bookReader) auditAtCutOff(region int, cutOff time.Time) {
	converter, request := b.s.regions[region].converter, new(wire.Request)
	requireValid(converter.ConvertGetAudit(&pb.GetAuditRequest{Time: timestamppb.New(cutOff)}, request))
	b.s.client.sendRead(reader{region: region}, 0, request, func(_ checker.Attempt, response *wire.Response) {
		audit := converter.RenderAudit(request, response)
		if b.reads.Audits = append(b.reads.Audits, audit); audit.GetFinal() {
			b.s.counters["sim_final_audits"]++
		}
	})
}

// readPages reads a listing of account in the feed's region. handlePage returns whether convert has a next page to ask for.
func (b *bookReader) readPages(
	account checker.AccountIndex, convert func(*server.Converter, *wire.Request) error,
	handlePage func(*server.Converter, *wire.Request, *wire.Response) (hasMore bool),
) {
	converter, request := b.s.regions[b.feed.region].converter, new(wire.Request)
	requireValid(convert(converter, request))
	b.s.client.sendRead(reader{region: b.feed.region}, account, request, func(_ checker.Attempt, response *wire.Response) {
		if handlePage(converter, request, response) {
			b.s.client.scheduleLoad(b.s.random.drawUniform(bookReadInterval), func() { b.readPages(account, convert, handlePage) })
		}
	})
}

func (b *bookReader) listHolds(account checker.AccountIndex) {
	query := &pb.ListHoldsRequest{AccountId: b.accountIDs[account], PageSize: drawElement[int32](b.s.random, 1, 2, 100)}
	listing := checker.HoldListing{AccountID: query.AccountId, ChangeCount: len(b.feed.changes)}
	b.readPages(account, func(c *server.Converter, request *wire.Request) error { return c.ConvertListHolds(query, request) },
		func(c *server.Converter, request *wire.Request, response *wire.Response) bool {
			page := c.RenderHolds(request, response)
			if listing.Holds, query.PageToken = append(listing.Holds, page.GetHolds()...), page.GetNextPageToken(); query.PageToken == "" {
				b.reads.Holds = append(b.reads.Holds, listing)
				b.s.counters["sim_listed_holds"] += uint64(len(listing.Holds))
			}
			return query.PageToken != ""
		})
}

// listRefunds lists those of a recent transfer or capture of a card account.
func (b *bookReader) listRefunds() {
	listing, account := checker.RefundListing{ChangeCount: len(b.feed.changes)}, b.drawAccount(b.card)
	for _, change := range slices.Backward(b.feed.changes) {
		isRefundable := change.GetKind() == pb.PaymentKind_transfer || change.GetKind() == pb.PaymentKind_capture
		if isRefundable && change.GetAccountId() == b.accountIDs[account] {
			if listing.Payment = change; b.s.random.drawChance(0.3) {
				break
			}
		}
	}
	if listing.Payment == nil {
		return
	}
	query := &pb.ListRefundsRequest{AccountId: b.accountIDs[account], PaymentId: listing.Payment.GetId(), PageSize: drawElement[int32](b.s.random, 1, 100)}
	b.readPages(account, func(c *server.Converter, request *wire.Request) error { return c.ConvertListRefunds(query, request) },
		func(c *server.Converter, request *wire.Request, response *wire.Response) bool {
			page := c.RenderRefunds(request, response)
			if listing.Refunds, query.PageToken = append(listing.Refunds, page.GetRefunds()...), page.GetNextPageToken(); query.PageToken == "" {
				b.reads.Refunds = append(b.reads.Refunds, listing)
				b.s.counters["sim_listed_refunds"] += uint64(len(listing.Refunds))
			}
			return query.PageToken != ""
		})
}

// lookUpRefusal looks up a recent refusal in any region.
func (b *bookReader) lookUpRefusal() {
	for _, sent := range slices.Backward(b.s.client.payments) {
		if outcome := b.s.checker.GetOutcome(sent.index); !outcome.IsFinal() || outcome == checker.Confirmed || b.s.random.drawChance(0.5) {
			continue
		}
		lookup := &pb.Operation{Request: &pb.Operation_GetPayment{GetPayment: &pb.GetPaymentRequest{AccountId: b.accountIDs[sent.Account], PaymentId: sent.ID}}}
		b.s.sendOperation(b.drawRegion(), lookup, "", server.DefaultTimeout, func(_ checker.Attempt, result *pb.Result) {
			if payment := result.GetPayment(); payment != nil && payment.AmountLimit != nil {
				b.s.counters["sim_amount_limits"]++
				b.s.checker.RecordRefusalLookup(payment)
			}
		})
		return
	}
}

// verifyReads runs once the regions have converged and every outcome is known.
func (b *bookReader) verifyReads() {
	if b.s.hasRestoredRegion() {
		// The restore has replaced the history that the earlier reads saw.
		b.reads, b.listers = checker.BookReads{}, nil
		b.startSuffix()
	}
	b.finishListings()
	for _, cutOff := range b.cutOffs[:min(len(b.cutOffs), finalCutOffCount)] {
		for _, region := range b.s.listMemberRegions() {
			for auditCount, deadline := len(b.reads.Audits), b.s.now+recoveryTimeout; len(b.reads.Audits) == auditCount; b.s.client.waitForCalls() {
				if b.s.now > deadline {
					failRun("region %d did not answer an audit at %v within %v", region, cutOff, recoveryTimeout)
				}
				b.auditAtCutOff(region, cutOff)
			}
		}
	}
	if b.suffix != nil {
		b.suffix.readToEnd()
		// Every hold is closed, so neither feed grows any more.
		b.reads.Suffixes = append(b.reads.Suffixes, checker.FeedSuffix{StartTime: b.suffixStart, Partition: b.suffix.partition, Changes: b.suffix.changes})
		b.s.counters["sim_feed_suffix_changes"] += uint64(len(b.suffix.changes))
	}
	b.verifyPart()
	b.s.checker.CheckBooks(b.feed.changes, &b.reads)
}

// verifyPart requires that the partition's final time passes its last change. It then moves the reader to any region.
func (b *bookReader) verifyPart() {
	if b.part == nil {
		return
	}
	isProvisional := func(change *pb.Payment) bool { return change.GetTime().AsTime().After(b.part.finalTime) }
	for deadline := b.s.now + recoveryTimeout; ; b.s.runFor(feedPollInterval) {
		if b.part.readToEnd(); !slices.ContainsFunc(b.part.changes, isProvisional) {
			break
		} else if b.s.now > deadline {
			failRun("the final_time of region %d stays at %v", b.part.region, b.part.finalTime)
		}
	}
	if !b.s.hasRestoredRegion() { // A rewind may change the order.
		b.reads.Parts = append(b.reads.Parts, checker.FeedPart{Partition: b.part.partition, Changes: b.part.changes})
	}
	b.s.counters["sim_feed_partition_changes"] += uint64(len(b.part.changes))
	b.part.checkRewind(b.s.getLastingRegion(b.drawRegion()))
}
