package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func listChangeIDs(changes []*pb.Payment) (changeIDs []string) {
	for _, change := range changes {
		changeIDs = append(changeIDs, change.ChangeId)
	}
	return changeIDs
}

// A reader starts after an export, and is behind. Readers that start after its final_time must not get what the export has.
func TestFinalTimeOfAReaderThatIsBehindReachesItsStart(t *testing.T) {
	r := startClockRun(t, 1)
	r.depositFunds(regionUS)
	r.runFor(100 * time.Millisecond)
	exportTime := epoch.Add(r.now)
	r.runFor(100 * time.Millisecond)
	for range 3 {
		r.depositFunds(regionUS)
	}
	r.runFor(3 * time.Second)
	readFinalTime := func(startTime time.Time) time.Time {
		reader := &feedReader{s: r.simulation, query: pb.ListChangesRequest{PageSize: 1, StartTime: timestamppb.New(startTime)}}
		reader.readPage(func(bool) {})
		r.client.waitForCalls()
		return reader.finalTime
	}
	require.WithinRange(t, readFinalTime(exportTime.Add(1)), exportTime, exportTime.Add(200*time.Millisecond))
	require.WithinRange(t, readFinalTime(exportTime.Add(time.Hour)), exportTime, epoch.Add(r.now))
}

// The second payer borrows from a distant region, while the first one takes a deposit.
func TestFeedHasAWriteThatFollowsAnOpenReservation(t *testing.T) {
	r := newClockRun(t, 4, func(s *scenario) { s.tuning.CutInterval = 80 * time.Millisecond })
	r.openAccounts()
	farID, reader := r.openPlacedAccount(regionAP, 100), &feedReader{s: r.simulation}
	r.runFor(time.Second)
	reader.readToEnd()
	r.addInboundDelay(regionAP, 400*time.Millisecond)
	transaction := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatJointPayment("us.payer", farID, 1))
	r.runFor(50 * time.Millisecond)
	depositID := r.depositFunds(regionUS)
	var hasEnded bool
	reader.readPage(func(isAtEnd bool) { hasEnded = isAtEnd })
	r.runUntil(time.Second, func() bool { return hasEnded })
	require.Nil(t, transaction.Result)
	require.Equal(t, depositID, reader.changes[len(reader.changes)-1].Id)
}

// Two shards decide transactions with one later payer, which also has withdrawals. Readers follow meanwhile, and the payer's leader changes.
func TestFeedHasThePartsOfABusyPayerInOrder(t *testing.T) {
	r := newClockRun(t, 1, func(s *scenario) { s.cluster = newCluster(s.topology.Regions, 3, func() int { return 9 }) })
	r.openAccounts()
	accountIDs := []string{findAccountOnShard(0, 3), findAccountOnShard(1, 3), findAccountOnShard(2, 3)}
	for _, accountID := range accountIDs {
		r.executeOperation(regionUS, `{"create_account": {"id": %q, "currency": "USD", "opening_balance": 100000}}`, accountID)
	}
	r.runFor(5 * time.Second)
	r.regions[regionUS].servers = []*node{r.getPreferredLeader(0)}
	r.network.links[r.getPreferredLeader(1).index][r.getPreferredLeader(2).index].addDelay(8 * time.Millisecond)

	var writes []*pendingResult
	isLoading := true
	readers := []*feedReader{{query: pb.ListChangesRequest{PageSize: 1}}, {query: pb.ListChangesRequest{PageSize: server.MaxFeedPageSize}}}
	var followFeed func(reader *feedReader)
	followFeed = func(reader *feedReader) {
		confirmed := slices.DeleteFunc(slices.Clone(writes), func(write *pendingResult) bool { return write.GetWrite() == nil })
		reader.readPage(func(isAtEnd bool) {
			for _, write := range confirmed {
				isListed := func(change *pb.Payment) bool {
					return change.Id == write.GetWrite().Id && change.AccountId == accountIDs[2]
				}
				require.True(t, !isAtEnd || slices.ContainsFunc(reader.changes, isListed), "the feed has ended without %s", write.GetWrite().Id)
			}
			if isLoading {
				followFeed(reader)
			}
		})
	}
	for _, reader := range readers {
		reader.s = r.simulation
		followFeed(reader)
	}
	for index := range 200 {
		if index == 150 {
			r.getPreferredLeader(2).killProcess()
		}
		writes = append(writes, r.sendText(regionUS, 5*time.Second, "%s", r.formatJointPayment(accountIDs[index%2], accountIDs[2], 1)),
			r.sendText(regionUS, 5*time.Second, `{"withdraw": {"account_id": %q, "id": %q, "amount": 1}}`, accountIDs[2], r.newID(regionUS)))
		r.runFor(3 * time.Millisecond)
	}
	for _, write := range writes {
		require.Equal(t, "none", r.awaitWrite(write).Reason.String())
	}
	isLoading = false
	r.client.waitForCalls()

	var orders [][]string
	for _, reader := range append(readers, &feedReader{s: r.simulation}) {
		reader.readToEnd()
		require.NoError(t, checker.CheckLocalOrder("us", reader.changes))
		orders = append(orders, listChangeIDs(slices.DeleteFunc(reader.changes, func(change *pb.Payment) bool { return change.AccountId != accountIDs[2] })))
		require.Len(t, orders[len(orders)-1], 1+len(writes))
		require.Equal(t, orders[0], orders[len(orders)-1])
	}
}

// The decider's commits take 40 ms, during which the later payer takes deposits. Readers start at the cursor latest meanwhile.
func TestFeedFromLatestHasEveryPartThatIsCommittedAfterItsStart(t *testing.T) {
	const commitDelay, replyDelay = 40 * time.Millisecond, 10 * time.Millisecond
	r, firstID, secondID := startTwoShardRun(t)
	home, decider := r.regions[regionUS], r.getPreferredLeader(0)
	for _, id := range home.placement[0][1:] {
		r.network.links[decider.index][home.nodes[id.Index()].index].addDelay(commitDelay)
	}
	home.servers = []*node{r.getPreferredLeader(1)}
	var transactions []*pendingResult
	// laterIndexes has, by reader, the index of the first transaction without an answer at replyDelay after its start.
	var readers []*feedReader
	laterIndexes := map[*feedReader]int{}
	for range 40 {
		transactions = append(transactions, r.sendText(regionUS, 5*time.Second, "%s", r.formatJointPayment(firstID, secondID, 1)))
		r.sendText(regionUS, 5*time.Second, `{"deposit": {"account_id": %q, "id": %q, "amount": 1}}`, secondID, r.newID(regionUS))
		reader := &feedReader{s: r.simulation, query: pb.ListChangesRequest{Cursor: server.LatestCursor}}
		readers = append(readers, reader)
		reader.readPage(func(bool) {
			r.scheduleAfter(replyDelay, func() {
				laterIndexes[reader] = slices.IndexFunc(transactions, func(transaction *pendingResult) bool { return transaction.Result == nil })
			})
		})
		r.runFor(12 * time.Millisecond)
	}
	r.runFor(time.Second)
	var checkedCount int
	for _, reader := range readers {
		if reader.readToEnd(); laterIndexes[reader] >= 0 {
			for _, transaction := range transactions[laterIndexes[reader]:] {
				checkedCount++
				require.Contains(t, listChangeIDs(reader.changes), secondID+"/transfer/"+r.awaitWrite(transaction).Id)
			}
		}
	}
	require.Positive(t, checkedCount)
}
