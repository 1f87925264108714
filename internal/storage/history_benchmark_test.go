package storage_test

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/storage"
)

const (
	historyPaymentCount = 10_000_000
	historyPayerCount   = 1_000_000
	historyPayeeCount   = 10_000
	historyPageSize     = 100
)

// historyStore is what a shard needs from its history. Every result is checked by the benchmark.
type historyStore interface {
	// appendPosting adds an account's posting with the given ordinal, from 1. A debit is also indexed by name.
	appendPosting(account, ordinal uint64, name, posting []byte, isDebit bool)
	finishBatch()
	// waitUntilIdle returns when no flush or compaction remains.
	waitUntilIdle()
	findPayment(account uint64, name []byte) (posting []byte)
	listPostings(account, firstOrdinal uint64, visit func(ordinal uint64, posting []byte))
}

// historyPayment is derived from its number. Payers are uniform, and payees about Zipf 1.0.
type historyPayment struct {
	payer, payee, amount uint64
	name                 []byte
}

func newHistoryPayment(number uint64, isOrdered bool) historyPayment {
	random := rand.NewPCG(number, 1)
	payment := historyPayment{
		payer:  historyPayeeCount + random.Uint64()%historyPayerCount,
		payee:  uint64(math.Pow(historyPayeeCount, float64(random.Uint64()>>11)/(1<<53))),
		amount: random.Uint64() % 10_000,
	}
	milliseconds := int64(number / 15) // 15,000 payments/s.
	if !isOrdered {
		milliseconds = int64(random.Uint64() >> 17)
	}
	payment.name = []byte(ids.MintOrdered("", time.UnixMilli(1<<40+milliseconds), random.Uint64)[1:])
	if !isOrdered {
		payment.name[8] = '_'
	}
	return payment
}

// A posting is its name, account, counterparty, timestamp and amount.
const postingSize = 22 + 4 + 4 + 8 + 2

func (p historyPayment) appendPosting(buffer []byte, account, counterparty, number uint64) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, p.name...), uint32(account))
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, uint32(counterparty)), 1<<60+number*66_667)
	return binary.LittleEndian.AppendUint16(buffer, uint16(p.amount))
}

func getPostingAccount(posting []byte) uint64 {
	return uint64(binary.LittleEndian.Uint32(posting[22:]))
}

// BenchmarkHistory stores 10 million transfers and queries them. Run it with -benchtime 1x.
func BenchmarkHistory(b *testing.B) {
	b.Run("random", func(b *testing.B) { benchmarkHistory(b, openLogHistory, false) })
	b.Run("ordered", func(b *testing.B) { benchmarkHistory(b, openLogHistory, true) })
}

func benchmarkHistory(b *testing.B, open func(b *testing.B, directory string) historyStore, isOrdered bool) {
	const lookupCount, pageCount, busyPayeeCount = 200_000, 2000, 1000
	directory := b.TempDir()
	store, postingCounts := open(b, directory), make([]uint64, historyPayeeCount+historyPayerCount)
	var posting []byte
	measurePhase(b, "posting", 2*historyPaymentCount, func() {
		for number := range uint64(historyPaymentCount) {
			payment := newHistoryPayment(number, isOrdered)
			postingCounts[payment.payer]++
			posting = payment.appendPosting(posting[:0], payment.payer, payment.payee, number)
			store.appendPosting(payment.payer, postingCounts[payment.payer], payment.name, posting, true)
			postingCounts[payment.payee]++
			posting = payment.appendPosting(posting[:0], payment.payee, payment.payer, number)
			store.appendPosting(payment.payee, postingCounts[payment.payee], payment.name, posting, false)
			if (number+1)%batchSize == 0 {
				store.finishBatch()
			}
		}
		store.waitUntilIdle()
	})
	b.ReportMetric(float64(measureDirectory(b, directory))/historyPaymentCount, "disk-B/payment")
	measurePhase(b, "absent", lookupCount, func() {
		for number := range uint64(lookupCount) {
			if payment := newHistoryPayment(historyPaymentCount+number, isOrdered); store.findPayment(payment.payer, payment.name) != nil {
				b.Fatalf("found absent payment %s", payment.name)
			}
		}
	})
	measurePhase(b, "present", lookupCount, func() {
		for range lookupCount {
			number := rand.Uint64N(historyPaymentCount)
			payment := newHistoryPayment(number, isOrdered)
			posting = payment.appendPosting(posting[:0], payment.payer, payment.payee, number)
			if !bytes.Equal(store.findPayment(payment.payer, payment.name), posting) {
				b.Fatalf("payment %s is missing or differs", payment.name)
			}
		}
	})
	measurePhase(b, "page", pageCount, func() {
		for range pageCount {
			payee := 1 + rand.Uint64N(busyPayeeCount)
			first, count := 1+rand.Uint64N(postingCounts[payee]-historyPageSize-anchorInterval), 0
			store.listPostings(payee, first, func(ordinal uint64, posting []byte) {
				if ordinal-first < historyPageSize && getPostingAccount(posting) == payee {
					count++
				}
			})
			require.Equal(b, historyPageSize, count)
		}
	})
}

