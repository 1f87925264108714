package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// tailFixture keeps the clients' record. PAYER in a request is ledgertest.Payer, which has 1000 in us, NEAR is on its shard, and PAYEE on the other.
type tailFixture struct {
	sourceFixture
	record []*replayedWrite
	// Both are those of the payer's shard after the setup.
	leader    *node
	followers []*node
}

func startTailFixture(t *testing.T, setup ...string) *tailFixture {
	f := &tailFixture{sourceFixture: startSourceFixture(t)}
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.executeLines(`set_rights_regions {account_id: PAYER id: "us.home" rights_regions: "us"}`)
	f.runFor(3 * time.Second)
	f.executeLines(setup...)
	f.runFor(time.Second)
	f.leader, f.followers = f.findReplicas(f.cluster.GetShardMap().GetShard(ledgertest.Payer))
	return f
}

func (f *tailFixture) parseLine(text string) (*replayedWrite, *wire.Request) {
	text = strings.NewReplacer("PAYER", `"`+ledgertest.Payer+`"`, "PAYEE", `"`+ledgertest.FarPayee+`"`, "NEAR", `"`+ledgertest.NearPayee+`"`).Replace(text)
	write, request := &replayedWrite{operation: new(pb.Operation)}, new(wire.Request)
	require.NoError(f.t, prototext.Unmarshal([]byte(text), write.operation))
	require.NoError(f.t, f.regions[regionUS].converter.ConvertOperation(write.operation, request))
	return write, request
}

func (f *tailFixture) executeLines(texts ...string) {
	for _, text := range texts {
		write, request := f.parseLine(text)
		response := f.callNode(f.listRunningNodes()[0], request)
		require.Equal(f.t, wire.Code_OK, response.GetCode(), "%s: %v", text, response)
		write.answer = f.regions[regionUS].converter.RenderWrite(request, response)
		require.Equal(f.t, pb.Status_confirmed, write.answer.Status, "%s: %v", text, response)
		f.record = append(f.record, write)
	}
}

// storeAttempt deposes the leader of shard 0, which alone has stored the write in text.
func (f *tailFixture) storeAttempt(text string) {
	write, request := f.parseLine(text)
	f.record = append(f.record, write)
	if request.Operation != wire.Operation_TRANSACTION {
		f.deposeLeader(request, 100*time.Millisecond)
		return
	}
	// The first payer's reservation must commit, and the decision, which awaits the other shard, must not.
	leader, followers := f.leader, f.followers
	f.sendRequest(leader, request, time.Second, func(checker.Attempt, *wire.Response) {})
	for deadline := f.now + time.Second; leader.process.host.GetLedger(0).Reservations.IsEmpty(); f.runFor(10 * time.Microsecond) {
		require.Less(f.t, f.now, deadline)
	}
	f.blockLinks(leader, followers, 1)
	f.runFor(100 * time.Millisecond)
	leader.cutPower()
	f.blockLinks(leader, followers, -1)
	f.runFor(5 * time.Second)
}

// commitUnacknowledgedWrites stops the leader of shard 0 before it learns that its followers have stored texts. Its successor commits them.
func (f *tailFixture) commitUnacknowledgedWrites(texts ...string) {
	for _, follower := range f.followers {
		f.blockLinks(follower, []*node{f.leader}, 1)
		defer f.blockLinks(follower, []*node{f.leader}, -1)
	}
	f.sendUnansweredWrites(texts)
}

// sendUnansweredWrites sends texts to the leader of shard 0, and then stops it.
func (f *tailFixture) sendUnansweredWrites(texts []string) {
	for _, text := range texts {
		write, request := f.parseLine(text)
		f.sendRequest(f.leader, request, 30*time.Millisecond, func(checker.Attempt, *wire.Response) {})
		f.record = append(f.record, write)
		f.runFor(30 * time.Millisecond)
	}
	f.leader.cutPower()
	f.runFor(time.Second)
}

func (f *tailFixture) blockLinks(leader *node, followers []*node, change int) {
	for _, follower := range followers {
		f.network.links[leader.index][follower.index].blocked += change
	}
}

