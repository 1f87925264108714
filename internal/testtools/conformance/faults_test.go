//go:build conformance

package conformance

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
)

const (
	// A client that does not probe a silent node waits for the attempt timeout and a second more, which is as long as a pause here.
	nodeFaultDuration = 3 * time.Second
	maxCallDuration   = 2500 * time.Millisecond
	// outageTimeout is the timeout of the payments while us is down. It is shorter than the outage, so that some outcomes are unknown.
	outageTimeout = 3 * time.Second
)

// faultTest runs the payments of all languages through the same faults.
type faultTest struct {
	*testCluster
	traffic map[string]*traffic
}

func TestFaults(t *testing.T) {
	f := &faultTest{testCluster: startCluster(t), traffic: map[string]*traffic{}}
	for language, d := range startDrivers(t) {
		f.traffic[language] = openTraffic(t, f.testCluster, language, d)
	}
	for _, test := range []func(*testing.T){f.testNodeFaults, f.testPartition, f.testPausedRegion, f.testRestore} {
		f.waitUntilReady(t)
		_, err := f.references.WaitForConvergence(t.Context())
		require.NoError(t, err)
		test(t)
	}
	f.runStep(t, "record", func(t *testing.T, r *traffic) {
		for _, instance := range r.instances {
			instance.closeClient(t)
		}
		r.requireCompleteRecord(t)
	})
	require.NoError(t, f.CheckProcesses())
}

func keepOnlyGateways(endpoints *client.Endpoints) {
	nodes := slices.DeleteFunc(endpoints.Regions["us"].Nodes, func(node client.NodeEndpoint) bool { return !node.Gateway })
	endpoints.Regions["us"] = client.RegionEndpoints{Nodes: nodes}
}

func (f *faultTest) runStep(t *testing.T, name string, test func(*testing.T, *traffic)) {
	runForEachLanguage(t, name, func(t *testing.T, language string) { test(t, f.traffic[language]) })
}

// runPayments returns the payments that have started during inject.
func (f *faultTest) runPayments(timeout time.Duration, inject func()) (payments map[*traffic][]*payment) {
	payments = map[*traffic][]*payment{}
	stops := map[*traffic]func() []*payment{}
	for _, r := range f.traffic {
		stops[r] = r.startPayments(timeout)
	}
	defer func() {
		for r, stop := range stops {
			payments[r] = stop()
		}
	}()
	inject()
	return payments
}

func (f *faultTest) waitForRegion(t *testing.T, region string) {
	f.runStep(t, "current region "+region, func(t *testing.T, r *traffic) {
		for _, instance := range r.instances {
			instance.waitForRegion(t, region)
		}
	})
}

// requireExactlyOnce first waits for the return to us, and resolves the unknown outcomes.
func (f *faultTest) requireExactlyOnce(t *testing.T, step string) {
	f.waitForRegion(t, "us")
	f.runStep(t, step+" repeats", func(t *testing.T, r *traffic) { r.resolveUnknownOutcomes(t) })
	_, err := f.references.WaitForConvergence(t.Context())
	require.NoError(t, err)
	f.runStep(t, step+" exactly once", func(t *testing.T, r *traffic) { r.requireExactlyOnce(t, f.testCluster) })
}

func (f *faultTest) testNodeFaults(t *testing.T) {
	f.runPayments(client.DefaultTimeout, func() { time.Sleep(time.Second) }) // Every instance connects first.
	for _, fault := range []struct {
		action, undo string
		// nodes is nil for the leader of a shard.
		nodes []string
	}{
		{"pause", "resume", gateways[:1]}, {"pause", "resume", gateways[1:]}, {"kill", "start", gateways},
		{"pause", "resume", nil}, {"kill", "start", nil},
	} {
		if fault.nodes == nil {
			leaders := f.references["us"].GetStatus(t.Context())[0].Status.GetShardLeaders()
			fault.nodes = leaders[ids.GetShard(f.traffic[languages[0]].payee, len(leaders)):][:1]
		}
		payments := f.runPayments(client.DefaultTimeout, func() {
			time.Sleep(300 * time.Millisecond)
			f.applyToNodes(t, fault.action, fault.nodes...)
			time.Sleep(nodeFaultDuration)
			f.applyToNodes(t, fault.undo, fault.nodes...)
			f.waitUntilReady(t)
		})
		f.runStep(t, fault.action+" "+strings.Join(fault.nodes, ","), func(t *testing.T, r *traffic) {
			for _, p := range payments[r] {
				require.Nil(t, p.failure, "%v", p)
			}
			slowest := slices.MaxFunc(payments[r], func(a, b *payment) int { return int(a.duration - b.duration) })
			// A replica's fault also costs an election, which is not the client's time.
			if t.Log(t.Name(), "had a payment of", slowest.duration); slices.Contains(gateways, fault.nodes[0]) {
				require.Less(t, slowest.duration, maxCallDuration, "%v", slowest)
			}
		})
	}
	f.requireExactlyOnce(t, "node faults")
}

