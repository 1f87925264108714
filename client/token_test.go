package client_test

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

const testTimestamp = 1_700_000_000_000_000_000

// tokenFixture is a real API server of the region us. Its backend confirms every write, and checks the tokens of reads as a router does.
type tokenFixture struct {
	t         *testing.T
	cluster   *config.Cluster
	endpoints *client.Endpoints
	clock     atomic.Uint64
	// lastReadToken is the token that the backend was last sent with a read.
	lastReadToken atomic.Pointer[token.Token]
}

func startTokenFixture(t *testing.T, cluster *config.Cluster, clock uint64) *tokenFixture {
	f := &tokenFixture{t: t, cluster: cluster.Clone()}
	f.clock.Store(clock)
	secret := f.cluster.AddToken("writer", config.ScopeWrite)
	httpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	apiServer, err := server.Start(server.Options{Cluster: f.cluster, Backend: f}, httpListener, grpcListener)
	require.NoError(t, err)
	t.Cleanup(func() { apiServer.Stop(t.Context()) })
	nodes := []client.NodeEndpoint{{Name: "us-1", GRPC: grpcListener.Addr().String()}}
	f.endpoints = &client.Endpoints{Token: secret, Regions: map[string]client.RegionEndpoints{"us": {Nodes: nodes}}}
	return f
}

func (f *tokenFixture) Submit(requests []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	for index, request := range requests {
		response := &wire.Response{Timestamp: f.clock.Add(1), Accounts: []*wire.AccountState{{}}, Audit: new(pb.Audit)}
		response.Position = &wire.Position{LatestTimestamp: response.Timestamp, ArrivalCount: 1}
		if request.Operation == wire.Operation_GET_PAYMENT {
			response.Payment = &pb.Payment{Status: pb.Status_confirmed}
		}
		if sent, _ := token.Parse(request.ConsistencyToken); !request.IsWrite() {
			f.lastReadToken.Store(&sent)
			_, err := f.cluster.ResolveToken(nil, sent, f.clock.Load())
			if lost, isLost := errors.AsType[*config.LostTokenError](err); isLost {
				response.Code, response.Details = wire.Code_RESTORED, &pb.ErrorDetails{RejectedToken: lost.Rejected, ReplacementToken: lost.Replacement}
			}
		}
		done(index, response)
	}
}

// openClient returns a client into which texts are merged.
func (f *tokenFixture) openClient(texts ...string) *client.Client {
	ledger, err := client.New(f.endpoints, client.Options{Timeout: testTimeout, AttemptTimeout: testTimeout, SilenceTimeout: testTimeout})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, ledger.Close()) })
	for _, text := range texts {
		require.NoError(f.t, ledger.MergeConsistencyToken(text))
	}
	return ledger
}

func (f *tokenFixture) sendDeposit(ledger *client.Client, options ...client.CallOption) string {
	response, err := ledger.Deposit(f.t.Context(), "us.a", 1, options...)
	require.NoError(f.t, err)
	return response.GetConsistencyToken()
}

// requireSentTimestamp requires that the last read has waited for the write on us.a with timestamp.
func (f *tokenFixture) requireSentTimestamp(timestamp uint64) {
	positions, err := f.cluster.ResolveToken(nil, *f.lastReadToken.Load(), f.clock.Load())
	require.NoError(f.t, err)
	shard := uint16(ids.GetShard("us.a", f.cluster.ShardCount))
	written := token.Position{Origin: f.cluster.GetTokenOrigin(0), ShardCount: uint16(f.cluster.ShardCount), Shard: shard, PayeeShard: shard, Timestamp: timestamp}
	require.True(f.t, token.Token{Positions: positions}.Covers(written), positions)
}

func newClusterAtVersion(number version.Number, regionCount int) *config.Cluster {
	names := []string{"us"}
	for index := range regionCount - 1 {
		names = append(names, fmt.Sprintf("r%c", 'a'+index))
	}
	cluster := configtest.NewCluster(4, 3, 3, names...)
	cluster.ClusterVersion = number
	return cluster
}

