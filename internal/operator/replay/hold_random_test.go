package replay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

var holdSeedCount = flag.Int("hold-seeds", 150, "number of seeds of TestHoldSurvivesTwoRestores")

func drawHoldSteps(random *rand.Rand) []*pb.Operation {
	steps := []*pb.Operation{newHold(300)}
	for index := range random.IntN(7) {
		name, amount := fmt.Sprint("step-", index), []int64{10, 50, 100, 150}[random.IntN(4)]
		options := []postings.HoldOptions{keepOpen, keepOpen, keepOpen, keepOpen | allowExcess, keepOpen | allowExcess, 0, allowExcess}[random.IntN(7)]
		switch draw := random.IntN(20); {
		case draw < 3:
			steps = append(steps, nil)
		case draw < 4:
			steps = append(steps, newVoid(name, random.IntN(2) == 0))
		case draw < 9:
			steps = append(steps, newAdjustment(name, 3*amount, []time.Duration{0, 30 * time.Second, 150 * time.Second, time.Hour}[random.IntN(4)]))
		case draw < 12:
			steps = append(steps, newSplitCapture(name, amount, options))
		default:
			steps = append(steps, newCapture(name, amount, options))
		}
	}
	return steps
}

// drawStreamLength returns the end of a record of a shard of us, at or after start.
func (f *ledgerFixture) drawStreamLength(random *rand.Rand, shard int, start uint64) uint64 {
	records, ends := f.ReadStream(ledgertest.US, shard), []uint64{start}
	for end := start; end < uint64(len(records)); ends = append(ends, end) {
		end += uint64(stream.GetRecordSize(records[end:]))
	}
	return ends[random.IntN(len(ends))]
}

// A second restore loses any part of the first replay.
func TestHoldSurvivesTwoRestores(t *testing.T) {
	for seed := range uint64(*holdSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), drawHoldSteps(random)
			losses := listHoldLosses(len(steps))
			loss := losses[random.IntN(len(losses))]
			t.Logf("steps %v, loss %+v", steps, loss)
			f.loseSteps(steps, loss)
			reference.openAccounts()
			reference.runSteps(steps...)
			waitRandomly := func() {
				duration := time.Duration(random.IntN(2)) * expiryDelay
				f.advanceTime(duration)
				reference.advanceTime(duration)
			}
			waitRandomly()
			f.ApplyCut(ledgertest.US)
			lengths := f.GetStreamLengths()
			require.Empty(t, f.replayRecord())
			waitRandomly()
			for shard, length := range lengths {
				lengths[shard] = f.drawStreamLength(random, shard, length)
			}
			f.RestoreRegion(lengths)
			waitRandomly()
			require.Empty(t, f.replayRecord())
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}

// The record lacks a random subset of the follow-ups that survive with their IDs, before or after a summary.
func TestHoldKeepsASurvivingCaptureThatTheRecordLacks(t *testing.T) {
	for seed := range uint64(*holdSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), []*pb.Operation{newHold(300)}
			for index := range 2 + random.IntN(6) {
				steps = append(steps, newCapture(fmt.Sprint("step-", index), 1<<index, keepOpen))
			}
			steps = append(steps, []*pb.Operation{
				newCapture("end", 100, keepOpen), newCapture("end", 100, 0), newVoid("end", false), newAdjustment("end", 400, time.Hour),
			}[random.IntN(4)])
			losses := slices.DeleteFunc(listHoldLosses(len(steps)), func(loss holdLoss) bool { return loss.summaryEnd == 0 })
			loss := losses[random.IntN(len(losses))]
			f.loseSteps(steps, loss)
			for index := 1; index < loss.lossStart; index++ {
				if (index < loss.summaryStart || index >= loss.summaryEnd) && random.IntN(2) == 0 {
					id := fmt.Sprintf(`"us.step-%d"`, index-1)
					if index == len(steps)-1 {
						id = `"us.end"`
					}
					t.Logf("the record lacks %s", id)
					f.record = slices.DeleteFunc(f.record, func(line string) bool { return strings.Contains(line, id) })
				}
			}
			t.Logf("steps %v, loss %+v", steps, loss)
			require.Empty(t, f.replayRecord())
			lengths := f.GetStreamLengths()
			require.Empty(t, f.replayRecord())
			require.Equal(t, lengths, f.GetStreamLengths(), "stream lengths after a second replay")
			reference.openAccounts()
			reference.runSteps(steps...)
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}
