//go:build conformance && external

package conformance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
	"woodhaven.example/escrowdb/internal/testtools/proxytest"
)

// TestBehindProxies gives the clients only a proxy's address. It pauses and kills each of the proxy's two gateways in turn, so one
// fault of each kind reaches any stream.
func TestBehindProxies(t *testing.T) {
	f := &faultTest{testCluster: startCluster(t), traffic: map[string]*traffic{}}
	for language, d := range startDrivers(t) {
		f.traffic[language] = openTraffic(t, f.testCluster, language, d)
	}
	authority, certificatePath := issueCertificate(t)
	nodes := slices.DeleteFunc(slices.Clone(f.endpoints.Regions["us"].Nodes), func(node client.NodeEndpoint) bool { return !slices.Contains(gateways[:2], node.Name) })
	for _, variant := range proxytest.Variants {
		t.Run(variant, func(t *testing.T) {
			address := fmt.Sprint("127.0.0.1:", porttest.FindFreePort(t))
			proxy := proxytest.StartProxy(t, proxytest.Options{Variant: variant, Address: address, Directory: f.directory, Certificate: certificatePath, Nodes: nodes})
			path := f.saveEndpoints(t, func(endpoints *client.Endpoints) {
				node := client.NodeEndpoint{Name: "proxy", GRPC: address, HTTP: "http://" + address}
				if proxy.IsHTTP2 {
					endpoints.CACertificate, node.HTTP = authority, "https://"+address
				}
				endpoints.Regions = map[string]client.RegionEndpoints{"us": {Nodes: []client.NodeEndpoint{node}}}
			})
			t.Cleanup(func() { f.applyToNodes(t, "resume", gateways...) })
			f.runStep(t, "open", func(t *testing.T, r *traffic) {
				for _, instance := range r.instances {
					instance.closeClient(t)
				}
				r.instances = []remoteClient{r.driver.openClient(t, Command{Endpoints: path})}
				r.instances[0].getBalance(t, r.payee)
			})
			f.runProxyFault(t, "reload", func() { require.NoError(t, proxy.ReloadConfiguration()) })
			for _, node := range nodes {
				f.runProxyFault(t, "pause "+node.Name, func() { f.applyToNodes(t, "pause", node.Name) })
				f.applyToNodes(t, "resume", node.Name)
				f.waitUntilReady(t)
				f.runProxyFault(t, "kill "+node.Name, func() { f.applyToNodes(t, "kill", node.Name) })
				f.applyToNodes(t, "start", node.Name)
				f.waitUntilReady(t)
			}
		})
	}
	f.requireExactlyOnce(t, "proxies")
}

// runProxyFault requires that every payment is confirmed, and that the feed is readable, while the fault of inject lasts.
func (f *faultTest) runProxyFault(t *testing.T, name string, inject func()) {
	// An HTTP/2 proxy may give a paused node several attempts of a unary call.
	const timeout = waitTimeout / 2
	payments := f.runPayments(timeout, func() {
		time.Sleep(300 * time.Millisecond)
		inject()
		time.Sleep(time.Second)
	})
	f.runStep(t, name, func(t *testing.T, r *traffic) {
		var longest time.Duration
		for _, p := range payments[r] {
			require.Nil(t, p.failure, "%v", p)
			longest = max(longest, p.duration)
		}
		t.Log(t.Name(), "had a payment of", longest.Round(time.Millisecond))
		request := &pb.ListChangesRequest{Cursor: client.LatestCursor, Partition: "0/2"}
		require.Equal(t, request.Partition, requireResponse[pb.ListChangesResponse](t, r.instances[0].withTimeout(timeout), "ListChanges", request).Partition)
	})
}