// restoreCluster returns cluster after a restore of us, or of all regions, that has lost the hour from testTimestamp + 1 ms.
func restoreCluster(cluster *config.Cluster, restoresAll bool) *config.Cluster {
	next, restoreTime := cluster.NewSuccessor(), time.Unix(0, testTimestamp).Add(time.Hour)
	period, regions := config.LostPeriod{After: testTimestamp + 1e6, Until: uint64(restoreTime.UnixNano())}, next.Regions[:1]
	if restoresAll {
		period.HistoryID, regions = next.StartHistory(restoreTime), next.Regions
	}
	for region := range regions {
		next.AddLostPeriod(region, period, restoreTime)
		if periods := next.Regions[region].Restore.LostPeriods; cluster.ClusterVersion < version.V4 {
			periods[len(periods)-1].TokenShift = 0 // The releases of that version stored none.
		}
	}
	return next
}

var testReads = map[string]func(t *testing.T, ledger *client.Client, options ...client.CallOption) error{
	"stream": func(t *testing.T, ledger *client.Client, options ...client.CallOption) error {
		_, err := ledger.GetAccount(t.Context(), "us.a", options...)
		return err
	},
	"session": func(t *testing.T, ledger *client.Client, options ...client.CallOption) error {
		_, err := ledger.GetAccount(t.Context(), "us.a", append(options, client.WithSessionConsistency())...)
		return err
	},
	"unary": func(t *testing.T, ledger *client.Client, options ...client.CallOption) error {
		_, err := ledger.GetAudit(t.Context(), options...)
		return err
	},
}

func TestNoMergeHidesALostWrite(t *testing.T) {
	for _, test := range []struct {
		before, after version.Number
		regionCount   int
		restoresAll   bool
	}{
		{version.V5, version.V5, 2, false}, {version.V5, version.V5, 2, true}, {version.V5, version.V5, 15, false}, {version.V5, version.V5, 16, true},
		{version.V5, version.V6, 2, false}, {version.V6, version.V6, 2, false}, {version.V6, version.V6, 16, true}, {version.Negotiated, version.V6, 16, false},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			cluster := newClusterAtVersion(test.before, test.regionCount)
			before := startTokenFixture(t, cluster, testTimestamp)
			keptToken := before.sendDeposit(before.openClient())
			before.clock.Add(1e9)
			lostToken := before.sendDeposit(before.openClient())
			cluster = restoreCluster(cluster, test.restoresAll)
			cluster.ClusterVersion = test.after
			f := startTokenFixture(t, cluster, testTimestamp+uint64(2*time.Hour))
			for name, read := range testReads {
				require.NoError(t, read(t, f.openClient(keptToken, f.sendDeposit(f.openClient()))), name)
				// Each function returns a client that has the lost token, and has seen the fixture's last write.
				for index, prepareClient := range []func() *client.Client{
					func() *client.Client { return f.openClient(lostToken, f.sendDeposit(f.openClient())) },
					func() *client.Client { return f.openClient(f.sendDeposit(f.openClient()), lostToken, keptToken) },
					func() *client.Client {
						return f.openClient(f.sendDeposit(f.openClient(), client.WithConsistencyToken(lostToken)))
					},
					func() *client.Client { ledger := f.openClient(lostToken); f.sendDeposit(ledger); return ledger },
					func() *client.Client {
						ledger := f.openClient(lostToken)
						_, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(""))
						require.NoError(t, err)
						return f.openClient(ledger.GetConsistencyToken())
					},
				} {
					ledger, writeTimestamp := prepareClient(), f.clock.Load()
					require.ErrorIs(t, read(t, ledger), client.ErrRestored, "%s, case %d", name, index)
					require.NoError(t, read(t, ledger), "%s, case %d", name, index)
					f.requireSentTimestamp(writeTimestamp)
				}

				ledger := f.openClient()
				err := read(t, ledger, client.WithConsistencyToken(lostToken))
				require.ErrorIs(t, err, client.ErrRestored)
				require.Empty(t, ledger.GetConsistencyToken(), "the replacement of a call's token stays out of the client's")
				require.NoError(t, read(t, ledger, client.WithConsistencyToken(client.GetErrorDetails(err).GetReplacementToken())))
			}
		})
	}
}

