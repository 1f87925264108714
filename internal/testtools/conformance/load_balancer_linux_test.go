//go:build conformance

package conformance

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// healthCheckDelay is how long a load balancer still gives new connections to a node that has failed.
const healthCheckDelay = time.Second

// startLoadBalancer returns the address of a TCP proxy that gives each new connection to the address in target, as a hash of the source does.
func startLoadBalancer(t *testing.T, target *atomic.Pointer[string]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	copyBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // Either side may reset its connection.
		_ = destination.Close()
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			if outgoing, err := net.Dial("tcp", *target.Load()); err == nil {
				go copyBytes(outgoing, incoming)
				go copyBytes(incoming, outgoing)
			} else {
				_ = incoming.Close()
			}
		}
	}()
	return listener.Addr().String()
}

// TestFailedDiskBehindLoadBalancer gives all connections to one node, which keeps answering probes after its disk has failed.
func TestFailedDiskBehindLoadBalancer(t *testing.T) {
	cluster, drivers := startCluster(t), startDrivers(t)
	failed, healthy := cluster.endpoints.Regions["us"].Nodes[0], cluster.endpoints.Regions["us"].Nodes[1]
	require.False(t, failed.Gateway)
	var target atomic.Pointer[string]
	target.Store(&failed.GRPC)
	path := cluster.saveNodes(t, client.NodeEndpoint{Name: "load-balancer", GRPC: startLoadBalancer(t, &target)})
	writers, readers := map[string]remoteClient{}, map[string]remoteClient{}
	for language, d := range drivers {
		writers[language] = d.openClient(t, Command{Endpoints: path}).withTimeout(waitTimeout / 2)
		readers[language] = d.openClient(t, Command{Endpoints: path}).withTimeout(waitTimeout / 2)
		writers[language].requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{Id: "us." + language, Currency: "USD"})
		readers[language].getBalance(t, "us."+language)
	}

	processID, err := cluster.GetProcessID(failed.Name)
	require.NoError(t, err)
	var limit unix.Rlimit
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, nil, &limit))
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil))
	waitUntil(t, "the disk of "+failed.Name+" has failed", func() bool {
		_, err := cluster.references["us"].Deposit(t.Context(), "us."+languages[0], 1)
		return err == nil && cluster.references["us"].GetStatus(t.Context())[0].Err != nil
	})
	defer time.AfterFunc(healthCheckDelay, func() { target.Store(&healthy.GRPC) }).Stop()
	runForEachLanguage(t, "failed disk", func(t *testing.T, language string) {
		writers[language].requireConfirmation(t, "Deposit", &pb.DepositRequest{AccountId: "us." + language, Amount: 1})
		// This client sends nothing over its stream.
		require.NotEmpty(t, requireItems[pb.Entry](t, readers[language], "ListEntries", &pb.ListEntriesRequest{AccountId: "us." + language}))
	})
}
