package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// The indexes of the default topology's regions.
const regionUS, regionEU, regionSA, regionAP, regionAF, defaultRegionCount = 0, 1, 2, 3, 4, 5

// scriptedRun is a run on the default topology, with scripted steps. It records what placement needs beyond Metrics:
// each payment's time and region, and the traffic between regions.
type scriptedRun struct {
	*simulation
	t         *testing.T
	traffic   *fileTraffic
	generator *workload.Generator
	next      workload.Operation
	loadStart time.Duration
	samples   []paymentSample
	wanTraffic
}

type wanTraffic struct {
	totalBytes, rightsBytes int
	// linkMessageCounts counts, by sender and receiver, the messages that exist only for rights or barriers.
	linkMessageCounts [defaultRegionCount][defaultRegionCount]int
	grantCount        int
	grantedAmount     int64
}

type paymentSample struct {
	*payment
	region int
	// workloadClass indexes Workload.ListClassNames, for a payment that runLoad has sent.
	workloadClass int
	// sentAt counts from the start of the load. finishRun sets class and latency.
	sentAt, latency time.Duration
	class           checker.Class
}

func (p *paymentSample) isOnTime() bool {
	return p.class == checker.ClassConfirmed && p.latency <= onTimeLimit
}

// startScriptedRun opens the accounts of options.Workload. adjust may change the scenario.
func startScriptedRun(t *testing.T, options Options, adjust func(*scenario)) *scriptedRun {
	s := newSimulation(options)
	s.scenario = drawScenario(s.random, options)
	adjust(&s.scenario)
	s.selectRecreationDelay()
	s.drawGateways()
	s.startCluster()
	r := &scriptedRun{simulation: s, t: t, traffic: s.newTraffic().(*fileTraffic)}
	s.checker = checker.New(checker.Options{
		Regions: s.scenario.topology.Regions, GetAccountID: r.traffic.getAccountID, DeadlineSlack: deadlineSlack, Exclusive: true,
	})
	s.waitUntilRecovered()
	s.client.openAccounts(r.traffic.listOpenings())
	var err error
	r.generator, err = r.traffic.workload.NewGenerator(workload.Part{})
	require.NoError(t, err)
	r.next, r.loadStart, s.client.isLoading, s.network.observe = r.generator.GenerateOperation(), s.now, true, r.countMessage
	return r
}

func useOneShard(s *scenario) {
	s.cluster = newCluster(s.topology.Regions, 1, func() int { return config.ReplicaCount })
}

// runLoad sends the workload's next operations for duration.
func (r *scriptedRun) runLoad(duration time.Duration) {
	end := r.now + duration
	for ; r.loadStart+r.next.At < end; r.next = r.generator.GenerateOperation() {
		r.runFor(max(0, r.loadStart+r.next.At-r.now))
		count := len(r.client.payments)
		if r.traffic.sendOperation(r.next); len(r.client.payments) > count {
			r.addSample(r.client.payments[count], r.next.Region)
			r.samples[len(r.samples)-1].workloadClass = r.next.Class
		}
	}
	r.runFor(end - r.now)
}

func (r *scriptedRun) addSample(sent *payment, region int) {
	r.samples = append(r.samples, paymentSample{payment: sent, region: region, sentAt: r.now - r.loadStart})
}

// sendPayment sends a deposit or a withdrawal without waiting for the answer.
func (r *scriptedRun) sendPayment(kind pb.PaymentKind, account, region int, amount int64) {
	sent := r.client.recordPayment(checker.Write{
		Kind: kind, ID: r.mintOrderedID(region), Account: checker.AccountIndex(account), Amount: amount,
	})
	r.addSample(sent, region)
	r.client.sendPayment(sent, region, server.DefaultTimeout, func(checker.Outcome) {})
}

func (r *scriptedRun) getLastAccount() int { return r.traffic.workload.GetOptions().AccountCount - 1 }

// readShares calls handle with the account's shares as region sees them.
func (r *scriptedRun) readShares(account, region int, handle func(shares []int64)) {
	request := &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.workload.GetAccountID(account)}
	r.sendRequest(r.drawServer(region), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
		require.NoError(r.t, server.ConvertError(response))
		var shares []int64
		for _, text := range response.Accounts[0].Shares {
			share, err := strconv.ParseInt(text, 10, 64)
			require.NoError(r.t, err)
			shares = append(shares, share)
		}
		handle(shares)
	})
}

