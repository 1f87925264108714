package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
)

// parseMessage returns the operation in text with match_any_region, and with the name of region for each @.
func (f apiFixture) parseMessage(region int, text string) *pb.Operation {
	operation := new(pb.Operation)
	require.NoError(f.t, prototext.Unmarshal([]byte(strings.ReplaceAll(text, "@", f.cluster.Regions[region].Name)), operation))
	require.True(f.t, operation.SetMatchAnyRegion())
	return operation
}

func (f apiFixture) executeMessage(region int, text string) *pb.Result {
	return blockingCluster{f.simulation}.Execute(region, []*pb.Operation{f.parseMessage(region, text)})[0]
}

// requireAnswer takes the expected ID, and then the reason of a refusal.
func (f apiFixture) requireAnswer(region int, text, expected string) *pb.WriteResponse {
	f.t.Helper()
	result := f.executeMessage(region, text)
	require.Equal(f.t, expected, strings.TrimSuffix(result.GetWrite().GetId()+" "+result.GetWrite().GetReason().String(), " none"), "%s: %v", text, result)
	return result.GetWrite()
}

// listDuplicates reads the feed in pages of one change, so that a page ends between a write and its duplicate.
func (f apiFixture) listDuplicates(region int) (duplicates []string) {
	isListed := map[string]bool{}
	for request, hasMore := (&pb.ListChangesRequest{PageSize: 1}), true; hasMore; {
		page := executeRead(f, region, request, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges)
		require.LessOrEqual(f.t, len(page.Changes), 1)
		for _, change := range page.Changes {
			require.False(f.t, isListed[change.ChangeId], change.ChangeId)
			if isListed[change.ChangeId] = true; change.Kind == pb.PaymentKind_duplicate {
				duplicates = append(duplicates, strings.TrimSuffix(fmt.Sprint(change.Id, " ", change.RelatedId, " ", change.Reason), " none"))
			}
		}
		request.Cursor, hasMore = page.NextCursor, page.HasMore
	}
	return duplicates
}

func (f apiFixture) changeIsolationOfEU(change int) {
	(&regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionEU}}).changeIsolation(change)
	f.runFor(3 * time.Second)
}

const (
	schemeDeposit = `deposit {account_id: "sa.a" id: "@.in" amount: 7}`
	schemeHold    = `create_hold {account_id: "sa.a" id: "@.auth" to: "sa.b" amount: 50}`
	schemeVoid    = `void_hold {account_id: "sa.a" id: "@.reversal" hold_id: "@.auth" allow_missing: true}`
)

func TestRepeatOfEveryKindGetsTheFirstOutcome(t *testing.T) {
	f := startRetirementFixture(t)
	for _, step := range [][2]string{
		{schemeDeposit, "us.in"},
		{`withdraw {account_id: "sa.a" id: "@.out" amount: 5}`, "us.out"},
		{`withdraw {account_id: "sa.a" id: "@.large" amount: 5000}`, "us.large insufficient_funds"},
		{`transfer {account_id: "sa.a" id: "@.pay" to: "sa.b" amount: 100}`, "us.pay"},
		{`create_transaction {id: "@.sweep" legs {from: "us.c" to: "sa.b" amount: 5000 up_to: true} legs {from: "sa.a" to: "sa.b" amount: 2}}`, "us.sweep"},
		{`create_transaction {id: "@.empty" legs {from: "us.c" to: "sa.b" amount: 1}}`, "us.empty insufficient_funds"},
		{schemeHold, "us.auth"},
	} {
		first := f.requireAnswer(regionUS, step[0], step[1])
		f.runFor(500 * time.Millisecond)
		repeat := f.requireAnswer(regionEU, step[0], step[1])
		require.Equal(t, []any{first.Timestamp, first.GetHoldDeadline(), first.Transaction.String()}, []any{repeat.Timestamp, repeat.GetHoldDeadline(), repeat.Transaction.String()})
	}
	for _, step := range [][2]string{
		{`adjust_hold {account_id: "sa.a" id: "@.raise" hold_id: "@.auth" amount: 60}`, "us.raise"},
		{`capture_hold {account_id: "sa.a" id: "@.excess" hold_id: "@.auth" amount: 61}`, "us.excess amount_exceeds_hold"},
		{`capture_hold {account_id: "sa.a" id: "@.bill" hold_id: "eu.auth" amount: 20 keep_open: true}`, "us.bill"},
		{`refund {account_id: "sa.b" id: "@.return" payer: "sa.a" payment_id: "@.bill" amount: 15}`, "us.return"},
		{schemeVoid, "us.reversal"},
	} {
		for _, region := range []int{regionEU, regionSA, regionUS} { // Each repeat may overtake the replication.
			f.requireAnswer(region, step[0], step[1])
		}
	}
	f.requireBalance(regionEU, "sa.a", 1000+7-5-100-2-20+15)
	require.Equal(t, "0", f.executeOperation(regionEU, `get_account {id: "sa.a"}`).GetAccount().GetHeld())
	require.Empty(t, f.listDuplicates(regionEU))

	require.EqualValues(t, codes.AlreadyExists, f.executeMessage(regionEU, `deposit {account_id: "sa.a" id: "@.in" amount: 8}`).GetError().GetCode())
	f.confirmWrites(regionEU, `deposit {account_id: "sa.a" id: "eu.plain" amount: 1}`, `deposit {account_id: "sa.a" id: "eu.other" amount: 1}`)
	f.confirmWrites(regionSA, `deposit {account_id: "sa.a" id: "sa.in" amount: 7}`)
	f.requireBalance(regionUS, "sa.a", 895+9)
	f.requireAnswer(regionUS, `deposit {account_id: "sa.a" id: "@.plain" amount: 1}`, "eu.plain")
	f.requireAnswer(regionUS, `deposit {account_id: "sa.a" id: "@.other" amount: 2}`, "us.other")
	f.requireAnswer(regionUS, `deposit {account_id: "sa.b" id: "@.plain" amount: 1}`, "us.plain")
}

