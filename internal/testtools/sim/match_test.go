package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func (f apiFixture) requireMessageUnavailable(region int, text string) {
	f.t.Helper()
	result := f.executeMessage(region, text)
	require.EqualValues(f.t, codes.Unavailable, result.GetError().GetCode(), "%s: %v", text, result)
}

func TestFollowUpThatIsRetriedInEveryRegionDuringAPartitionTakesEffectOnce(t *testing.T) {
	f := startRetirementFixture(t)
	const transfer = `transfer {account_id: "sa.a" id: "@.pay" to: "sa.b" amount: 100}`
	f.confirmWrites(regionUS, `deposit {account_id: "sa.a" id: "us.funds" amount: 500}`)
	f.confirmWrites(regionEU, `deposit {account_id: "sa.a" id: "eu.funds" amount: 500}`)
	f.changeIsolationOfEU(1)
	for _, region := range []int{regionUS, regionEU} {
		f.requireAnswer(region, schemeHold, f.cluster.Regions[region].Name+".auth")
		f.requireAnswer(region, transfer, f.cluster.Regions[region].Name+".pay")
	}
	followUps := [][2]string{
		{`adjust_hold {account_id: "sa.a" id: "eu.raise" hold_id: "eu.auth" amount: 60}`, "eu.raise"},
		{`capture_hold {account_id: "sa.a" id: "eu.bill" hold_id: "eu.auth" amount: 20 keep_open: true}`, "eu.bill"},
		{`refund {account_id: "sa.b" id: "eu.return" payer: "sa.a" payment_id: "eu.pay" amount: 15}`, "eu.return"},
		{`void_hold {account_id: "sa.a" id: "eu.reversal" hold_id: "eu.auth" allow_missing: true}`, "eu.reversal"},
	}
	for _, step := range followUps {
		f.requireAnswer(regionEU, step[0], step[1])
		f.requireMessageUnavailable(regionUS, step[0])
		f.requireMessageUnavailable(regionSA, step[0])
	}
	f.changeIsolationOfEU(-1)
	for region := range f.regions {
		for _, step := range followUps {
			f.requireAnswer(region, step[0], step[1])
		}
	}
	f.requireBalance(regionUS, "sa.b", 2*100+20-15)
	require.ElementsMatch(t, []string{"eu.auth us.auth", "eu.pay us.pay"}, f.listDuplicates(regionUS))
}

func TestOnlyTheOwnerOfAnIDMatchesIt(t *testing.T) {
	f := startRetirementFixture(t)
	const request = `deposit {account_id: "sa.a" id: "us.in" amount: 7}`
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionEU, schemeDeposit, "eu.in")
	f.requireMessageUnavailable(regionEU, request)
	f.requireAnswer(regionUS, request, "us.in")
	f.changeIsolationOfEU(-1)
	f.requireAnswer(regionEU, request, "us.in")
}

