//go:build conformance

package conformance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
)

const (
	routedClientCount, routedAccountCount = 4, 16
	// idleDuration exceeds GatewayRoutes.refresh_ms, and the time for which a client counts as active after a call.
	idleDuration = 3 * time.Second
	// maxUnaffectedDuration is less than the time in which a failed gateway leaves the routes.
	maxUnaffectedDuration = time.Second
)

// routedClient is a client that reaches each gateway through a relay of its own, which records its messages.
type routedClient struct {
	remoteClient
	accounts []string
	relays   map[string]*relay

	mutex sync.Mutex
	// routes is the last answer to GetGatewayRoutes, and refreshCount the number of answers.
	routes       []string
	refreshCount int
	// attempts maps an account to the gateways of its operations since the start of the last round.
	attempts map[string][]string
}

func openRoutedClient(t *testing.T, c *testCluster, d *driver, accounts []string) *routedClient {
	r := &routedClient{accounts: accounts, relays: map[string]*relay{}, attempts: map[string][]string{}}
	var nodes []client.NodeEndpoint
	for _, node := range c.endpoints.Regions["us"].Nodes {
		if node.Gateway {
			r.relays[node.Name] = startRelay(t, node, func(message proto.Message) { r.recordMessage(node.Name, message) })
			nodes = append(nodes, r.relays[node.Name].endpoint)
		}
	}
	r.remoteClient = d.openClient(t, Command{Endpoints: c.saveNodes(t, nodes...), GatewaysOnly: true})
	return r
}

func (r *routedClient) recordMessage(gateway string, message proto.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch typed := message.(type) {
	case *pb.GatewayRoutes:
		r.routes = typed.Gateways
		r.refreshCount++
	case *pb.OperationBatch:
		for _, operation := range typed.Operations {
			account := cmp.Or(operation.GetDeposit().GetAccountId(), operation.GetTransfer().GetAccountId(), operation.GetGetAccount().GetId())
			if legs := operation.GetCreateTransaction().GetLegs(); len(legs) > 0 {
				account = legs[0].From
			}
			r.attempts[account] = append(r.attempts[account], gateway)
		}
	}
}

func (r *routedClient) getRoutes() (routes []string, refreshCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.routes, r.refreshCount
}

func (r *routedClient) getAttempts(account string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.attempts[account]
}

// runRound makes one call for each account at once, and returns their durations. Every call must succeed.
func (r *routedClient) runRound(t *testing.T) []time.Duration {
	r.mutex.Lock()
	clear(r.attempts)
	r.mutex.Unlock()
	var calls sync.WaitGroup
	durations, failures := make([]time.Duration, len(r.accounts)), make([]*Error, len(r.accounts))
	for index, account := range r.accounts {
		payee := r.accounts[(index+1)%len(r.accounts)]
		methods, requests := []string{"Deposit", "Transfer", "CreateTransaction", "GetAccount"}, []proto.Message{
			&pb.DepositRequest{AccountId: account, Amount: 1}, &pb.TransferRequest{AccountId: account, To: payee, Amount: 1},
			&pb.CreateTransactionRequest{Legs: []*pb.Leg{{From: account, To: payee, Amount: 1}}}, &pb.GetAccountRequest{Id: account},
		}
		calls.Go(func() {
			startTime := time.Now()
			failures[index] = r.sendRequest("call", methods[index%len(methods)], requests[index%len(methods)]).Error
			durations[index] = time.Since(startTime)
		})
	}
	calls.Wait()
	require.Equal(t, make([]*Error, len(failures)), failures)
	return durations
}

// followsRoutes runs a round, and reports whether the routes have at least minGatewayCount gateways, and each call went only to that of its account.
func (r *routedClient) followsRoutes(t *testing.T, minGatewayCount int) bool {
	r.runRound(t)
	routes, _ := r.getRoutes()
	return len(slices.Compact(slices.Sorted(slices.Values(routes)))) >= minGatewayCount && !slices.ContainsFunc(r.accounts, func(account string) bool {
		return !slices.Equal(r.getAttempts(account), []string{routes[ids.GetShard(account, len(routes))]})
	})
}

func (r *routedClient) isRoutedTo(gateway string) bool {
	routes, _ := r.getRoutes()
	return slices.Contains(routes, gateway)
}

// routesTest has the clients of each language.
type routesTest struct {
	*testCluster
	clients map[string][]*routedClient
}