func TestForeignTokenFailsNoWriteAndOneRead(t *testing.T) {
	f := startTokenFixture(t, newClusterAtVersion(version.V6, 2), testTimestamp)
	for _, number := range []version.Number{version.V5, version.V6} {
		for _, restoresAll := range []bool{false, true} {
			cluster := restoreCluster(newClusterAtVersion(number, 2), restoresAll)
			cluster.ID = "other"
			other := startTokenFixture(t, cluster, uint64(time.Now().UnixNano()))
			foreignToken := other.sendDeposit(other.openClient())
			for name, read := range testReads {
				ledger := f.openClient(foreignToken)
				f.sendDeposit(ledger)
				writeTimestamp, err := f.clock.Load(), read(t, ledger)
				require.ErrorIs(t, err, client.ErrInvalid, name)
				require.Equal(t, pb.ErrorCause_token_foreign, client.GetErrorDetails(err).GetCause())
				require.NoError(t, read(t, ledger), name)
				f.requireSentTimestamp(writeTimestamp)
				if own := ledger.GetConsistencyToken(); number == version.V6 {
					require.ErrorIs(t, ledger.MergeConsistencyToken(foreignToken), client.ErrInvalid)
					require.Equal(t, own, ledger.GetConsistencyToken())
				}
			}
		}
	}
}

func TestCallTokenEntersTheResultButNotTheClientToken(t *testing.T) {
	f := startTokenFixture(t, newClusterAtVersion(version.V6, 2), testTimestamp)
	remote := token.Position{Origin: f.cluster.GetTokenOrigin(1), Timestamp: testTimestamp}
	option, ledger := client.WithConsistencyToken(remote.String()), f.openClient()
	writeToken := f.sendDeposit(ledger, option)
	payment, err := ledger.GetPayment(t.Context(), "us.a", "us.k", option)
	require.NoError(t, err)
	require.True(t, f.lastReadToken.Load().Covers(remote))
	for text, expected := range map[string]bool{writeToken: true, payment.GetConsistencyToken(): true, ledger.GetConsistencyToken(): false} {
		parsed, err := token.Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, parsed.Covers(remote))
		require.NotEmpty(t, parsed.Positions)
	}
}

// A restore at cluster version 3 has left no gap, so two tokens of format 1 do not show that it lies between them.
func TestMergeOfFormat1KeepsAWriteThatARestoreAtVersion3HasLost(t *testing.T) {
	cluster := restoreCluster(newClusterAtVersion(version.Negotiated, 2), false)
	cluster.ClusterVersion = version.V5
	f := startTokenFixture(t, cluster, testTimestamp+uint64(2*time.Hour))
	lostToken := token.Vector{testTimestamp + 1e9}.String()
	require.ErrorIs(t, testReads["stream"](t, f.openClient(lostToken)), client.ErrRestored)
	err := testReads["stream"](t, f.openClient(lostToken, f.sendDeposit(f.openClient())))
	knownbugs.ExpectFailure(t, "merge-hides-lost-token", func(t require.TestingT) { require.ErrorIs(t, err, client.ErrRestored) })
}

func TestSessionReadSendsOnlyThePositionsOfItsShard(t *testing.T) {
	f := startTokenFixture(t, newClusterAtVersion(version.V6, 2), testTimestamp)
	ledger, accountIDs := f.openClient(), map[int]string{}
	for index := range 50 {
		accountIDs[ids.GetShard(fmt.Sprint("us.", index), f.cluster.ShardCount)] = fmt.Sprint("us.", index)
	}
	sendTransfer := func(from, to uint16) token.Position {
		response, err := ledger.Transfer(t.Context(), accountIDs[int(from)], accountIDs[int(to)], 1)
		require.NoError(t, err)
		return token.Position{Origin: f.cluster.GetTokenOrigin(0), ShardCount: 4, Shard: from, PayeeShard: to, Timestamp: response.GetTimestamp()}
	}
	readAccount := func(shard int) []token.Position {
		account, err := ledger.GetAccount(t.Context(), accountIDs[shard], client.WithSessionConsistency())
		require.NoError(t, err)
		require.NotEmpty(t, account.GetConsistencyToken())
		return f.lastReadToken.Load().Positions
	}
	first, second := sendTransfer(0, 1), sendTransfer(2, 1)
	require.Empty(t, readAccount(3))
	require.ElementsMatch(t, []token.Position{first, second}, readAccount(1))
	first.PayeeShard = first.Shard
	require.Equal(t, []token.Position{first}, readAccount(0))
	first.Timestamp, first.ArrivalCount = f.clock.Load(), 1
	require.Equal(t, []token.Position{first}, readAccount(0), "the token of the previous read")
}