// restoreAndReplay calls beforeReplay, and returns the outcomes of the replay other than unanswered.
func (f *tailFixture) restoreAndReplay(sources []*backup.Archive, beforeReplay func()) (problems []string) {
	var lines []*pb.AnsweredWrite
	for _, write := range f.record {
		lines = append(lines, write.getAnsweredWrite())
	}
	f.restoreWithRecord(sources, lines...)
	beforeReplay()
	for _, problem := range (replayFixture{f.apiFixture, f.loss}).replayLines(f.record...) {
		if !strings.HasPrefix(problem, "unanswered") {
			problems = append(problems, problem)
		}
	}
	return problems
}

func TestRestoreDropsAnAttemptThatContradictsTheRecord(t *testing.T) {
	t.Parallel()
	const (
		// The second leg moves 0.
		sweep = `create_transaction {id: "us.sweep" local_only: true
			legs {from: PAYER to: PAYEE amount: 5000 up_to: true} legs {from: PAYEE to: PAYER amount: 1 up_to: true}}`
		unfreeze = `unfreeze_account {account_id: PAYER id: "us.lift"}`
		hold     = `create_hold {account_id: PAYER id: "us.hold" to: PAYEE amount: 100 timeout {seconds: 900}}`
		payment  = `transfer {account_id: PAYER id: "us.payment" to: PAYEE amount: 600}`
		withdraw = `withdraw {account_id: PAYER id: "us.second" amount: 1000}`
	)
	for name, test := range map[string]struct {
		setup   []string
		attempt string
		// The successor of the deposed leader confirms these.
		laterWrites                []string
		payerBalance, payeeBalance string
	}{
		"sweep of another amount": {nil, sweep, []string{`deposit {account_id: PAYER id: "us.in" amount: 50}`, sweep}, "0", "1050"},
		"unfreeze of another freeze": {
			[]string{`freeze_account {account_id: PAYER id: "us.first"}`}, unfreeze, []string{
				`unfreeze_account {account_id: PAYER id: "us.other"}`, `freeze_account {account_id: PAYER id: "us.later"}`, unfreeze,
			}, "1000", "0",
		},
		"another body":          {nil, `withdraw {account_id: PAYER id: "us.second" amount: 1}`, []string{withdraw}, "0", "0"},
		"unanswered withdrawal": {nil, `withdraw {account_id: PAYER id: "us.first" amount: 700}`, []string{withdraw}, "0", "0"},
		"unanswered transfer":   {nil, payment, []string{withdraw}, "0", "0"},
		"unanswered hold":       {nil, hold, []string{withdraw}, "0", "0"},
		"unanswered sweep":      {nil, sweep, []string{withdraw}, "0", "0"},
		"unanswered capture": {
			[]string{hold}, `capture_hold {account_id: PAYER hold_id: "us.hold" id: "us.first" amount: 70}`,
			[]string{`capture_hold {account_id: PAYER hold_id: "us.hold" id: "us.second" amount: 100}`}, "900", "100",
		},
		// The attempt contradicts nothing, and so may have been committed.
		"covered withdrawal": {nil, payment, []string{`withdraw {account_id: PAYER id: "us.second" amount: 400}`}, "0", "600"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startTailFixture(t, test.setup...)
			f.loss.changeIsolation(1)
			f.storeAttempt(test.attempt)
			f.executeLines(test.laterWrites...)
			sources := f.loseDisks(f.listRunningNodes()...)
			f.loss.changeIsolation(-1)
			require.Empty(t, f.restoreAndReplay(sources, func() {}))
			f.openRegion(regionUS)
			f.requireBalances(test.payerBalance, test.payeeBalance)
			require.False(t, f.loss.requireAccount(regionUS, ledgertest.Payer).Frozen)
		})
	}
}

// listRunningNodes returns the nodes of us but the deposed leader.
func (f *tailFixture) listRunningNodes() (nodes []*node) {
	for _, target := range f.regions[regionUS].nodes {
		if target.process != nil {
			nodes = append(nodes, target)
		}
	}
	return nodes
}