func measureDirectory(b *testing.B, directory string) (size int64) {
	require.NoError(b, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
		return nil
	}))
	return size
}

const (
	arrivalSize    = 18
	anchorInterval = 128
)

// logHistory has the ledger's layout: a log of postings, a log of arrivals that chains each account's postings, and
// an index of payment names and of every 128th posting of an account.
type logHistory struct {
	b                  *testing.B
	scheduler          *concurrentScheduler
	postings, arrivals *storage.Log
	index              *storage.Index
	newest, candidates []uint64
	count              uint64
}

func openLogHistory(b *testing.B, directory string) historyStore {
	files, err := storage.NewOSFS(directory)
	require.NoError(b, err)
	h := &logHistory{b: b, scheduler: newConcurrentScheduler(b), newest: make([]uint64, historyPayeeCount+historyPayerCount)}
	h.postings, err = storage.OpenLog(files, h.scheduler, "postings", storage.LogState{})
	require.NoError(b, err)
	h.arrivals, err = storage.OpenLog(files, h.scheduler, "arrivals", storage.LogState{})
	require.NoError(b, err)
	h.index, err = storage.OpenIndex(files, h.scheduler, "index", nil, storage.IndexOptions{})
	require.NoError(b, err)
	return h
}

func newNameKey(account uint64, name []byte) storage.IndexKey {
	return storage.IndexKey{Hash: xxhash.Sum64(name) ^ account, Order: ids.GetOrder(name)}
}

func (h *logHistory) appendPosting(account, ordinal uint64, name, posting []byte, isDebit bool) {
	var arrival [arrivalSize]byte
	binary.LittleEndian.PutUint64(arrival[:], h.newest[account])
	binary.LittleEndian.PutUint64(arrival[8:], h.postings.GetLength())
	h.postings.Append(posting)
	h.arrivals.Append(arrival[:])
	h.count++
	h.newest[account] = h.count
	if isDebit {
		h.index.Insert(newNameKey(account, name), h.count)
	}
	if ordinal%anchorInterval == 0 {
		h.index.Insert(getKey(account<<32|ordinal, false), h.count)
	}
}

func (h *logHistory) finishBatch() {
	_, release := h.index.Checkpoint()
	release()
	h.scheduler.runUntilPending(8)
}

func (h *logHistory) waitUntilIdle() {
	h.postings.Sync(func(storage.LogState) {})
	h.arrivals.Sync(func(storage.LogState) {})
	h.scheduler.runUntilPending(0)
	h.finishBatch()
	h.scheduler.runUntilPending(0)
}

func (h *logHistory) readLog(log *storage.Log, offset uint64, length int) []byte {
	data, err := log.Read(offset, length)
	if err != nil {
		h.b.Fatal(err)
	}
	return data
}

func (h *logHistory) readArrival(link uint64) (previous, offset uint64) {
	arrival := h.readLog(h.arrivals, (link-1)*arrivalSize, arrivalSize)
	return binary.LittleEndian.Uint64(arrival), binary.LittleEndian.Uint64(arrival[8:])
}

func (h *logHistory) findLinks(key storage.IndexKey) []uint64 {
	var err error
	if h.candidates, err = h.index.Find(key, h.candidates[:0]); err != nil {
		h.b.Fatal(err)
	}
	return h.candidates
}

func (h *logHistory) findPayment(account uint64, name []byte) []byte {
	for _, link := range h.findLinks(newNameKey(account, name)) {
		_, offset := h.readArrival(link)
		if posting := h.readLog(h.postings, offset, postingSize); bytes.HasPrefix(posting, name) && getPostingAccount(posting) == account {
			return posting
		}
	}
	return nil
}

func (h *logHistory) listPostings(account, firstOrdinal uint64, visit func(uint64, []byte)) {
	last := firstOrdinal + historyPageSize - 1
	ordinal := (last + anchorInterval - 1) / anchorInterval * anchorInterval
	for link := h.findLinks(getKey(account<<32|ordinal, false))[0]; ordinal >= firstOrdinal; ordinal-- {
		var offset uint64
		if link, offset = h.readArrival(link); ordinal <= last {
			visit(ordinal, h.readLog(h.postings, offset, postingSize))
		}
	}
}
