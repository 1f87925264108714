package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// loseHoldsAndOpen loses holds of holdAmounts and then their voids, which precede a reconstructed transfer of transferAmount out of 1000.
// After the opening, the rest moves to eu.
func loseHoldsAndOpen(t *testing.T, transferAmount int, holdAmounts ...int) (sourceFixture, []*pb.AnsweredWrite) {
	f := startSourceFixture(t)
	execute := func(region int, format string, arguments ...any) *pb.AnsweredWrite {
		line := &pb.AnsweredWrite{Request: new(pb.Operation)}
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), line.Request))
		line.Answer = blockingCluster{f.simulation}.Execute(region, []*pb.Operation{line.Request})[0].GetWrite()
		require.Equal(t, pb.Status_confirmed, line.Answer.GetStatus(), format)
		return line
	}
	const hold, void = `create_hold {account_id: %q id: %q to: %q amount: %d}`, `void_hold {account_id: %q hold_id: %q id: "%[2]s-void"}`
	f.loss.changeIsolation(1)
	var record []*pb.AnsweredWrite
	for index, amount := range holdAmounts {
		record = append(record, execute(regionUS, hold, ledgertest.Payer, fmt.Sprint("us.hold", index), ledgertest.FarPayee, amount))
	}
	for index := range holdAmounts {
		record = append(record, execute(regionUS, void, ledgertest.Payer, fmt.Sprint("us.hold", index)))
	}
	execute(regionUS, `transfer {account_id: %q id: "us.bill" to: %q amount: %d}`, ledgertest.Payer, ledgertest.FarPayee, transferAmount)
	f.runFor(time.Second)
	leader, followers := f.findReplicas(ids.GetShard(ledgertest.Payer, f.cluster.ShardCount))
	sources := f.loseDisks(append(followers, leader)...)
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, sources)
	f.waitUntilRecovered()
	f.openRegion(regionUS)
	f.runFor(time.Second)
	execute(regionEU, `set_rights_regions {account_id: %q id: "eu.home" rights_regions: "eu"}`, ledgertest.Payer)
	f.runFor(5 * time.Second)
	require.Equal(t, fmt.Sprint(1000-transferAmount), f.loss.requireAccount(regionUS, ledgertest.Payer).Rights["eu"])
	return f, record
}

func (f sourceFixture) requireAppliedLines(record []*pb.AnsweredWrite) {
	for _, result := range f.loss.replayBatch(record) {
		require.Equal(f.t, pb.ReplayOutcome_applied, result.Outcome, result.Message)
	}
}

// requireLinesInEffect also accepts skipped lines, which the retries of an earlier batch have applied.
func (f sourceFixture) requireLinesInEffect(record []*pb.AnsweredWrite) {
	for _, result := range f.loss.replayBatch(record) {
		require.Contains(f.t, []pb.ReplayOutcome{pb.ReplayOutcome_applied, pb.ReplayOutcome_skipped}, result.Outcome, result.Message)
	}
}

func (f sourceFixture) loseAndRestoreEU() {
	for _, target := range f.regions[regionEU].nodes {
		target.cutPower()
	}
	f.restoreRegion(regionEU, nil)
	f.waitUntilRecovered()
}

func (f sourceFixture) countPayerAdvances() (count int) {
	response := f.callNode(f.drawServer(regionUS), &wire.Request{Operation: wire.Operation_LIST_ENTRIES, Account: ledgertest.Payer, PageSize: 100})
	require.NoError(f.t, server.ConvertError(response))
	for _, entry := range response.Entries {
		if strings.Contains(entry.PaymentId, "restore-advance") {
			count++
		}
	}
	return count
}

func TestLateReplayBorrowsWhatNoReconstructedDebitHasTaken(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 600, 1000)
	f.requireAppliedLines(record)
	f.requireBalances("400", "600")
	require.Positive(t, f.countPayerAdvances())
}

// eu could spend its share before an advance is collected.
func TestLateReplayThatAnOpenPeerCoversGetsNoAdvance(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 499, 500)
	f.requireAppliedLines(record)
	f.requireBalances("501", "499")
	require.Zero(t, f.countPayerAdvances())
}