func TestFollowUpFindsAHoldThatHasNotArrived(t *testing.T) {
	f := startRetirementFixture(t)
	f.requireAnswer(regionUS, schemeHold, "us.auth")
	f.requireAnswer(regionEU, schemeVoid, "us.reversal")
	require.Equal(t, "us.auth", f.executeMessage(regionSA, `get_payment {account_id: "sa.a" payment_id: "@.auth"}`).GetPayment().GetId())
	require.EqualValues(t, codes.NotFound, f.executeMessage(regionSA, `get_payment {account_id: "sa.a" payment_id: "@.absent"}`).GetError().GetCode())
	f.requireAnswer(regionEU, `capture_hold {account_id: "sa.a" id: "@.bill" hold_id: "@.absent" amount: 1}`, "eu.bill hold_not_found")

	// A refusal would be final, so a region that is cut off cannot deny the hold.
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionUS, `create_hold {account_id: "us.c" id: "@.auth" to: "sa.b" amount: 5}`, "us.auth")
	const void = `void_hold {account_id: "us.c" id: "@.reversal" hold_id: "@.auth" allow_missing: true}`
	require.EqualValues(t, codes.Unavailable, f.executeMessage(regionEU, void).GetError().GetCode())
	f.requireAnswer(regionEU, schemeHold, "us.auth")
	f.changeIsolationOfEU(-1)
	f.requireAnswer(regionEU, void, "us.reversal")
}

func TestReversalBeforeItsHoldStopsItInEveryRegion(t *testing.T) {
	f := startRetirementFixture(t)
	f.requireAnswer(regionEU, schemeVoid, "eu.reversal")
	f.runFor(time.Second)
	f.requireAnswer(regionUS, schemeHold, "us.auth hold_closed")

	f.requireAnswer(regionEU, `void_hold {account_id: "us.c" id: "@.reversal" hold_id: "@.auth" allow_missing: true}`, "eu.reversal")
	f.requireAnswer(regionUS, `create_hold {account_id: "us.c" id: "@.auth" to: "sa.b" amount: 5 local_only: true}`, "us.auth")
	f.runFor(time.Second)
	for region := range f.regions {
		require.Equal(t, []string{"us.auth eu.auth hold_closed"}, f.listDuplicates(region))
		// The confirmed copy outranks the tombstone, also under the tombstone's own prefix.
		f.requireAnswer(region, `create_hold {account_id: "us.c" id: "@.auth" to: "sa.b" amount: 5 local_only: true}`, "us.auth")
	}
}

