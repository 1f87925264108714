package replay

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/node/server"
)

// The record lacks a surviving capture. The summary has the later ones, of which a settlement lists at most server.MaxFollowUpIDs.
func TestHoldWithManyFollowUpsKeepsASurvivingCaptureThatTheRecordLacks(t *testing.T) {
	for _, summarizedCount := range []int{server.MaxFollowUpIDs, server.MaxFollowUpIDs + 1, 3 * server.MaxFollowUpIDs} {
		f, steps := newLedgerFixture(t), []*pb.Operation{newHold(900), newCapture("surviving", 100, keepOpen)}
		for index := range summarizedCount {
			steps = append(steps, newCapture(fmt.Sprint("step-", index), 1, keepOpen))
		}
		f.loseSteps(steps, holdLoss{summaryStart: 2, summaryEnd: len(steps), lossStart: len(steps)})
		f.dropLines("surviving")
		require.Empty(t, f.replayRecord())
		require.EqualValues(t, 100+summarizedCount, new(f.findHold(ledgertest.US)).GetCaptured())
	}
}

// Each range of captures survives, is summarized or is lost, and may be longer than a settlement's list. The record lacks some of the
// surviving ones. A second restore loses any part of the replay.
func TestHoldWithLongRangesOfCapturesKeepsItsTotal(t *testing.T) {
	for seed := range uint64(*holdSeedCount / 10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			drawLength := func() int { return random.IntN(3) + random.IntN(2)*(server.MaxFollowUpIDs+4) }
			loss := holdLoss{summaryStart: random.IntN(4), keepsCredits: random.IntN(3) == 0}
			loss.summaryEnd = loss.summaryStart + 1 + drawLength()
			loss.lossStart = loss.summaryEnd + random.IntN(3)
			f, steps := newLedgerFixture(t), []*pb.Operation{newHold(900)}
			for stepCount := loss.lossStart + drawLength(); len(steps) < stepCount; {
				steps = append(steps, newCapture(fmt.Sprint("step-", len(steps)), 1, keepOpen))
			}
			t.Logf("%d steps, loss %+v", len(steps), loss)
			f.loseSteps(steps, loss)
			for index := 1; index < loss.lossStart; index++ {
				if (index < loss.summaryStart || index >= loss.summaryEnd) && random.IntN(2) == 0 {
					t.Logf("the record lacks step %d", index)
					f.dropLines(fmt.Sprint("step-", index))
				}
			}
			replayAndCheck := func() {
				require.Empty(t, f.replayRecord())
				require.EqualValues(t, len(steps)-1, new(f.findHold(ledgertest.US)).GetCaptured())
				f.RequireBalance(ledgertest.US, ledgertest.Payer, int64(1001-len(steps)), int64(901-len(steps)))
			}
			f.ApplyCut(ledgertest.US)
			lengths := f.GetStreamLengths()
			replayAndCheck()
			for shard, length := range lengths {
				lengths[shard] = f.drawStreamLength(random, shard, length)
			}
			f.RestoreRegion(lengths)
			replayAndCheck()
		})
	}
}