func TestMatchedIDKeepsItsAnswerAndItsBody(t *testing.T) {
	f := startRetirementFixture(t)
	const transaction = `create_transaction {id: "@.sweep" legs {from: "sa.a" to: "sa.b" amount: 2} legs {from: "us.c" to: "sa.b" amount: 5000 up_to: true}}`
	const retry = `deposit {account_id: "sa.a" id: "sa.in" amount: 7}`
	f.requireAnswer(regionUS, transaction, "us.sweep")
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionEU, schemeDeposit, "eu.in")
	f.runFor(100 * time.Millisecond)
	f.requireAnswer(regionUS, schemeDeposit, "us.in")
	f.runFor(time.Second)
	f.requireAnswer(regionSA, schemeDeposit, "us.in")
	f.requireAnswer(regionSA, transaction, "us.sweep")
	f.changeIsolationOfEU(-1)
	for region := range f.regions {
		f.requireAnswer(region, retry, "us.in") // The earlier copy of eu has arrived since.
		require.Equal(t, "us.in", f.executeOperation(region, retry).GetWrite().GetId(), "the option is not part of the body")
		for _, text := range []string{
			`deposit {account_id: "sa.a" id: "sa.in" amount: 8}`, `deposit {account_id: "sa.a" id: "sa.sweep" amount: 8}`,
			`create_transaction {id: "sa.in" legs {from: "sa.b" to: "us.c" amount: 1} legs {from: "sa.a" to: "us.c" amount: 1}}`,
		} {
			require.EqualValues(t, codes.AlreadyExists, f.executeOperation(region, text).GetError().GetCode(), text)
		}
		require.EqualValues(t, codes.NotFound, f.executeOperation(region, `get_payment {account_id: "sa.a" payment_id: "sa.in"}`).GetError().GetCode())
		require.Equal(t, []string{"us.in eu.in"}, f.listDuplicates(region))
	}
	f.requireBalance(regionEU, "sa.a", 1000+2*7-2)

	// The region that has the records answers from them without their owner.
	f.changeIsolationOfEU(1)
	f.requireAnswer(regionEU, retry, "us.in")
}

// startMessage is executeMessage without waiting.
func (f apiFixture) startMessage(region int, text string, done func(answer *pb.WriteResponse)) {
	f.sendOperation(region, f.parseMessage(region, text), "", server.DefaultTimeout, func(_ checker.Attempt, result *pb.Result) { done(result.GetWrite()) })
}

// executeConcurrently sends each message to the region with its index, and returns the IDs in the answers.
func (f apiFixture) executeConcurrently(texts ...string) []string {
	answerIDs := make([]string, len(texts))
	for region, text := range texts {
		f.startMessage(region, text, func(answer *pb.WriteResponse) { answerIDs[region] = answer.GetId() })
	}
	f.runFor(3 * time.Second)
	return answerIDs
}

// Without a hold, a void gets the prefix of its hold_id.
func TestFollowUpsThatSelectEachOthersPrefixAreDecidedOnce(t *testing.T) {
	const void = `void_hold {account_id: "sa.a" id: "%s.reversal" hold_id: "%s.auth" allow_missing: true}`
	for name, test := range map[string]struct {
		holdPrefixes []string
		expectedID   string
	}{
		"chain":              {[]string{"eu", "sa", "sa"}, "sa.reversal"},
		"cycle":              {[]string{"eu", "sa", "us"}, "us.reversal"},
		"chain into a cycle": {[]string{"sa", "sa", "eu"}, "eu.reversal"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRetirementFixture(t)
			var texts []string
			for region, holdPrefix := range test.holdPrefixes {
				texts = append(texts, fmt.Sprintf(void, f.cluster.Regions[region].Name, holdPrefix))
			}
			require.Equal(t, []string{test.expectedID, test.expectedID, test.expectedID}, f.executeConcurrently(texts...))
			for region := range f.regions {
				for _, text := range texts {
					f.requireAnswer(region, text, test.expectedID)
				}
				require.Empty(t, f.listDuplicates(region))
			}
		})
	}
}

func TestCycleOfMatchRecordsEndsAtARefusedCopy(t *testing.T) {
	const capture = `capture_hold {account_id: "sa.a" id: "%s.bill" hold_id: "%s.auth" amount: 10}`
	f := startRetirementFixture(t)
	f.requireAnswer(regionSA, fmt.Sprintf(capture, "sa", "sa"), "sa.bill hold_not_found")
	f.runFor(time.Second)
	texts := []string{fmt.Sprintf(capture, "us", "eu"), fmt.Sprintf(capture, "eu", "us")}
	require.Equal(t, []string{"sa.bill", "sa.bill"}, f.executeConcurrently(texts...))
	for region := range f.regions {
		for _, text := range texts {
			f.requireAnswer(region, text, "sa.bill hold_not_found")
		}
	}
	require.Contains(t, []uint64{1, 2}, (&archiveFixture{apiFixture: f.apiFixture}).sumCounter(regionUS, "match_cycles"), "at most one for each request")
}