// getSettledShares waits until no rights are in flight.
func (r *scriptedRun) getSettledShares(account int) (shares []int64) {
	r.client.waitForCalls()
	r.runFor(time.Second)
	r.readShares(account, regionUS, func(read []int64) { shares = read })
	r.client.waitForCalls()
	return shares
}

// blockLinks drops every further message between region and each of peers.
func (r *scriptedRun) blockLinks(region int, peers ...int) { r.changeLinkBlocks(1, region, peers) }

func (r *scriptedRun) changeLinkBlocks(change, region int, peers []int) {
	for _, first := range r.regions[region].nodes {
		for _, second := range r.nodes {
			if slices.Contains(peers, second.id.Region()) {
				r.network.links[first.index][second.index].blocked += change
				r.network.links[second.index][first.index].blocked += change
			}
		}
	}
}

// envelopeOverhead is an upper bound on the size of an envelope without its parts.
const envelopeOverhead = 48

func (r *scriptedRun) countMessage(sent message) {
	from, to := sent.from.id.Region(), sent.to.id.Region()
	if from == to {
		return
	}
	envelope := new(wire.Envelope)
	require.NoError(r.t, envelope.UnmarshalVTUnsafe(sent.payload))
	r.totalBytes += len(sent.payload)
	for _, part := range envelope.RegionMessages {
		r.rightsBytes += part.SizeVT()
		if part.Status == nil && len(part.Batches)+len(part.Calls)+len(part.Replies) == 0 {
			r.linkMessageCounts[from][to]++
			r.rightsBytes += envelopeOverhead
			continue
		}
		part.BarrierNonce, part.BarrierAnswer, part.BorrowRequests, part.SeenTimestamp = 0, nil, nil, 0
		part.BalanceQueries, part.BalanceAnswers, part.AccountChecks, part.AccountAnswers = nil, nil, nil, nil
		r.rightsBytes -= part.SizeVT()
		for _, batch := range part.Batches {
			r.countGrants(batch, to == (from+1)%defaultRegionCount)
		}
	}
}

// countGrants counts the bytes of every copy of a grant, and the grant itself if isFirstCopy.
func (r *scriptedRun) countGrants(batch *wire.StreamBatch, isFirstCopy bool) {
	for records := batch.Records; len(records) > 0; {
		payload, size := stream.SplitRecord(records)
		records = records[size:]
		if postings.Kind(payload[0]) != postings.KindGrant {
			continue
		}
		var posting postings.Posting
		require.NoError(r.t, posting.Decode(payload))
		if r.rightsBytes += size; isFirstCopy {
			r.grantCount, r.grantedAmount = r.grantCount+1, r.grantedAmount+posting.Amount
		}
	}
}

func (w *wanTraffic) getRightsByteShare() float64 {
	return float64(w.rightsBytes) / float64(w.totalBytes)
}

func (w *wanTraffic) getBusiestLinkCount() (count int) {
	for _, counts := range w.linkMessageCounts {
		count = max(count, slices.Max(counts[:]))
	}
	return count
}

// finishRun waits for every answer, requires that no promise was broken, and classifies the samples.
func (r *scriptedRun) finishRun() Metrics {
	for r.client.waitForCalls(); r.now <= r.client.lastRetryTime; r.client.waitForCalls() {
		r.runFor(r.client.lastRetryTime - r.now + time.Nanosecond)
	}
	r.network.observe = nil
	require.Empty(r.t, r.checker.Check().Violations)
	for index := range r.samples {
		sample := &r.samples[index]
		sample.class = r.checker.GetClass(sample.index)
		sample.latency, _ = r.checker.GetLatency(sample.index)
		require.NotEqual(r.t, checker.ClassUnknown, sample.class, "payment %s, sent at %v", sample.ID, sample.sentAt)
	}
	return r.client.computeMetrics()
}

// getOnTimeShare returns on_time_share over the samples that include accepts.
func (r *scriptedRun) getOnTimeShare(include func(sample *paymentSample) bool) float64 {
	var onTimeCount, fundedCount float64
	for index := range r.samples {
		if sample := &r.samples[index]; include(sample) && sample.class != checker.ClassJustifiedRefusal {
			if fundedCount++; sample.isOnTime() {
				onTimeCount++
			}
		}
	}
	require.Positive(r.t, fundedCount)
	return onTimeCount / fundedCount
}