// A closed region lends nothing to an open one.
func TestLateReplayDoesNotWaitForTheShareOfAClosedPeer(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 600, 1000)
	f.loseAndRestoreEU()
	f.requireAppliedLines(record)
	f.openRegion(regionEU)
	f.requireBalances("400", "600")
}

func TestLateReplayThatAClosedPeerCovers(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 499, 500)
	f.loseAndRestoreEU()
	err := f.catchFailure(func() { f.requireAppliedLines(record) })
	knownbugs.ExpectFailure(t, "late-replay-hangs-on-closed-peer", func(t require.TestingT) { require.NoError(t, err) })
	f.openRegion(regionEU)
	f.requireLinesInEffect(record)
	f.requireBalances("501", "499")
}

// The first hold gets an advance of 250, which is collected while the second waits for 750.
func TestLateReplayBorrowsLessAfterARepayment(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 250, 250, 750)
	for _, line := range record {
		f.requireAppliedLines([]*pb.AnsweredWrite{line})
	}
	f.requireBalances("750", "250")
}

// A refusal would let later writes of the record take the money of the hold.
func TestLateReplayWaitsForTheShareOfAnUnreachablePeer(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 600, 1000)
	f.loss.changeIsolation(1)
	err := f.catchFailure(func() { f.loss.replayBatch(record) })
	require.ErrorContains(t, err, "has no result")
	knownbugs.ExpectFailure(t, "late-replay-stops-at-down-region", func(t require.TestingT) { require.NoError(t, err) })
	f.loss.changeIsolation(-1)
	f.requireLinesInEffect(record)
	f.requireBalances("400", "600")
}

// newLostLine returns a copy of line with another request, which the caller has not sent.
func newLostLine(t *testing.T, line *pb.AnsweredWrite, id, format string, arguments ...any) *pb.AnsweredWrite {
	lost := proto.CloneOf(line)
	lost.Answer.Id = id
	require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), lost.Request))
	return lost
}

// The hold has 300, and eu the other 699, so the open regions cover the raise to 900, but not its whole amount.
func TestLateReplayOfARaiseWaitsForTheShareOfAnUnreachablePeer(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 1, 300)
	f.requireAppliedLines(record[:1])
	f.runFor(5 * time.Second)
	raise := []*pb.AnsweredWrite{newLostLine(t, record[1], "us.raise", `adjust_hold {account_id: %q id: "us.raise" hold_id: "us.hold0" amount: 900}`, ledgertest.Payer)}
	f.loss.changeIsolation(1)
	require.ErrorContains(t, f.catchFailure(func() { f.loss.replayBatch(raise) }), "has no result")
	f.loss.changeIsolation(-1)
	f.requireLinesInEffect(raise)
	require.Equal(t, "900", f.loss.requireAccount(regionUS, ledgertest.Payer).GetHeld())
}

func TestLateReplayThatNoRegionCoversIsListedInAPartition(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 1, 300)
	f.loss.changeIsolation(1)
	debit := newLostLine(t, record[0], "us.large", `withdraw {account_id: %q id: "us.large" amount: 5000}`, ledgertest.Payer)
	debit.Answer.HoldDeadline = nil
	require.Equal(t, pb.ReplayOutcome_unfunded, f.loss.replayBatch([]*pb.AnsweredWrite{debit})[0].Outcome)
}

func TestLateReplayNamesTheUnreachablePeer(t *testing.T) {
	t.Parallel()
	f, record := loseHoldsAndOpen(t, 1, 300)
	f.requireAppliedLines(record[:1])
	f.runFor(5 * time.Second)
	f.loss.changeIsolation(1)
	f.runFor(5 * time.Second)
	request := new(wire.Request)
	raise := newLostLine(t, record[1], "us.raise", `adjust_hold {account_id: %q id: "us.raise" hold_id: "us.hold0" amount: 900}`, ledgertest.Payer)
	require.NoError(t, f.regions[regionUS].converter.ConvertReplay(raise, request))
	f.authenticateReplay(request)
	response := f.callNode(f.drawServer(regionUS), request)
	require.Equal(t, wire.Code_UNAVAILABLE, response.Code)
	require.Equal(t, fmt.Sprintf(`id "us.raise" needs rights of account %q that are in the unreachable regions [eu]`, ledgertest.Payer), response.Message)
}
