package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

const sessionShardCount = 3

// sessionFixture has three shards and a coordinator on twelve nodes per region, and in us one account of 100 per shard.
type sessionFixture struct {
	apiFixture
	accountIDs [sessionShardCount]string
	// entry is a node of us without a replica of the first two shards.
	entry      *node
	writeCount int
}

func startSessionFixture(t *testing.T, distantRegions ...string) *sessionFixture {
	f := &sessionFixture{apiFixture: startAPIFixture(t, "us", "eu", func(s *scenario) {
		for _, name := range distantRegions {
			for _, other := range s.topology.Regions {
				s.topology.Links = append(s.topology.Links, topology.Link{Between: []string{other, name}, RoundTripMillis: 600})
			}
			s.topology.Regions = append(s.topology.Regions, name)
		}
		s.cluster = newCluster(s.topology.Regions, sessionShardCount, func() int { return (sessionShardCount + 1) * config.ReplicaCount })
		// With drawn delays, a healthy leader can count as silent.
		s.tuning, s.tickInterval = turn.Tuning{SegmentSize: smallSegmentSize}, timing.TickInterval
		s.batchDelay, s.localDelay, s.diskDelay = 200*time.Microsecond, time.Millisecond, time.Millisecond
	})}
	for index := 0; slices.Contains(f.accountIDs[:], ""); index++ {
		f.accountIDs[ids.GetShard(fmt.Sprint("us.", index), sessionShardCount)] = fmt.Sprint("us.", index)
	}
	for _, accountID := range f.accountIDs {
		f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 100 rights_regions: "us"}`, accountID))
	}
	used := slices.Concat(f.listReplicas(0), f.listReplicas(1), f.listReplicas(2))
	servers := f.regions[regionUS].servers
	f.entry = servers[slices.IndexFunc(servers, func(n *node) bool { return !slices.Contains(used, n) })]
	f.runFor(3 * time.Second)
	return f
}

// listReplicas returns the nodes of a shard in us, its preferred leader first.
func (f *sessionFixture) listReplicas(shard int) (nodes []*node) {
	for _, id := range f.regions[regionUS].placement[shard] {
		nodes = append(nodes, f.regions[regionUS].nodes[id.Index()])
	}
	return nodes
}

// sendTransfer pays 1 between the accounts of two shards, and returns the merged token.
func (f *sessionFixture) sendTransfer(from, to int, sentToken string) string {
	f.writeCount++
	converter, request := f.regions[regionUS].converter, f.newRequest(sentToken)
	transfer := &pb.TransferRequest{AccountId: f.accountIDs[from], Id: fmt.Sprint("us.p", f.writeCount), To: f.accountIDs[to], Amount: 1}
	require.NoError(f.t, converter.ConvertTransfer(transfer, request))
	response := f.callNode(f.entry, request)
	require.NoError(f.t, server.ConvertError(response))
	require.Equal(f.t, pb.Reason_none, response.Reason)
	return converter.RenderWrite(request, response).GetConsistencyToken()
}

// readAccount returns nil if the session read fails.
func (f *sessionFixture) readAccount(target *node, shard int, sentToken string) (_ *pb.Account, latency time.Duration) {
	converter, request, startTime := f.regions[target.id.Region()].converter, f.newRequest(sentToken), f.now
	require.NoError(f.t, converter.ConvertGetAccount(&pb.GetAccountRequest{Id: f.accountIDs[shard], Consistency: pb.Consistency_session}, request))
	if response := f.callNode(target, request); response.Code == wire.Code_OK {
		return converter.RenderAccount(request, response), f.now - startTime
	}
	return nil, f.now - startTime
}

func (f *sessionFixture) requireBalance(shard int, sentToken, expected string) (returnedToken string) {
	account, _ := f.readAccount(f.entry, shard, sentToken)
	require.Equal(f.t, expected, account.GetBalance())
	return account.GetConsistencyToken()
}

func (f *sessionFixture) sumCounter(name string) uint64 {
	return (&scriptedRun{simulation: f.simulation}).sumCounter(name)
}

func TestSessionReadNeedsNoShardThatItsTokenOmits(t *testing.T) {
	t.Parallel()
	f := startSessionFixture(t)
	for _, lost := range f.listReplicas(2) {
		lost.cutPower()
	}
	f.runFor(5 * time.Second)
	require.Equal(t, wire.Code_TIMEOUT, f.callNode(f.entry, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: f.accountIDs[0]}).Code)
	sessionToken := f.sendTransfer(0, 1, "")
	sessionToken = f.requireBalance(1, f.requireBalance(0, sessionToken, "99"), "101")
	// The payee's replicas remember the credit across a restart, although no cut covers it.
	f.runFor(time.Second)
	for _, restarted := range f.listReplicas(1) {
		restarted.cutPower()
		restarted.startProcess()
	}
	f.runFor(5 * time.Second)
	f.requireBalance(1, sessionToken, "101")
	// A payment to the shard without a quorum blocks only the reads of that shard.
	f.requireBalance(0, f.sendTransfer(0, 2, sessionToken), "98")
}

func TestSessionReadOfAPayeeWatchesNothingAndStartsNoRound(t *testing.T) {
	t.Parallel()
	f := startSessionFixture(t)
	roundCount := f.sumCounter("credit_rounds")
	for index := range 20 {
		f.requireBalance(1, f.sendTransfer(0, 1, ""), fmt.Sprint(101+index))
	}
	require.Equal(t, roundCount, f.sumCounter("credit_rounds"))
	require.Zero(t, f.sumCounter("watched_reads")+f.sumCounter("credit_waits"))
}

func TestSessionReadsMoveToAFollowerThatHasTheirToken(t *testing.T) {
	t.Parallel()
	f := startSessionFixture(t)
	replicas := f.listReplicas(1)
	setBlocked := func(a, b *node, count int) {
		f.network.links[a.index][b.index].blocked, f.network.links[b.index][a.index].blocked = count, count
	}
	// The first follower misses a credit with an old timestamp, so only the arrival count shows that it is behind.
	source, hubs := f.listReplicas(0)[0], f.listReplicas(f.cluster.GetGroupTable(regionUS).GetCoordinatorGroup())
	f.entry = hubs[2]
	setBlocked(source, hubs[0], 1)
	f.sendTransfer(0, 1, "")
	// Any node can be a hub, so no path from the source to the payee's leader may remain.
	setSourceBlocked := func(count int) {
		for _, other := range f.regions[regionUS].servers {
			if slices.Contains(f.listReplicas(0)[1:], other) {
				setBlocked(other, replicas[0], count)
			} else if other != source {
				setBlocked(source, other, count)
			}
		}
	}
	setSourceBlocked(1)
	f.requireBalance(1, f.sendTransfer(1, 2, ""), "99")
	f.runFor(60 * time.Millisecond)
	setBlocked(replicas[0], replicas[1], 1)
	setSourceBlocked(0)
	var sessionToken string
	for account := new(pb.Account); account.GetBalance() != "100"; sessionToken = account.GetConsistencyToken() {
		account, _ = f.readAccount(f.entry, 1, "")
		require.NotNil(t, account)
	}
	require.Zero(t, f.sumCounter("follower_session_reads"), "the leader has answered so far")

	replicas[0].pausedUntil = f.now + time.Minute
	account, latency := f.readAccount(f.entry, 1, "")
	require.Equal(t, "99", account.GetBalance())
	require.Less(t, latency, 80*time.Millisecond, "the read waits for no election")
	f.requireBalance(1, sessionToken, "100")
}

func TestSessionReadFailsOnceEveryReachableReplicaIsASecondBehind(t *testing.T) {
	t.Parallel()
	f := startSessionFixture(t)
	for _, lost := range f.listReplicas(0)[:2] {
		lost.cutPower()
	}
	f.requireBalance(0, "", "100")
	f.runFor(time.Second)
	account, _ := f.readAccount(f.entry, 0, "")
	require.Nil(t, account)
}

func TestReadTokenWaitsForNoIdleCutInAnotherRegion(t *testing.T) {
	t.Parallel()
	f := startSessionFixture(t)
	for index := range 5 {
		writeToken := f.sendTransfer(0, 1, "")
		readToken := f.requireBalance(0, "", fmt.Sprint(99-index))
		if index%2 == 1 { // The read follows the cut of the write, which raises the shard's clock.
			f.readAccount(f.drawServer(regionEU), 0, writeToken)
			readToken = f.requireBalance(0, "", fmt.Sprint(99-index))
		}
		account, latency := f.readAccount(f.drawServer(regionEU), 0, readToken)
		require.Equal(t, fmt.Sprint(99-index), account.GetBalance())
		require.True(t, index%2 == 0 || latency < 50*time.Millisecond, "latency %v", latency)
		f.runFor(3 * time.Second)
	}
}

// The shard has no later posting in eu, whose position would imply that of us.
func TestSessionReadsMoveToAThirdRegionWithoutGoingBack(t *testing.T) {
	t.Parallel()
	f := startSessionFixture(t, "sa")
	f.sendTransfer(0, 1, "")
	var seen *pb.Account
	for seen.GetBalance() != "99" {
		seen, _ = f.readAccount(f.drawServer(regionEU), 0, "")
		require.NotNil(t, seen)
	}
	account, _ := f.readAccount(f.drawServer(regionSA), 0, "")
	require.Equal(t, "100", account.GetBalance(), "sa lacks the transfer")
	account, _ = f.readAccount(f.drawServer(regionSA), 0, seen.GetConsistencyToken())
	require.Equal(t, "99", account.GetBalance())
}

// blockReads sends count session reads of shard 0, whose token names a write in eu that does not arrive.
func (f *sessionFixture) blockReads(count int, timeout time.Duration) {
	(&clockRun{simulation: f.simulation}).setBlockedCount(regionEU, 1)
	request, converter := f.newRequest(""), f.regions[regionEU].converter
	require.NoError(f.t, converter.ConvertDeposit(&pb.DepositRequest{AccountId: f.accountIDs[0], Id: "eu.deposit", Amount: 1}, request))
	sentToken := converter.RenderWrite(request, f.callNode(f.drawServer(regionEU), request)).GetConsistencyToken()
	for range count {
		read := f.newRequest(sentToken)
		require.NoError(f.t, f.regions[regionUS].converter.ConvertGetAccount(&pb.GetAccountRequest{Id: f.accountIDs[0], Consistency: pb.Consistency_session}, read))
		f.sendRequest(f.entry, read, timeout, func(_ checker.Attempt, response *wire.Response) { require.Equal(f.t, wire.Code_TIMEOUT, response.Code) })
	}
}

func TestBlockedSessionReadIsQueuedOncePerReplica(t *testing.T) {
	t.Parallel()
	// Within timeout, each read is repeated more often than its shard has replicas.
	const readCount, timeout = 100, 10 * time.Second
	f := startSessionFixture(t)
	f.blockReads(readCount, timeout)
	for range 50 {
		f.sendTransfer(0, 1, "")
	}
	f.runFor(timeout)
	require.Greater(t, f.sumCounter("calls_repeated"), uint64(config.ReplicaCount*readCount))
	require.GreaterOrEqual(t, f.sumCounter("session_read_waits"), uint64(readCount))
	require.LessOrEqual(t, f.sumCounter("session_read_waits"), uint64(config.ReplicaCount*readCount))
}

// Unlike other nodes, a gateway gets no message from a follower that it has not asked.
func TestFollowerAnswersASessionReadAfterItHasMissedOne(t *testing.T) {
	t.Parallel()
	l := startGatewayLoad(t, 1, 1, nil)
	f := &sessionFixture{apiFixture: l.apiFixture, accountIDs: [sessionShardCount]string{l.accountIDs[0]}, entry: l.regions[regionUS].gateways[0]}
	replicas := f.listReplicas(0)
	setBlocked := func(count int) {
		for _, replica := range replicas {
			f.network.links[f.entry.index][replica.index].blocked, f.network.links[replica.index][f.entry.index].blocked = count, count
		}
	}
	setBlocked(1)
	f.scheduleAfter(200*time.Millisecond, func() { setBlocked(0) })
	f.requireBalance(0, "", "0")
	f.runFor(time.Second)

	replicas[0].pausedUntil, replicas[2].pausedUntil = f.now+time.Minute, f.now+time.Minute
	account, latency := f.readAccount(f.entry, 0, "")
	require.Equal(t, "0", account.GetBalance())
	require.Less(t, latency, 150*time.Millisecond)
}
