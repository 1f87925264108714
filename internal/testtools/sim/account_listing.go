package sim

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxOpenListings of the accounts are unfinished at a time.
	maxOpenListings = 3
	// maxListingPause separates two pages, so that a listing spans faults and splits.
	maxListingPause = 400 * time.Millisecond
)

// accountLister pages through the accounts of one region, from any node, and repeats a page that fails.
type accountLister struct {
	s       *simulation
	region  int
	query   pb.ListAccountsRequest
	listing checker.AccountListing
	// lastResponse is nil before the first.
	lastResponse *wire.Response
	// shardCount is that of the region's last page.
	shardCount int
}

func (s *simulation) drawPartition() checker.Partition {
	count := drawElement(s.random, 0, 1, 2, 3, 8)
	return checker.Partition{Index: s.random.IntN(max(count, 1)), Count: count}
}

// newAccountLister takes the zero time for the present.
func (s *simulation) newAccountLister(region int, cutOff time.Time, partition checker.Partition, pageSize int) *accountLister {
	l := &accountLister{s: s, region: region, listing: checker.AccountListing{Region: s.cluster.Regions[region].Name, Partition: partition}}
	if l.query.Partition, l.query.PageSize = partition.String(), int32(pageSize); !cutOff.IsZero() {
		l.query.Time = timestamppb.New(cutOff)
	}
	return l
}

func (l *accountLister) isFinished() bool { return len(l.listing.Pages) > 0 && l.query.PageToken == "" }

func (l *accountLister) readPage(done func()) {
	converter, request, target := l.s.regions[l.region].converter, new(wire.Request), l.s.drawEntryNode(l.region)
	err := converter.ConvertListAccounts(&l.query, request)
	if code := status.Code(err); (code == codes.FailedPrecondition || code == codes.Unavailable) && l.s.hasRestoredRegion() {
		l.query.PageToken, l.listing.Pages = "", nil
		err = converter.ConvertListAccounts(&l.query, request)
	}
	requireValid(err)
	l.s.sendRequest(target, request, server.DefaultTimeout, func(attempt checker.Attempt, response *wire.Response) {
		if l.lastResponse = response; response.GetCode() == wire.Code_OK {
			page := converter.RenderAccountPage(request, response)
			if len(page.GetAccounts()) > int(l.query.PageSize) {
				failRun("a page of %d accounts exceeds its page_size of %d", len(page.GetAccounts()), l.query.PageSize)
			}
			l.listing.Pages, l.query.PageToken = append(l.listing.Pages, page), page.GetNextPageToken()
			shardCount := l.s.regions[l.region].converterCluster.ShardCount
			if l.shardCount != 0 && l.shardCount != shardCount {
				l.s.counters["sim_listings_across_splits"]++
			}
			l.shardCount = shardCount
		} else if response.GetCode() != wire.Code_RESTORED || !l.s.hasRestoredRegion() {
			l.s.checker.RecordReadError(0, attempt, checker.ParseCode(status.Code(server.ConvertError(response))))
		}
		done()
	})
}

func (l *accountLister) readDuringLoad() {
	l.readPage(func() {
		if !l.isFinished() {
			l.s.client.scheduleLoad(drawLogUniform(l.s.random, time.Millisecond, maxListingPause), l.readDuringLoad)
		}
	})
}

// readToEnd stops early at the code RESTORED.
func (l *accountLister) readToEnd() {
	for deadline := l.s.now + recoveryTimeout; !l.isFinished() && l.lastResponse.GetCode() != wire.Code_RESTORED; {
		if l.s.now > deadline {
			failRun("the accounts of region %d did not end within %v: %s", l.region, recoveryTimeout, l.lastResponse.GetMessage())
		}
		l.query.PageSize = server.MaxAccountPageSize
		l.readPage(func() {})
		if l.s.client.waitForCalls(); l.lastResponse.GetCode() != wire.Code_OK {
			l.s.runFor(statusPollInterval)
		}
	}
}

// listAccounts starts a listing, unless maxOpenListings are unfinished.
func (b *bookReader) listAccounts() {
	openCount := 0
	for _, lister := range b.listers {
		if !lister.isFinished() {
			openCount++
		}
	}
	if openCount >= maxOpenListings || b.s.cluster.GetClusterVersion() < version.V6 {
		return
	}
	random, partition := b.s.random, b.s.drawPartition()
	pageSize := min(1+len(b.accountIDs)/max(partition.Count, 1)/drawLogUniform(random, 1, 20), server.MaxAccountPageSize)
	cutOff := drawElement(random, time.Time{}, b.drawTime(), b.drawTime(), b.drawTime())
	lister := b.s.newAccountLister(b.s.getLastingRegion(drawElement(random, b.feed.region, b.drawRegion())), cutOff, partition, pageSize)
	if b.listers = append(b.listers, lister); lister.region == b.feed.region {
		lister.listing.ChangeCount = len(b.feed.changes)
	}
	lister.readDuringLoad()
}

// finishListings adds them to the reads.
func (b *bookReader) finishListings() {
	for _, lister := range b.listers {
		if lister.readToEnd(); !lister.isFinished() {
			failRun("region %d answers a page of accounts with {%v}", lister.region, lister.lastResponse)
		}
		if b.reads.Accounts = append(b.reads.Accounts, lister.listing); lister.listing.Pages[len(lister.listing.Pages)-1].GetFinal() {
			b.s.counters["sim_final_account_listings"]++
		} else {
			b.s.counters["sim_provisional_account_listings"]++
		}
	}
}

// checkAccountsAfterRestore requires that the list at cutOff fails like audit, or else has its account count and sums.
func (s *simulation) checkAccountsAfterRestore(region int, cutOff time.Time, audit *wire.Response) {
	lister := s.newAccountLister(region, cutOff, checker.Partition{}, server.MaxAccountPageSize)
	if lister.readToEnd(); lister.lastResponse.GetCode() != audit.GetCode() {
		failRun("after a restore, region %d answers the list of accounts at %v with {%v}, and the audit with {%v}", region, cutOff, lister.lastResponse, audit)
	}
	if audit.GetAudit().GetFinal() {
		if err := lister.listing.CompareWithAudit(audit.GetAudit()); err != nil {
			failRun("after a restore, at %v: %v", cutOff, err)
		}
		s.counters["sim_restore_account_listings"]++
	}
}
