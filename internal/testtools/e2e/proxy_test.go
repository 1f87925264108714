//go:build external

package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
	"woodhaven.example/escrowdb/internal/testtools/proxytest"
)

// loadBalancerHost is in no certificate without --load-balancer.
const loadBalancerHost = "127.0.0.2"

// proxyLoad makes concurrent deposits, and reads the feed on the same connection, through one client that knows only a proxy.
type proxyLoad struct {
	confirmedCount, readCount atomic.Int64
	calls                     sync.WaitGroup

	mutex          sync.Mutex
	errs           []error
	longestDeposit time.Duration
}

func (l *proxyLoad) runCalls(ctx, stop context.Context, ledger *client.Client, accountID string) {
	for ; stop.Err() == nil; time.Sleep(10 * time.Millisecond) {
		l.calls.Go(func() {
			startTime := time.Now()
			_, err := ledger.Deposit(ctx, accountID, 1)
			l.confirmedCount.Add(1)
			l.recordCall(err, time.Since(startTime))
		})
		l.calls.Go(func() {
			_, err := ledger.ListChanges(ctx, &pb.ListChangesRequest{Cursor: "latest"})
			l.readCount.Add(1)
			l.recordCall(err, 0)
		})
	}
}

func (l *proxyLoad) recordCall(err error, depositDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.longestDeposit = max(l.longestDeposit, depositDuration); err != nil && len(l.errs) < 3 {
		l.errs = append(l.errs, err)
	}
}

// waitForCalls returns the duration of the slowest deposit since its last call.
func (l *proxyLoad) waitForCalls(t *testing.T) (longest time.Duration) {
	const callCount = 100
	expectedDeposits, expectedReads := l.confirmedCount.Load()+callCount, l.readCount.Load()+callCount
	waitUntil(t, "calls end", func() bool { return l.confirmedCount.Load() >= expectedDeposits && l.readCount.Load() >= expectedReads })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	require.NoError(t, errors.Join(l.errs...))
	longest, l.longestDeposit = l.longestDeposit, 0
	return longest.Round(time.Millisecond)
}

// findStreamNode returns the node that is receiving the deposits.
func (d *deployment) findStreamNode() (name string) {
	readDepositMetrics := func(node client.NodeEndpoint) (lines string) {
		_, body := d.sendGet(node.HTTP+"/metrics", d.endpoints.Token)
		for line := range strings.Lines(body) {
			if strings.HasPrefix(line, "escrowdb_request_duration_seconds_count") && strings.Contains(line, `"deposit"`) {
				lines += line
			}
		}
		return lines
	}
	waitUntil(d.t, "a node counts deposits", func() bool {
		for _, node := range d.endpoints.Regions["us"].Nodes {
			before := readDepositMetrics(node)
			if time.Sleep(pollInterval); readDepositMetrics(node) != before {
				name = node.Name
			}
		}
		return name != ""
	})
	return name
}

func TestClientLeavesADeadNodeBehindAProxy(t *testing.T) {
	d := startDeployment(t, "--load-balancer", loadBalancerHost)
	for _, variant := range proxytest.Variants {
		t.Run(variant, func(t *testing.T) {
			runFaultsBehindProxy(t, d, proxytest.StartProxy(t, proxytest.Options{
				Variant: variant, Address: fmt.Sprintf("%s:%d", loadBalancerHost, porttest.FindFreePort(t)), Directory: d.directory,
				Certificate: d.getPath("cluster/credentials/nodes/us-1.pem"), Authority: d.getPath("cluster/credentials/ca.pem"), Nodes: d.endpoints.Regions["us"].Nodes,
			}))
		})
	}
}

func runFaultsBehindProxy(t *testing.T, d *deployment, p *proxytest.Proxy) {
	endpoints, accountID := *d.endpoints, newID("us")
	endpoints.Regions = map[string]client.RegionEndpoints{"us": {Nodes: []client.NodeEndpoint{{Name: "proxy", HTTP: "https://" + p.Address, GRPC: p.Address}}}}
	d.requireCLI("account create " + accountID + " --currency USD")
	// An HTTP/2 proxy may give the paused node several attempts of a read.
	ledger, err := client.New(&endpoints, client.Options{Timeout: 30 * time.Second})
	require.NoError(t, err)
	defer ledger.Close()
	load := new(proxyLoad)
	stop, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load.calls.Go(func() { load.runCalls(t.Context(), stop, ledger, accountID) })
	load.waitForCalls(t)

	pauseStreamNode := func(description string) {
		process := d.processes[d.findStreamNode()].Process
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		defer d.waitUntilReady()
		defer func() { require.NoError(t, process.Signal(syscall.SIGCONT)) }()
		t.Logf("%s: the slowest deposit took %v", description, load.waitForCalls(t))
	}
	pauseStreamNode("pause")
	require.NoError(t, p.ReloadConfiguration())
	t.Logf("reload: the slowest deposit took %v", load.waitForCalls(t))
	// The stream is now on a connection to the old process, and an HTTP/2 proxy has moved the reads to a new one.
	pauseStreamNode("pause after the reload")
	node := d.findStreamNode()
	_, _ = d.processes[node].Process.Kill(), d.processes[node].Wait()
	t.Logf("kill: the slowest deposit took %v", load.waitForCalls(t))
	d.startNode(node)
	d.waitUntilReady()

	stopLoad()
	load.calls.Wait()
	require.NoError(t, errors.Join(load.errs...))
	account, err := ledger.GetAccount(t.Context(), accountID)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(load.confirmedCount.Load()), account.GetBalance())
}