func TestCopiesThatCrossAreListedInEveryFeed(t *testing.T) {
	f := startRetirementFixture(t)
	const hold = `create_hold {account_id: "sa.a" id: "@.auth" to: "sa.b" amount: 5}`
	f.confirmWrites(regionUS, `deposit {account_id: "sa.a" id: "us.funds" amount: 100}`)
	f.confirmWrites(regionEU, `deposit {account_id: "sa.a" id: "eu.funds" amount: 100}`)
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionEU, schemeDeposit, "eu.in")
	f.runFor(100 * time.Millisecond)
	f.requireAnswer(regionUS, schemeDeposit, "us.in")
	f.requireAnswer(regionUS, hold, "us.auth")
	f.runFor(100 * time.Millisecond)
	f.requireAnswer(regionEU, hold, "eu.auth")
	f.changeIsolationOfEU(-1)
	for region := range f.regions {
		require.ElementsMatch(t, []string{"us.in eu.in", "eu.auth us.auth"}, f.listDuplicates(region))
	}
	f.requireAnswer(regionUS, schemeDeposit, "us.in")
	f.requireAnswer(regionSA, schemeDeposit, "eu.in")
	f.requireAnswer(regionEU, `capture_hold {account_id: "sa.a" id: "@.bill" hold_id: "@.auth" amount: 5}`, "us.bill")
	var originalIDs []string
	for _, entry := range executeRead(f.apiFixture, regionSA, &pb.GetStatementRequest{AccountId: "sa.a"},
		(*server.Converter).ConvertGetStatement, (*server.Converter).RenderStatement).Entries {
		if entry.DuplicateOf != nil {
			originalIDs = append(originalIDs, entry.PaymentId, entry.GetDuplicateOf())
		}
	}
	require.Equal(t, []string{"us.in", "eu.in"}, originalIDs)
}

func TestRepeatFindsTheWritesOfARetiredRegion(t *testing.T) {
	f := startRetirementFixture(t)
	f.requireAnswer(regionSA, schemeDeposit, "sa.in")
	f.requireAnswer(regionSA, `transfer {account_id: "sa.a" id: "@.pay" to: "sa.b" amount: 100}`, "sa.pay")
	f.retireRegion(regionSA, regionEU)
	f.requireAnswer(regionEU, `deposit {account_id: "sa.b" id: "sa.inherited" amount: 1}`, "sa.inherited")
	f.runFor(time.Second)
	for _, region := range []int{regionUS, regionEU} {
		f.requireAnswer(region, schemeDeposit, "sa.in")
		f.requireAnswer(region, `deposit {account_id: "sa.b" id: "@.inherited" amount: 1}`, "sa.inherited")
		f.requireAnswer(region, `refund {account_id: "sa.b" id: "@.return" payer: "sa.a" payment_id: "@.pay" amount: 15}`, "sa.return")
	}
	f.requireAnswer(regionEU, `deposit {account_id: "sa.b" id: "sa.crossed" amount: 1}`, "sa.crossed")
	f.requireAnswer(regionUS, `deposit {account_id: "sa.b" id: "@.crossed" amount: 1}`, "us.crossed")
	f.requireBalance(regionUS, "sa.b", 100+1-15+2)
	require.Equal(t, []string{"us.crossed sa.crossed"}, f.listDuplicates(regionUS))
}

func TestRepeatFindsArchivedWrites(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	const deposit, crossed = `deposit {account_id: "us.payee" id: "@.in" amount: 7}`, `deposit {account_id: "us.payee" id: "@.crossed" amount: 7}`
	f.requireAnswer(regionUS, deposit, "us.in")
	f.requireAnswer(regionUS, crossed, "us.crossed")
	f.requireAnswer(regionEU, crossed, "eu.crossed")
	f.archiveHistory()
	f.requireAnswer(regionEU, deposit, "us.in")
	require.Equal(t, "us.crossed", f.executeWrite(regionEU, `get_payment {account_id: "us.payee" payment_id: "eu.crossed"}`).GetPayment().GetDuplicateOf())
	feed := &feedReader{s: f.simulation, region: regionEU}
	feed.readToEnd()
	require.Contains(t, fmt.Sprint(feed.changes), "us.payee/duplicate/eu.crossed")
}

