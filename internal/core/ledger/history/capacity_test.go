package history_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestEntryIsNotAppliedNearTheLastOffset(t *testing.T) {
	l, entry := NewShard(t, 0), ledger.AppendClock(nil, 1)
	l.History.SetStreamEndOffset(1, 1<<58)
	require.InDelta(t, 0.5, l.History.GetUsedFraction(history.MaxCapacity), 1e-9)
	require.NoError(t, l.Apply(entry))
	l.History.SetStreamEndOffset(1, 1<<59-1<<30)
	require.ErrorIs(t, l.Apply(entry), history.ErrHistoryFull)
}

func TestCapacityLastsFiftyYears(t *testing.T) {
	// A card payment is a hold, a capture and a credit. A leader takes writes up to 15/16 of the capacity.
	const postingsPerPayment, bytesPerPayment = 3, 400
	paymentCount := 600_000 * (50 * 366 * 24 * time.Hour).Seconds()
	require.Less(t, paymentCount*postingsPerPayment, float64(history.MaxCapacity.ArrivalCount/16*15))
	require.Less(t, paymentCount*bytesPerPayment, float64(history.MaxCapacity.Offset/16*15))
}

func TestArrivalsRoundTripInBothFormats(t *testing.T) {
	l := NewShard(t, 0)
	offsets := []uint64{1<<43 - 1, postings.NetChangeLogFlag | 5, 1 << 43, 7, postings.NetChangeLogFlag | 1<<43, 2*postings.NetChangeLogFlag - 1}
	for index, offset := range offsets {
		l.History.AppendArrival(&postings.Arrival{Previous: postings.Link(index), Origin: 3, Offset: offset})
	}
	for index, offset := range offsets {
		arrival, err := l.History.ReadLink(postings.Link(index + 1))
		require.NoError(t, err)
		require.Equal(t, postings.Arrival{Previous: postings.Link(index), Origin: 3, Offset: offset}, arrival)
	}
	require.EqualValues(t, 2*11+4*15, l.History.GetLog(l.History.GetLogTable().GetIndex(history.LogArrivals, 0)).Length)
	require.EqualValues(t, 1<<43|5, new(postings.Arrival{Offset: offsets[1]}).GetStoredOffset(), "the form of 74d0812")
}

// longHistory is the size of a shard's history, and the number of postings of Alice.
type longHistory struct{ arrivalCount, wideArrivalCount, subtotalCount, streamLength, postingCount uint64 }

func takeCheckpoint(t *testing.T, target *Replica) (state []byte, files []byte) {
	target.Files.SyncFiles(func(synced []byte, release func()) { files = synced; release() })
	require.NoError(t, target.Scheduler.RunAll())
	return target.EncodeState(), files
}

// skipHistory reopens the shard of Alice in us on a real directory, as if it had archived a segment that brings it to size.
func skipHistory(c *ArchivingCluster, size longHistory) {
	t, target := c.T, c.GetShard(US)
	row := target.Accounts.GetRow(c.GetKey(US, Alice))
	target.Accounts.SetNewest(c.GetKey(US, Alice), row, row.GetNewest(), size.postingCount)
	AddDeposits(c, 30)
	c.ArchiveSegment(US)
	logs, number := target.History.GetLogTable(), target.History.GetArchiveProgress().SealedCount
	arrivalsLength, subtotalsLength := history.GetEncodedLengths(size.arrivalCount, size.wideArrivalCount, size.subtotalCount)
	lengths := map[int]uint64{
		logs.GetIndex(history.LogStream, US): size.streamLength, logs.GetIndex(history.LogArrivals, 0): arrivalsLength,
		logs.GetIndex(history.LogSubtotals, 0): subtotalsLength,
	}
	c.ApplyEntry(target, ledger.AppendSeal(c.StartEntry(), number))
	for index, length := range lengths {
		target.History.Archive.Sealed[0].LogEnds[index] = length
	}
	c.ApplyEntry(target, ledger.AppendHorizon(ledger.AppendCatalog(nil, &wire.SegmentObjects{Shard: uint32(target.GetShard()), Number: uint64(number)}), number+1))

	state, files := new(wire.LedgerState), new(wire.LedgerFiles)
	encodedState, encodedFiles := takeCheckpoint(t, target)
	require.NoError(t, errors.Join(state.UnmarshalVT(encodedState), files.UnmarshalVT(encodedFiles)))
	require.Equal(t, state.ArrivalCount, files.Image.Start)
	state.ArrivalCount, state.WideArrivalCount, state.Archive.SubtotalsLength = size.arrivalCount, size.wideArrivalCount, subtotalsLength
	state.Origins[US].End.Offset, state.Base = size.streamLength, nil
	for index, length := range lengths {
		tailSize := length % storage.LogBlockPayloadSize
		files.Logs[index] = &wire.LogFile{Start: length - tailSize, Length: length, Tail: make([]byte, tailSize)}
	}
	getImageName := func() string { return history.GetFileName(target.GetShard(), fmt.Sprint("image-", files.Image.Start)) }
	oldImageName := getImageName()
	files.DeletedSegmentCount, files.Image.Start = uint64(number+1), size.arrivalCount
	require.NoError(t, target.Disk.Rename(oldImageName, getImageName()))

	directory := t.TempDir()
	names, err := target.Disk.List()
	require.NoError(t, err)
	for _, name := range names {
		content, err := storage.ReadContent(target.Disk, name)
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)))
	}
	disk, err := storage.NewOSFS(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	target.Options.FS = disk
	target.Ledger, err = ledger.Open(target.Options, wire.Marshal(state), wire.Marshal(files))
	require.NoError(t, err)
	c.FinishBackgroundWork(US)
}

