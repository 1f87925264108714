package stream

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testLimits = Limits{BatchSize: 32, WindowSize: 96, ResendTimeout: time.Second}

func newBacklog(payloads ...string) *Backlog {
	backlog := new(Backlog)
	for _, payload := range payloads {
		backlog.Append([]byte(payload))
	}
	return backlog
}

func TestDeliveryIsExactlyOnceOverAFaultyLink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source, received := new(Backlog), new(Backlog)
		var sender Sender
		var batches []Batch
		var acknowledgements []Cursor
		var now time.Duration
		send := func() {
			batch, isDue, err := sender.NextBatch(source, testLimits, now)
			require.NoError(t, err)
			if len(batch.Records) > 0 {
				require.Less(t, batch.Start.Offset, sender.GetAcknowledged()+uint64(testLimits.WindowSize))
			}
			if isDue {
				batches = append(batches, batch)
			}
		}
		deliver := func(batch Batch) {
			records, err := received.GetEnd().Accept(batch)
			require.NotErrorIs(t, err, ErrFork)
			received.Records = append(received.Records, records...)
			acknowledgements = append(acknowledgements, received.GetEnd())
		}
		source.Append(nil)
		send()
		deliver(batches[0])
		// Any earlier message may arrive, any number of times.
		t.Repeat(map[string]func(*rapid.T){
			"append":  func(t *rapid.T) { source.Append(rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "payload")) },
			"send":    func(*rapid.T) { send() },
			"deliver": func(t *rapid.T) { deliver(rapid.SampledFrom(batches).Draw(t, "batch")) },
			"acknowledge": func(t *rapid.T) {
				require.NoError(t, sender.Acknowledge(source, rapid.SampledFrom(acknowledgements).Draw(t, "cursor"), now))
			},
			"report a gap": func(*rapid.T) { sender.ReportGap(sender.GetPass()) },
			"advance time": func(*rapid.T) { now += testLimits.ResendTimeout / 2 },
			"new leader":   func(*rapid.T) { sender = Sender{} },
			"":             func(t *rapid.T) { require.True(t, bytes.HasPrefix(source.Records, received.Records)) },
		})
		for range len(source.Records) {
			now += testLimits.ResendTimeout
			require.NoError(t, sender.Acknowledge(source, received.GetEnd(), now))
			send()
			deliver(batches[len(batches)-1])
		}
		require.Equal(t, source.Records, received.Records)
	})
}

func TestRolledBackSenderIsAFork(t *testing.T) {
	received, rolledBack := newBacklog("a", "b"), newBacklog("a", "c", "d")
	_, err := received.GetEnd().Accept(rolledBack.Batch)
	require.ErrorIs(t, err, ErrFork)
	require.ErrorIs(t, new(Sender).Acknowledge(rolledBack, received.GetEnd(), 0), ErrFork)
}

func TestBatchPastTheCursorIsAGap(t *testing.T) {
	source := newBacklog("a", "b")
	source.Trim(newBacklog("a").GetEnd().Offset)
	require.Equal(t, newBacklog("a").GetEnd(), source.GetStart())
	require.Equal(t, newBacklog("a", "b").GetEnd(), source.GetEnd())
	_, err := Cursor{}.Accept(source.Batch)
	require.ErrorIs(t, err, ErrGap)
}

func TestResendWaitsForTheTimeout(t *testing.T) {
	source, sender := newBacklog("a"), Sender{}
	for _, step := range []struct {
		now   time.Duration
		isDue bool
	}{{0, true}, {testLimits.ResendTimeout - 1, false}, {testLimits.ResendTimeout, true}} {
		batch, _, err := sender.NextBatch(source, testLimits, step.now)
		require.NoError(t, err)
		require.Equal(t, step.isDue, len(batch.Records) > 0, "at %v", step.now)
	}
}

func TestOnlyAGapResendsTheWindow(t *testing.T) {
	record := string(make([]byte, testLimits.BatchSize-1-HashSize))
	source, sender := newBacklog(record, record, record), Sender{}
	listDueSizes := func(now time.Duration) (sizes []int) {
		for {
			batch, isDue, err := sender.NextBatch(source, testLimits, now)
			require.NoError(t, err)
			if !isDue {
				return sizes
			}
			sizes = append(sizes, len(batch.Records))
		}
	}
	require.Equal(t, []int{32, 32, 32}, listDueSizes(0))
	require.Equal(t, []int{32, 0}, listDueSizes(time.Second))
	firstPass := sender.GetPass()
	sender.ReportGap(firstPass)
	require.Equal(t, []int{32, 32, 32}, listDueSizes(time.Second))
	sender.ReportGap(firstPass)
	require.Empty(t, listDueSizes(time.Second))
}

func FuzzRecords(f *testing.F) {
	f.Add(newBacklog("a", "", "long payload").Records, uint8(7))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f, 0}, uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, offset uint8) {
		if records, err := (Cursor{Offset: uint64(offset)}).Accept(Batch{Records: data}); err == nil {
			require.True(t, bytes.HasSuffix(data, records))
		}
		minimumSize := 0
		if VisitRecords(data, func(payload []byte) error { minimumSize += 1 + len(payload) + HashSize; return nil }) == nil {
			require.LessOrEqual(t, minimumSize, len(data))
		}
	})
}

func TestNoBatchOrProbeDividesInseparableRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source, boundaries := new(Backlog), map[uint64]bool{0: true}
		for group, count := range rapid.SliceOfN(rapid.IntRange(1, 6), 1, 20).Draw(t, "recordCounts") {
			for range count {
				source.Append([]byte{byte(group), 0, 0})
			}
			boundaries[source.GetEnd().Offset] = true
		}
		limits := testLimits
		limits.AreInseparable = func(first, second []byte) bool { return first[0] == second[0] }
		var sender Sender
		var received Cursor
		for now := time.Duration(0); received != source.GetEnd(); now += limits.ResendTimeout / 3 {
			batch, isDue, err := sender.NextBatch(source, limits, now)
			require.NoError(t, err)
			require.True(t, boundaries[batch.Start.Offset+uint64(len(batch.Records))])
			if records, err := received.Accept(batch); isDue && err == nil && rapid.IntRange(0, 2).Draw(t, "loss") < 2 {
				received = received.Advance(records)
				require.NoError(t, sender.Acknowledge(source, received, now))
			}
		}
	})
}