func TestReplayKeepsThePrefixOfEachAnswer(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(replayFixture){"lost": replayFixture.loseAndRestore, "summarized": replayFixture.summarizeAndRestore} {
		t.Run(name, func(t *testing.T) {
			const deposit, crossed = `deposit {account_id: "us.a" id: "@.in" amount: 7}`, `deposit {account_id: "us.b" id: "@.crossed" amount: 1}`
			f := startReplayFixture(t)
			var record []*replayedWrite
			for _, text := range []string{
				deposit, crossed, `create_hold {account_id: "us.a" id: "@.auth" to: "us.b" amount: 60 timeout {seconds: 900}}`,
				`capture_hold {account_id: "us.a" id: "eu.bill" hold_id: "eu.auth" amount: 20 keep_open: true}`,
				`deposit {account_id: "us.a" id: "eu.in" amount: 7}`,
			} {
				// A request with the prefix of eu gets the answer that eu would have passed on from us, just before the partition.
				operation, answer := f.parseMessage(regionUS, text), f.executeMessage(regionUS, strings.ReplaceAll(text, `"eu.`, `"us.`)).GetWrite()
				record = append(record, &replayedWrite{operation: operation}, &replayedWrite{operation: operation, answer: answer})
			}
			record = append(record, &replayedWrite{operation: f.parseMessage(regionEU, `void_hold {account_id: "us.a" id: "@.unsent" hold_id: "@.auth"}`)})
			restore(f)
			f.requireAnswer(regionEU, crossed, "eu.crossed")
			require.Equal(t, []string{"unanswered eu.unsent"}, f.replayLines(record...))
			f.openRegion(regionUS)
			f.runFor(time.Second)
			f.requireAnswer(regionEU, deposit, "us.in")
			f.requireAnswer(regionEU, `capture_hold {account_id: "us.a" id: "@.bill" hold_id: "@.auth" amount: 20 keep_open: true}`, "us.bill")
			account := f.readAccount("us.a")
			require.Equal(t, []string{"8987", "40"}, []string{account.Balance, account.Held})
			// A lost write gets the time of its replay.
			expected := map[string]string{"lost": "us.crossed eu.crossed", "summarized": "eu.crossed us.crossed"}[name]
			for region := range f.regions {
				require.Equal(t, []string{expected}, f.listDuplicates(region))
			}
		})
	}
}

func TestReplayOfASummarizedTransactionListsItsDuplicate(t *testing.T) {
	t.Parallel()
	const text = `create_transaction {id: "@.crossed" legs {from: "us.a" to: "us.b" amount: 3} legs {from: "us.c" to: "us.b" amount: 1}}`
	f := startReplayFixture(t, `create_account {id: "us.c" currency: "USD" opening_balance: 1}`)
	record := &replayedWrite{operation: f.parseMessage(regionUS, text), answer: f.requireAnswer(regionUS, text, "us.crossed")}
	f.summarizeAndRestore()
	f.confirmWrites(regionEU, `deposit {account_id: "us.a" id: "eu.funds" amount: 3}`, `deposit {account_id: "us.c" id: "eu.funds" amount: 1}`)
	f.requireAnswer(regionEU, text, "eu.crossed")
	require.Empty(t, f.replayLines(record))
	f.openRegion(regionUS)
	f.runFor(time.Second)
	require.Equal(t, "8", f.readAccount("us.b").Balance)
	for region := range f.regions {
		require.Equal(t, []string{"eu.crossed us.crossed"}, f.listDuplicates(region))
	}
}

func TestReplayFindsAnUnansweredHoldAndFollowUpThatHaveSurvived(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	f.loss.changeIsolation(-1)
	var record []*replayedWrite
	for _, text := range []string{
		`create_hold {account_id: "us.a" id: "@.auth" to: "us.b" amount: 60 timeout {seconds: 900}}`,
		`capture_hold {account_id: "us.a" id: "eu.bill" hold_id: "eu.auth" amount: 20 keep_open: true}`,
	} {
		require.Equal(t, pb.Status_confirmed, f.executeMessage(regionUS, text).GetWrite().GetStatus())
		record = append(record, &replayedWrite{operation: f.parseMessage(regionUS, text)})
	}
	f.runFor(convergenceLimit)
	f.loss.changeIsolation(1)
	f.loseAndRestore()
	require.Equal(t, []string{"unanswered us.auth", "unanswered eu.bill"}, f.replayLines(record...))
	account := f.readAccount("us.a")
	require.Equal(t, []string{"8980", "40"}, []string{account.Balance, account.Held})
}

func TestMatchAnyRegionNeedsClusterVersion6(t *testing.T) {
	t.Parallel()
	f := startAPIFixture(t, "us", "eu", func(s *scenario) { s.cluster.ClusterVersion = version.V5 })
	require.Contains(t, f.executeMessage(regionUS, `deposit {account_id: "us.a" id: "@.in" amount: 1}`).GetError().GetMessage(), "match_any_region")
}