func TestHistoryContinuesPastNarrowLimits(t *testing.T) {
	const depositCount = 600
	for name, size := range map[string]longHistory{
		"2^40 postings":              {arrivalCount: 1<<40 - 200, subtotalCount: 1 << 30, streamLength: 1 << 42, postingCount: 1<<40 - 400},
		"2^43 bytes":                 {arrivalCount: 1 << 37, subtotalCount: 1 << 30, streamLength: 1<<43 - 20_000, postingCount: 1 << 30},
		"2^40 subtotals, many parts": {arrivalCount: 1<<44 - 300, wideArrivalCount: 1 << 43, subtotalCount: 1<<40 - 10, streamLength: 1 << 47, postingCount: 1 << 43},
		"end of a part":              {arrivalCount: 1 << 39, subtotalCount: 1 << 30, streamLength: 12<<40/4096*storage.LogBlockPayloadSize - 20_000, postingCount: 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			c, dormantID := NewArchivingCluster(t), Alice
			for dormantID == Alice || ids.GetShard(dormantID, ShardCount) != ids.GetShard(Alice, ShardCount) {
				dormantID += "x"
			}
			c.RequireResult(NewOpening(dormantID, 5))
			timestamps := map[string]uint64{"before": c.RequireResult(NewDeposit("before", 1)).Timestamp}
			skipHistory(c, size)
			target, key := c.GetShard(US), c.GetKey(US, Alice)
			firstOrdinal, balance := target.Accounts.GetPostingCount(key)+1, c.GetAccount(US, Alice).Shares[US]
			getName := func(index int) string { return fmt.Sprintf("%064d", index) }
			for index := range depositCount {
				timestamps[getName(index)] = c.RequireResult(NewDeposit(getName(index), 1)).Timestamp
				require.NoError(t, target.Scheduler.RunAll())
			}
			c.RequireResult(NewWrite(postings.KindDeposit, dormantID, "late", 1, nil))
			require.Positive(t, target.History.EncodeState().WideArrivalCount)

			listPostings := func(key postings.AccountKey, first uint64) (records []postings.Record) {
				require.NoError(t, c.RepeatAfterMisses(func() (err error) {
					records, err = target.Index.ListPostings(key, first, depositCount/2)
					return err
				}))
				return records
			}
			reopenShard := func() {
				state, files := takeCheckpoint(t, target)
				var err error
				target.Ledger, err = ledger.Open(target.Options, state, files)
				require.NoError(t, err)
			}
			for _, changeStorage := range []func(){func() {}, reopenShard, func() { c.ArchiveSegment(US) }, reopenShard} {
				changeStorage()
				c.FinishBackgroundWork(US)
				for name, timestamp := range timestamps {
					require.Equal(t, timestamp, c.RequireResult(NewDeposit(name, 1)).Timestamp, "retry of %s", name)
				}
				require.Equal(t, balance.Add(money.NewSum(depositCount)), c.GetAccount(US, Alice).Shares[US])
				records := append(listPostings(key, firstOrdinal), listPostings(key, firstOrdinal+depositCount/2)...)
				require.Len(t, records, depositCount)
				for index, record := range records {
					require.Equal(t, getName(index), record.PaymentName.String())
				}
				records = listPostings(c.GetKey(US, dormantID), 1)
				require.Equal(t, []postings.Kind{postings.KindOpening, postings.KindDeposit}, []postings.Kind{records[0].Kind, records[1].Kind})
				ordinal := (firstOrdinal + depositCount - 1) / lookup.AnchorInterval * lookup.AnchorInterval
				require.NoError(t, c.RepeatAfterMisses(func() error {
					subtotal, err := target.Index.FindSubtotal(key, ordinal)
					if err == nil {
						require.Equal(t, [...]uint64{ordinal, size.arrivalCount + ordinal - firstOrdinal + 1}, [...]uint64{subtotal.Ordinal, uint64(subtotal.Link)})
					}
					return err
				}))
			}
		})
	}
}