func TestHoldThatCrossesItsReversalBesideARefusedCopyIsListed(t *testing.T) {
	f := startRetirementFixture(t)
	const hold = `create_hold {account_id: "us.c" id: "@.auth" to: "sa.b" amount: 1500 local_only: true}`
	f.confirmWrites(regionUS, `deposit {account_id: "us.c" id: "us.funds" amount: 1500}`)
	var void *pb.WriteResponse
	f.startMessage(regionEU, `void_hold {account_id: "us.c" id: "@.reversal" hold_id: "@.auth" allow_missing: true}`, func(answer *pb.WriteResponse) { void = answer })
	f.runFor(90 * time.Millisecond) // us has denied the hold.
	f.startMessage(regionUS, hold, func(*pb.WriteResponse) {})
	f.requireAnswer(regionEU, hold, "eu.auth rights_unavailable")
	f.runFor(time.Second)
	require.Equal(t, "eu.reversal", void.GetId())
	f.requireAnswer(regionUS, hold, "us.auth")
	f.requireAnswer(regionEU, hold, "eu.auth rights_unavailable")
	for region := range f.regions {
		require.Equal(t, []string{"us.auth eu.auth hold_closed"}, f.listDuplicates(region))
	}
}

func TestDurableRepeatWaitsForItsMatchRecord(t *testing.T) {
	f := startRetirementFixture(t)
	for _, text := range []string{schemeDeposit, schemeHold, schemeVoid} {
		expectedID := f.executeMessage(regionUS, text).GetWrite().GetId()
		f.runFor(time.Second)
		f.changeIsolationOfEU(1)
		durable := strings.Replace(text, "}", " durability: two_regions}", 1)
		for range 2 { // The retry finds the record.
			require.Equal(t, pb.ErrorCause_not_replicated, f.executeMessage(regionEU, durable).GetError().GetDetails().GetCause(), text)
		}
		f.requireAnswer(regionEU, text, expectedID)
		f.changeIsolationOfEU(-1)
		require.GreaterOrEqual(t, len(f.requireAnswer(regionEU, durable, expectedID).GetReplicatedRegions()), 2)
	}
	// The region of the hold decides a new follow-up, and waits only for that.
	f.requireAnswer(regionEU, `capture_hold {account_id: "sa.a" id: "@.bill" hold_id: "@.auth" amount: 1 durability: two_regions}`, "us.bill hold_closed")
}

func TestReplayRestoresAMatch(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(replayFixture){"lost": replayFixture.loseAndRestore, "summarized": replayFixture.summarizeAndRestore} {
		t.Run(name, func(t *testing.T) {
			const deposit, retry = `deposit {account_id: "us.a" id: "@.in" amount: 7}`, `deposit {account_id: "us.a" id: "us.in" amount: 7}`
			f := startReplayFixture(t)
			f.loss.changeIsolation(-1)
			f.requireAnswer(regionEU, deposit, "eu.in")
			f.runFor(convergenceLimit)
			f.loss.changeIsolation(1)
			f.requireAnswer(regionUS, deposit, "eu.in")
			// The only line with the answer is that of a retry without the option.
			record := []*replayedWrite{f.confirmWrite(retry), f.confirmWrite(`deposit {account_id: "us.b" id: "us.other" amount: 1}`)}
			restore(f)
			for range 2 {
				require.Empty(t, f.replayLines(record...))
			}
			f.openRegion(regionUS)
			require.Equal(t, "eu.in", f.confirmWrite(retry).answer.GetId())
			_, result := f.executeWrite(`deposit {account_id: "us.a" id: "us.in" amount: 8}`)
			require.EqualValues(t, codes.AlreadyExists, result.GetError().GetCode())
			require.Equal(t, "9007", f.readAccount("us.a").Balance)
		})
	}
}