// The followers have stored both writes too, and the successor commits them. The unanswered deposit has funded a confirmed debit.
func TestRestoreKeepsAnUnansweredTailThatFundsAConfirmedWrite(t *testing.T) {
	t.Parallel()
	f := startTailFixture(t)
	f.loss.changeIsolation(1)
	f.commitUnacknowledgedWrites(`withdraw {account_id: PAYER id: "us.first" amount: 700}`, `deposit {account_id: PAYER id: "us.in" amount: 5000}`)
	f.executeLines(`withdraw {account_id: PAYER id: "us.second" amount: 5300}`)
	sources := f.loseDisks(f.listRunningNodes()...)
	f.loss.changeIsolation(-1)
	require.Empty(t, f.restoreAndReplay(sources, func() {}))
	f.openRegion(regionUS)
	f.requireBalances("0", "0")
}

// The deposed leader has stored a grant for a debit of eu. If the restore kept that, eu could spend it before the replay.
func TestRestoreDropsAnUncommittedGrantThatAConfirmedWriteNeeds(t *testing.T) {
	t.Parallel()
	f := startTailFixture(t)
	leader, followers := f.leader, f.followers
	newRemoteDebit := func(id string) *wire.Request {
		return &wire.Request{Operation: wire.Operation_WITHDRAW, Account: ledgertest.Payer, PaymentId: id, Amount: 700}
	}
	f.blockLinks(leader, followers, 1)
	f.sendRequest(f.drawServer(regionEU), newRemoteDebit("eu.first"), 150*time.Millisecond, func(checker.Attempt, *wire.Response) {})
	f.runFor(150 * time.Millisecond)
	leader.cutPower()
	f.loss.changeIsolation(1)
	f.blockLinks(leader, followers, -1)
	f.runFor(10 * time.Second)
	f.executeLines(`withdraw {account_id: PAYER id: "us.cash" amount: 1000}`)
	sources := f.loseDisks(f.listRunningNodes()...)
	f.loss.changeIsolation(-1)
	require.Empty(t, f.restoreAndReplay(sources, func() {
		response := f.callNode(f.drawServer(regionEU), newRemoteDebit("eu.second"))
		require.False(t, response.GetCode() == wire.Code_OK && response.Reason == pb.Reason_none, "eu has spent the grant")
	}))
	f.openRegion(regionUS)
	f.requireBalances("0", "0")
}

// eu has confirmed the message first, which us lacked at the attempt. eu has nothing of us that would contradict the attempt.
func TestRestoreDropsAnAttemptWhoseRetryWasAnsweredUnderAnotherPrefix(t *testing.T) {
	t.Parallel()
	const deposit = `deposit {account_id: PAYER id: "us.wire" amount: 50 match_any_region: true}`
	f := startTailFixture(t)
	f.loss.changeIsolation(1)
	f.runFor(3 * time.Second)
	original, _ := f.parseLine(strings.Replace(deposit, "us.wire", "eu.wire", 1))
	require.Equal(t, "eu.wire", blockingCluster{f.simulation}.Execute(regionEU, []*pb.Operation{original.operation})[0].GetWrite().GetId())
	f.storeAttempt(deposit)
	// That is the answer to a retry once us has the copy of eu.
	retry, _ := f.parseLine(deposit)
	retry.answer = blockingCluster{f.simulation}.Execute(regionEU, []*pb.Operation{original.operation})[0].GetWrite()
	f.record = append(f.record, retry)
	sources := f.loseDisks(f.listRunningNodes()...)
	f.loss.changeIsolation(-1)
	require.Empty(t, f.restoreAndReplay(sources, func() {}))
	f.openRegion(regionUS)
	f.requireBalances("1050", "0")
}