// testPartition cuts us off from eu. It stays available, so no client may leave it.
func (f *faultTest) testPartition(t *testing.T) {
	require.NoError(t, f.ApplyFault("isolate", "us"))
	newDurableDeposit := func(r *traffic) *pb.DepositRequest {
		return &pb.DepositRequest{AccountId: r.payer + "-durable", Id: "us.durable", Amount: 1, Durability: pb.Durability_two_regions}
	}
	payments := f.runPayments(client.DefaultTimeout, func() {
		f.runStep(t, "partition", func(t *testing.T, r *traffic) {
			instance, deposit := r.instances[1], newDurableDeposit(r)
			written := instance.requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{Id: deposit.AccountId, Currency: "USD"})
			require.Equal(t, deposit.Id, instance.withTimeout(3*time.Second).requireError(t, "unknown_outcome", "Deposit", deposit).ID)

			remote := r.driver.openClient(t, Command{Endpoints: f.getApplicationEndpointsPath(), Region: "eu"})
			read := &pb.GetAccountRequest{Id: r.payer}
			remote.withToken(written.ConsistencyToken).withTimeout(500*time.Millisecond).requireError(t, "unavailable", "GetAccount", read)
			remote.getBalance(t, r.payer)
			remote.getState(t, written.ConsistencyToken)
			startTime := time.Now()
			remote.withCancellation(200*time.Millisecond).requireError(t, "unavailable", "GetAccount", read)
			remote.withCancellation(200*time.Millisecond).requireError(t, "unavailable", "ListEntries", &pb.ListEntriesRequest{AccountId: r.payer})
			require.Equal(t, deposit.Id, remote.withCancellation(200*time.Millisecond).requireError(t, "unknown_outcome", "Deposit", deposit).ID)
			require.Less(t, time.Since(startTime), client.DefaultTimeout/2, "the time of three canceled calls")
			remote.withToken("").getBalance(t, r.payer)
			remote.closeClient(t)
		})
	})
	require.NoError(t, f.ApplyFault("heal"))
	f.runStep(t, "heal", func(t *testing.T, r *traffic) {
		for _, p := range payments[r] {
			require.True(t, p.failure == nil && strings.HasPrefix(p.id, "us."), "%v", p)
		}
		require.True(t, slices.ContainsFunc(readRecord(t, r.recordPaths[1]), func(line *pb.AnsweredWrite) bool {
			return line.Request.GetDeposit().GetId() == "us.durable" && line.Answer.GetStatus() == pb.Status_confirmed
		}), "the record must have the local outcome after not_replicated")
		require.Len(t, r.instances[1].requireConfirmation(t, "Deposit", newDurableDeposit(r)).ReplicatedRegions, 2)
	})
	f.requireExactlyOnce(t, "partition")
}

// testPausedRegion leaves requests in the sockets of us, which executes them when it resumes. One that a client has also sent under
// the prefix of eu is then a second payment.
func (f *faultTest) testPausedRegion(t *testing.T) {
	var failoverTime time.Time
	payments := f.runPayments(outageTimeout, func() {
		time.Sleep(300 * time.Millisecond)
		f.applyToNodes(t, "pause", slices.Concat(replicas, gateways)...)
		f.waitForRegion(t, "eu")
		failoverTime = time.Now()
		f.runStep(t, "reads in eu", func(t *testing.T, r *traffic) {
			reader := r.instances[1].withToken("")
			require.NotEmpty(t, reader.getBalance(t, r.payee))
			require.NotEmpty(t, requireItems[pb.Entry](t, reader, "ListEntries", &pb.ListEntriesRequest{AccountId: r.payee}))
			reader.withTimeout(time.Second).requireError(t, "unavailable", "ListChanges", new(pb.ListChangesRequest))
		})
	})
	f.applyToNodes(t, "resume", slices.Concat(replicas, gateways)...)
	f.runStep(t, "paused region", func(t *testing.T, r *traffic) { requireFailover(t, payments[r], failoverTime) })
	f.requireExactlyOnce(t, "paused region")
}

// requireFailover requires that eu has confirmed the payments after failoverTime, and that an earlier one has an unknown outcome.
func requireFailover(t *testing.T, payments []*payment, failoverTime time.Time) {
	unknownCount, laterCount := 0, 0
	for _, p := range payments {
		if p.startTime.After(failoverTime) {
			require.True(t, p.failure == nil && strings.HasPrefix(p.id, "eu."), "%v", p)
			laterCount++
		} else if p.failure != nil {
			require.Equal(t, "unknown_outcome", p.failure.Kind, "%v", p)
			unknownCount++
		}
	}
	t.Logf("%d of %d payments have an unknown outcome", unknownCount, len(payments))
	require.NotZero(t, unknownCount)
	require.NotZero(t, laterCount)
}