func TestGatewayRoutes(t *testing.T) {
	g := &routesTest{testCluster: startCluster(t), clients: map[string][]*routedClient{}}
	for language, d := range startDrivers(t) {
		var accounts []string
		for index := range routedAccountCount {
			// XXH64 has separate code for the stripes of 32 bytes, and for the last 8, 4 and single bytes.
			accounts = append(accounts, fmt.Sprint("us.", language, strings.Repeat("x", 2*index), index))
		}
		for range routedClientCount {
			g.clients[language] = append(g.clients[language], openRoutedClient(t, g.testCluster, d, accounts))
		}
		for _, account := range accounts {
			g.clients[language][0].requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{Id: account, Currency: "USD", OpeningBalance: trafficBalance})
		}
	}
	g.runStep(t, "routes", func(t *testing.T, clients []*routedClient) {
		for _, r := range clients {
			waitUntil(t, "the calls follow routes with two gateways", func() bool { return r.followsRoutes(t, 2) })
		}
	})
	g.runStep(t, "idle", func(t *testing.T, clients []*routedClient) {
		time.Sleep(idleDuration)
		_, expectedCount := clients[0].getRoutes()
		time.Sleep(idleDuration)
		_, refreshCount := clients[0].getRoutes()
		require.Equal(t, expectedCount, refreshCount, "the calls of GetGatewayRoutes")
	})
	// The first and the last gateway each have a whole shard, so they are in the routes of every client.
	g.testKilledGateway(t, gateways[2])
	g.testSlowGateway(t, gateways[0])
	g.runStep(t, "close", func(t *testing.T, clients []*routedClient) {
		for _, r := range clients {
			r.closeClient(t)
		}
	})
}

func (g *routesTest) runStep(t *testing.T, name string, test func(*testing.T, []*routedClient)) {
	runForEachLanguage(t, name, func(t *testing.T, language string) { test(t, g.clients[language]) })
}

// testKilledGateway first pauses the gateway, so that calls are in it when it is killed.
func (g *routesTest) testKilledGateway(t *testing.T, killed string) {
	g.runStep(t, "before the kill", func(t *testing.T, clients []*routedClient) {
		waitUntil(t, "the routes have "+killed, func() bool { return clients[0].followsRoutes(t, 2) && clients[0].isRoutedTo(killed) })
	})
	g.applyToNodes(t, "pause", killed)
	var kill sync.WaitGroup
	defer kill.Wait()
	kill.Go(func() {
		time.Sleep(2 * pollInterval)
		if err := g.ApplyFault("kill", killed); err != nil {
			t.Error(err)
		}
		for _, clients := range g.clients {
			for _, r := range clients {
				r.relays[killed].Stop()
			}
		}
	})
	g.runStep(t, "kill", func(t *testing.T, clients []*routedClient) {
		r, affected, unaffected := clients[0], []time.Duration{}, []time.Duration{}
		waitUntil(t, "the routes lack "+killed, func() bool {
			for index, duration := range r.runRound(t) {
				if slices.Contains(r.getAttempts(r.accounts[index]), killed) {
					affected = append(affected, duration)
				} else {
					unaffected = append(unaffected, duration)
				}
			}
			return !r.isRoutedTo(killed)
		})
		require.NotEmpty(t, affected, "the calls in %s", killed)
		t.Logf("%d calls in %s took up to %v, and %d others up to %v", len(affected), killed, slices.Max(affected), len(unaffected), slices.Max(unaffected))
		require.Less(t, slices.Max(affected), maxCallDuration)
		require.Less(t, slices.Max(unaffected), maxUnaffectedDuration)
		waitUntil(t, "the calls follow the new routes", func() bool { return r.followsRoutes(t, 1) })
	})
}

// testSlowGateway lets one client of a language stay, since a gateway's weight never reaches 0.
func (g *routesTest) testSlowGateway(t *testing.T, slow string) {
	countClients := func(clients []*routedClient, condition func(*routedClient) bool) int {
		return len(slices.DeleteFunc(slices.Clone(clients), func(r *routedClient) bool { return !condition(r) }))
	}
	g.runStep(t, "before the slowdown", func(t *testing.T, clients []*routedClient) {
		waitUntil(t, "all clients use "+slow, func() bool {
			return countClients(clients, func(r *routedClient) bool { return r.followsRoutes(t, 1) && r.isRoutedTo(slow) }) == len(clients)
		})
	})
	require.NoError(t, g.ApplyFault("slow", slow, "40"))
	g.runStep(t, "slow", func(t *testing.T, clients []*routedClient) {
		waitUntil(t, "the clients have left "+slow, func() bool {
			return countClients(clients, func(r *routedClient) bool { return r.followsRoutes(t, 1) && !r.isRoutedTo(slow) }) >= len(clients)-1
		})
	})
	g.applyToNodes(t, "resume", slow)
}