// A client without a record has got the answer of a match record, which follows the unanswered withdrawal in the leader's tail.
func TestRestoreKeepsAMatchRecordThatTheRecordLacks(t *testing.T) {
	t.Parallel()
	const deposit = `deposit {account_id: PAYER id: "us.wire" amount: 50 match_any_region: true}`
	f := startTailFixture(t)
	original, _ := f.parseLine(strings.Replace(deposit, "us.wire", "eu.wire", 1))
	require.Equal(t, "eu.wire", blockingCluster{f.simulation}.Execute(regionEU, []*pb.Operation{original.operation})[0].GetWrite().GetId())
	f.executeLines(`create_hold {account_id: PAYER id: "us.hold" to: PAYEE amount: 600 timeout {seconds: 900}}`)
	f.runFor(3 * time.Second)
	f.loss.changeIsolation(1)
	f.commitUnacknowledgedWrites(`withdraw {account_id: PAYER id: "us.first" amount: 300}`, deposit)
	f.record = f.record[:len(f.record)-1]
	// The restore does not count what the void releases, so us.first seems to have taken the money of us.second.
	f.executeLines(`void_hold {account_id: PAYER hold_id: "us.hold" id: "us.void"}`, `withdraw {account_id: PAYER id: "us.second" amount: 700}`)
	sources := f.loseDisks(f.listRunningNodes()...)
	f.loss.changeIsolation(-1)
	require.Empty(t, f.restoreAndReplay(sources, func() {}))
	f.openRegion(regionUS)
	f.requireBalances("50", "0")
}

// The void has preceded its hold only on the deposed leader, whose tombstone must not end the hold that the successor has confirmed.
func TestRestoreDropsAnUncommittedTombstone(t *testing.T) {
	t.Parallel()
	const (
		void    = `void_hold {account_id: PAYER hold_id: "us.hold" id: "us.void" allow_missing: true}`
		hold    = `create_hold {account_id: PAYER id: "us.hold" to: PAYEE amount: 100 timeout {seconds: 900}}`
		capture = `capture_hold {account_id: PAYER hold_id: "us.hold" id: "us.capture" amount: 70 keep_open: true}`
	)
	for name, test := range map[string]struct {
		laterWrites []string
		held        string
	}{"unanswered void": {[]string{hold, capture}, "30"}, "retried void": {[]string{hold, capture, void}, "0"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startTailFixture(t)
			f.loss.changeIsolation(1)
			f.storeAttempt(void)
			f.executeLines(test.laterWrites...)
			sources := f.loseDisks(f.listRunningNodes()...)
			f.loss.changeIsolation(-1)
			require.Empty(t, f.restoreAndReplay(sources, func() {}))
			f.openRegion(regionUS)
			f.requireBalances("930", "70")
			require.EqualValues(t, test.held, f.loss.requireAccount(regionUS, ledgertest.Payer).Held)
		})
	}
}

// The successor has neither write of the tail. Its withdrawal from NEAR takes what a void has released, but seems to need the deposit.
func TestRestoreDropsAnAttemptBeforeADepositThatSeemsToFundALostWrite(t *testing.T) {
	t.Parallel()
	f := startTailFixture(t, `create_account {id: NEAR currency: "USD"}`, `deposit {account_id: NEAR id: "us.funds" amount: 2}`,
		`create_hold {account_id: NEAR id: "us.hold" to: PAYEE amount: 2 timeout {seconds: 900}}`)
	f.loss.changeIsolation(1)
	f.blockLinks(f.leader, f.followers, 1)
	f.sendUnansweredWrites([]string{`withdraw {account_id: PAYER id: "us.first" amount: 700}`, `deposit {account_id: NEAR id: "us.in" amount: 2}`})
	f.blockLinks(f.leader, f.followers, -1)
	f.executeLines(`void_hold {account_id: NEAR hold_id: "us.hold" id: "us.void"}`, `withdraw {account_id: NEAR id: "us.cash" amount: 2}`,
		`withdraw {account_id: PAYER id: "us.second" amount: 1000}`)
	sources := f.loseDisks(f.listRunningNodes()...)
	f.loss.changeIsolation(-1)
	problems := f.restoreAndReplay(sources, func() {})
	knownbugs.ExpectFailure(t, "restore-keeps-attempt-before-deposit", func(t require.TestingT) { require.Empty(t, problems) })
}