func TestFollowUpOfAnArchivedOpenHoldNeedsNoStore(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	_, orderedName := ids.Split(f.mintOrderedID(regionUS))
	names := []string{orderedName, "auth"}
	for _, name := range names {
		f.requireAnswer(regionUS, fmt.Sprintf(`create_hold {account_id: "us.payer" id: "@.%s" to: "us.payee" amount: 10}`, name), "us."+name)
	}
	f.archiveHistory()
	f.failStores(storeDown, regionUS, regionEU)
	f.restartReplicas() // That empties the caches.
	for region := range f.regions {
		for index, name := range names {
			captureName := fmt.Sprint("bill-", region, "-", index)
			f.requireAnswer(region, fmt.Sprintf(`capture_hold {account_id: "us.payer" id: "@.%s" hold_id: "@.%s" amount: 1 keep_open: true}`, captureName, name), "us."+captureName)
		}
	}
}

func TestEveryPayerOfADuplicateTransactionHasDuplicateOf(t *testing.T) {
	f := startRetirementFixture(t)
	const text = `create_transaction {id: "@.split" legs {from: "sa.a" to: "sa.b" amount: 1} legs {from: "us.c" to: "sa.b" amount: 2}}`
	for region, name := range []string{"us", "eu"} {
		f.confirmWrites(region, fmt.Sprintf(`deposit {account_id: "sa.a" id: "%s.funds" amount: 9}`, name), fmt.Sprintf(`deposit {account_id: "us.c" id: "%s.funds" amount: 9}`, name))
	}
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionUS, text, "us.split")
	f.runFor(100 * time.Millisecond)
	f.requireAnswer(regionEU, text, "eu.split")
	f.changeIsolationOfEU(-1)
	for _, payerID := range []string{"sa.a", "us.c"} {
		for id, expected := range map[string]string{"us.split": "", "eu.split": "us.split"} {
			payment := f.executeOperation(regionSA, fmt.Sprintf(`get_payment {account_id: %q payment_id: %q}`, payerID, id)).GetPayment()
			require.Equal(t, []string{id, expected}, []string{payment.GetId(), payment.GetDuplicateOf()}, payerID)
		}
		entries := executeRead(f.apiFixture, regionSA, &pb.GetStatementRequest{AccountId: payerID},
			(*server.Converter).ConvertGetStatement, (*server.Converter).RenderStatement).Entries
		require.Equal(t, "us.split", entries[len(entries)-1].GetDuplicateOf(), payerID)
	}
	require.Equal(t, []string{"eu.split us.split"}, f.listDuplicates(regionSA))
}

// Balances agree before the backfill has brought the IDs.
func TestRepeatThatCrossesDuringTheBackfillIsListed(t *testing.T) {
	f := startRetirementFixture(t)
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionEU, schemeDeposit, "eu.in")
	for range 20 {
		f.confirmWrites(regionEU, fmt.Sprintf(`deposit {account_id: "sa.b" id: %q amount: 1}`, f.mintOrderedID(regionEU)))
	}
	f.runFor(time.Second)
	(&regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionEU}}).changeIsolation(-1)
	history := &f.regions[regionUS].servers[0].process.host.GetLedger(0).History
	f.runUntil(convergenceLimit, func() bool { return history.GetMissingHistory(regionEU).Size > 0 })
	require.Positive(t, history.GetMissingHistory(regionEU).Size)
	f.requireAnswer(regionUS, schemeDeposit, "us.in")
	f.runFor(convergenceLimit)
	for region := range f.regions {
		require.Equal(t, []string{"us.in eu.in"}, f.listDuplicates(region))
	}
}

func TestRepeatAsksTheOwnersUntilTheFilterOfVersion5IsRebuilt(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, func(s *scenario) {
		useRegions(2)(s)
		s.cluster.ClusterVersion = version.V5
	})
	const deposit = `deposit {account_id: "us.payee" id: "@.%s" amount: 7}`
	f.failStores(storeDown, regionEU)
	f.restartReplicas() // That empties the caches.
	f.operator.raiseClusterVersion()
	f.runFor(3 * time.Second)
	f.requireAnswer(regionEU, fmt.Sprintf(deposit, "connected"), "eu.connected")
	f.changeIsolationOfEU(1)
	f.requireMessageUnavailable(regionEU, fmt.Sprintf(deposit, "isolated"))
	f.failStores(storeHealthy, regionEU)
	f.runFor(10 * time.Second)
	f.requireAnswer(regionEU, fmt.Sprintf(deposit, "isolated"), "eu.isolated")
}