// testRestore destroys us with payments that only the records have. Its gateways keep running.
func (f *faultTest) testRestore(t *testing.T) {
	// A partition would only delay the payments, since the dev cluster's links deliver them at the heal.
	otherReplicas := []string{"eu-1", "eu-2", "eu-3", "eu-witness"}
	f.applyToNodes(t, "kill", otherReplicas...)
	lost := f.runPayments(client.DefaultTimeout, func() { time.Sleep(time.Second) })
	f.runStep(t, "lost answers", func(t *testing.T, r *traffic) {
		r.feedCursor = requireResponse[pb.ListChangesResponse](t, r.instances[1], "ListChanges", &pb.ListChangesRequest{Partition: "1/2", PageSize: 1}).NextCursor
		for _, instance := range r.instances[1:4] {
			instance.requireConfirmation(t, "Deposit", &pb.DepositRequest{AccountId: r.payer + "-durable", Amount: 1})
		}
		r.instances[1].requireError(t, "invalid", "Deposit", &pb.DepositRequest{AccountId: r.payee, Id: "us.invalid", Amount: -1})
		r.instances[1].requireError(t, "conflict", "CreateAccount", &pb.CreateAccountRequest{Id: r.payee, Currency: "EUR"})
		r.instances[1].requireError(t, "refused", "Transfer", &pb.TransferRequest{AccountId: r.payer, Id: "us.refused", To: r.payee, Amount: 2 * trafficBalance})
	})
	f.runPayments(outageTimeout, func() {
		time.Sleep(300 * time.Millisecond)
		f.applyToNodes(t, "kill", replicas...)
		for _, name := range replicas {
			require.NoError(t, os.RemoveAll(filepath.Join(f.directory, name)))
		}
		f.applyToNodes(t, "start", otherReplicas...)
		f.waitForRegion(t, "eu")
	})

	closed := f.runPayments(client.DefaultTimeout, func() {
		output, err := f.runCommand(t, "restore", "us", "--accept-data-loss")
		require.NoError(t, err, output)
		f.waitUntilReady(t)
		time.Sleep(3 * client.DefaultFailoverTimeout) // A client that takes a closed region for available would return to it.
	})
	var recordPaths []string
	for _, r := range f.traffic {
		recordPaths = append(recordPaths, r.recordPaths...)
	}
	f.runStep(t, "closed region", func(t *testing.T, r *traffic) {
		for _, p := range closed[r] {
			require.True(t, p.failure == nil && strings.HasPrefix(p.id, "eu."), "%v", p)
		}
		require.Nil(t, lost[r][0].failure)
		require.NotContains(t, r.listExecutedIDs(t, f.testCluster, "eu"), lost[r][0].request.(interface{ GetReference() string }).GetReference())
		r.instances[1].requireError(t, "restored", "GetAccount", &pb.GetAccountRequest{Id: r.payee})
		r.instances[1].getBalance(t, r.payee)
		r.instances[2].requireError(t, "restored", "ListEntries", &pb.ListEntriesRequest{AccountId: r.payee})
		r.instances[2].getBalance(t, r.payee)

		late := r.driver.openClient(t, Command{Endpoints: f.getApplicationEndpointsPath(), Region: "us", FailoverRegions: []string{"eu"}})
		require.Regexp(t, `^eu\.`, late.requireConfirmation(t, "Deposit", &pb.DepositRequest{AccountId: r.payer + "-durable", Amount: 1}).Id,
			"the first write of a client that starts while its home region is closed")
		late.closeClient(t)
	})
	// The replay exits with 1 for the unanswered writes. The region opens only if it has listed nothing else.
	output, _ := f.runCommand(t, append([]string{"replay"}, recordPaths...)...)
	require.Contains(t, output, "applied")
	require.NotContains(t, output, "us.invalid", "the line of an error must cancel that of its request")
	openOutput, err := f.runCommand(t, "open", "us")
	require.NoError(t, err, "%s\n%s", output, openOutput)
	f.requireExactlyOnce(t, "restore")
	f.runStep(t, "rewind", func(t *testing.T, r *traffic) {
		requireRewind(t, r.instances[1].withToken(""), "restored", r.feedCursor, "1/2")
		requireRewind(t, r.instances[3], "restored", r.feedCursor, "1/2") // Its token has a lost write, and no read has replaced it.
	})
	f.runStep(t, "replayed refusal", func(t *testing.T, r *traffic) {
		refusal := requireResponse[pb.Payment](t, r.instances[1], "GetPayment", &pb.GetPaymentRequest{AccountId: r.payer, PaymentId: "us.refused"})
		require.Equal(t, pb.Status_refused, refusal.Status)
	})
}
