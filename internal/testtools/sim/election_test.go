package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

// waitForAppend runs until sender sends an append of shard 0, or timeout has passed.
func (r *scriptedRun) waitForAppend(sender *node, timeout time.Duration) {
	isSent := false
	r.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		require.NoError(r.t, envelope.UnmarshalVT(sent.payload))
		isSent = isSent || sent.from == sender && slices.ContainsFunc(envelope.RaftMessages, func(message *wire.RaftMessage) bool {
			return message.Group == 0 && message.Type == int32(raftpb.MsgApp)
		})
	}
	r.runUntil(timeout, func() bool { return isSent })
	r.network.observe = nil
}

// The faults are a restart, a power loss, two slow syncs and one lost message. No disk loses a synced byte.
func TestConfirmedPaymentSurvivesPowerLossOfCandidate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := startIdleAccounts(t, seed, 1, 100_000)
			r.runFor(3 * time.Second)
			home := r.regions[regionUS]
			getReplica := func(rank int) *node { return home.nodes[home.placement[0][rank].Index()] }
			first, candidate, lagging := getReplica(0), getReplica(1), getReplica(2)
			readAccount := func(target *node) *wire.AccountState {
				return r.callNode(target, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.getAccountID(0)}).Accounts[0]
			}
			newLocalWithdrawal := func(id string, amount int64) *wire.Request {
				request := r.newWithdrawal(id, amount)
				request.LocalOnly = true
				return request
			}
			stallDisk := func(target *node) { target.slowDiskDelay, target.slowDiskUntil = 3*time.Second, r.now+3*time.Second }
			share, err := strconv.ParseInt(readAccount(first).Shares[regionUS], 10, 64)
			require.NoError(t, err)

			// Only the candidate receives the leader's last entry, and its sync of that entry stalls.
			laggingLink := &r.network.links[first.index][lagging.index]
			r.network.observe = func(sent message) {
				if laggingLink.blocked == 0 && sent.from == first && bytes.Contains(sent.payload, []byte("first")) {
					laggingLink.blocked = 1
					stallDisk(candidate)
				}
			}
			r.sendRequest(first, newLocalWithdrawal("us.first", 40_000), time.Second, func(checker.Attempt, *wire.Response) {})
			r.runUntil(time.Second, func() bool { return laggingLink.blocked == 1 })
			require.Equal(t, 1, laggingLink.blocked)
			r.runFor(5 * time.Millisecond)
			first.killProcess()
			laggingLink.blocked = 0
			first.startProcess()
			r.waitForAppend(candidate, 900*time.Millisecond)

			stallDisk(first)
			candidate.killProcess()
			candidate.disk.Crash(r.random.Rand)
			candidate.slowDiskUntil = 0
			r.runFor(time.Second)
			candidate.startProcess()
			r.waitForAppend(candidate, 1900*time.Millisecond)
			r.runFor(50 * time.Millisecond)
			answer := r.callNode(candidate, newLocalWithdrawal("us.second", share))
			for deadline := r.now + recoveryTimeout; answer.Code != wire.Code_OK; {
				require.Less(t, r.now, deadline, "the withdrawal got no final answer")
				answer = r.callNode(candidate, newLocalWithdrawal("us.second", share))
			}

			r.runFor(20 * time.Second)
			repeated := r.callNode(candidate, newLocalWithdrawal("us.second", share))
			require.Equal(t, wire.Code_OK, repeated.Code)
			require.Equal(t, answer.Reason, repeated.Reason)
			require.Equal(t, readAccount(candidate).Balance, readAccount(r.drawServer(regionEU)).Balance)
			for _, target := range home.servers {
				require.Zero(t, target.process.host.GetCounters()["replica_differences"], target.name)
			}
		})
	}
}
