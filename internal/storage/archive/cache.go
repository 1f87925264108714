package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/storage"
)

const (
	// A Cache holds at most twice the sum of these sizes.
	pageGenerationSize    = 8 << 20
	excerptGenerationSize = 4 << 20
	// maxExcerptSize is the size of the largest read that is also cached by itself.
	maxExcerptSize = 2 << 10
	// entryOverhead approximates the memory of a map entry.
	entryOverhead = 96

	readAheadPageCount = 16
	maxFetchCount      = 128
	// slowFetchDelay is the age from which a request's readers may try another source.
	slowFetchDelay = 300 * time.Millisecond
)

// Miss is the error of a read whose data is not in the Cache. The reader must not have changed any state, and may repeat the read.
type Miss struct {
	// Shard is that of the reader.
	Shard int
	// IsFailing means that the last request for the data, or to the store, has failed.
	IsFailing bool
	// IsSlow means that the request for the data has taken slowFetchDelay, or that no request has ended for as long.
	IsSlow         bool
	fetch          *fetch
	ignoresFailure bool
	// alternative is nil, or another source whose end also ends the wait.
	alternative *fetch
}

// NewPendingMiss returns a Miss that ends with the call of finish.
func NewPendingMiss(shard int) (miss *Miss, finish func(err error)) {
	miss = &Miss{Shard: shard, fetch: new(fetch)}
	return miss, miss.fetch.notifyWaiters
}

// IgnoreFailure returns a Miss whose reader also repeats the read after an error, and when the request turns slow, since it has another source.
func (m *Miss) IgnoreFailure() *Miss {
	return &Miss{Shard: m.Shard, fetch: m.fetch, ignoresFailure: true}
}

// AddAlternative returns IgnoreFailure, for a Miss that also ends with other.
func (m *Miss) AddAlternative(other *Miss) *Miss {
	combined := m.IgnoreFailure()
	combined.alternative = other.fetch
	return combined
}

func (m *Miss) Error() string {
	return fmt.Sprintf("archived history of shard %d is not in the cache", m.Shard)
}

// Await calls done in a later turn: with nil if repeating the read may make progress, or with the error of the store. It must be
// called in the turn of the read.
func (m *Miss) Await(done func(err error)) {
	if !m.ignoresFailure {
		m.fetch.waiters = append(m.fetch.waiters, done)
		return
	}
	isDone := false
	repeatRead := func(error) {
		if !isDone {
			isDone = true
			done(nil)
		}
	}
	if m.alternative != nil {
		m.alternative.waiters = append(m.alternative.waiters, repeatRead)
	}
	if m.fetch.waiters = append(m.fetch.waiters, repeatRead); m.fetch.isRequest && !m.fetch.isSlow {
		m.fetch.slowWaiters = append(m.fetch.slowWaiters, repeatRead)
	}
}

// FindMiss returns the Miss that err wraps, or nil.
func FindMiss(err error) *Miss {
	miss, _ := errors.AsType[*Miss](err)
	return miss
}

// IgnoreMiss returns err unless it is a Miss. It serves readers that poll.
func IgnoreMiss(err error) error {
	if FindMiss(err) != nil {
		return nil
	}
	return err
}

// SelectError returns the first error that is no Miss, or else the first Miss. It combines the results of reads that are fetched together.
func SelectError(errs ...error) error {
	for _, err := range errs {
		if IgnoreMiss(err) != nil {
			return err
		}
	}
	return cmp.Or(errs...)
}

type fetch struct {
	waiters []func(err error)
	// workingSets have requested some of its pages.
	workingSets []*WorkingSet

	// The other fields are those of a request to the store. slowWaiters are called once isSlow is set.
	isRequest, isSlow, isFinished bool
	startTime                     time.Duration
	slowWaiters                   []func(err error)
}

func (f *fetch) notifyWaiters(err error) {
	waiters := f.waiters
	f.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}

// generations is a map of bounded size that evicts the entries that were not used during the last generation.
type generations[K comparable] struct {
	recent, older map[K][]byte
	size, maxSize int
}

func (g *generations[K]) find(key K) []byte {
	data := g.recent[key]
	if data == nil {
		if data = g.older[key]; data != nil {
			g.add(key, data)
		}
	}
	return data
}

func (g *generations[K]) add(key K, data []byte) {
	if g.recent == nil || g.size >= g.maxSize {
		g.recent, g.older, g.size = map[K][]byte{}, g.recent, 0
	}
	g.recent[key], g.size = data, g.size+len(data)+entryOverhead
}

// resultLength marks the excerptID of a result of ComputeOnce, whose offset is the key.
const resultLength = -1

type excerptID struct {
	Location
	offset uint64
	length int
}

// Cache serves a node's reads of archived segments without blocking.
//
// A reader repeats all its reads after each Miss. The postings of an account are scattered, so their pages might evict each
// other before it finishes. Short reads are therefore also cached by themselves, as excerpts.
type Cache struct {
	store    Store
	onFetch  func(objectName string, err error)
	pages    generations[pageID]
	excerpts generations[excerptID]

	// fetches has each page of the fetchCount requests in flight.
	fetches    map[pageID]*fetch
	fetchCount int
	// failedPages are not requested again before retryTime.
	failedPages map[pageID]bool
	retryTime   time.Duration
	// nextTick is the fetch of the reads that wait for time to pass, and queued of those that wait for fetchCount to fall.
	nextTick, queued fetch
	// waitForFetches is nil unless the cache is blocking. It returns the first error of a request.
	waitForFetches func() error
	// isFailing means that the store has not served the last request.
	isFailing bool
	// recentFetches has the requests that are not slow yet, oldest first.
	recentFetches []*fetch
	// now is the time of the last Tick, and activityTime when a request last ended or none was in flight.
	now, activityTime time.Duration
	// lossDeadline is until when ReportLostObject applies.
	lossDeadline time.Duration
	// damaged has the objects that TakeDamage has not returned yet.
	damaged []ObjectID
	// workingSet is nil outside RunAttempt.
	workingSet *WorkingSet
}

// NewCache returns an empty Cache, which calls onFetch with the result of each request.
func NewCache(store Store, onFetch func(objectName string, err error)) *Cache {
	c := &Cache{store: store, onFetch: onFetch, fetches: map[pageID]*fetch{}, failedPages: map[pageID]bool{}}
	c.pages.maxSize, c.excerpts.maxSize = pageGenerationSize, excerptGenerationSize
	return c
}

// SetSize limits the Cache to about size bytes.
func (c *Cache) SetSize(size int) { c.pages.maxSize, c.excerpts.maxSize = size/3, size/6 }

// GetPrefetchLimit returns the most that one scan should prefetch of a log, so that those of several do not evict each other.
func (c *Cache) GetPrefetchLimit() uint64 { return uint64(c.pages.maxSize / 8) }

// GetStore returns the store that c reads.
func (c *Cache) GetStore() Store { return c.store }

// NewMiss returns a Miss that ends at the next Tick.
func (c *Cache) NewMiss(shard int) *Miss { return &Miss{Shard: shard, fetch: &c.nextTick} }

// Tick ends the waits that depend on no request.
func (c *Cache) Tick(now time.Duration) {
	if len(c.failedPages) == 0 || now >= c.retryTime {
		clear(c.failedPages)
		c.retryTime = now + RetryDelay
	}
	wasSilent := c.isSilent()
	if c.now = now; c.fetchCount == 0 {
		c.activityTime = now
	}
	for len(c.recentFetches) > 0 && (c.recentFetches[0].isFinished || now >= c.recentFetches[0].startTime+slowFetchDelay) {
		oldest := c.recentFetches[0]
		c.recentFetches[0], c.recentFetches, oldest.isSlow = nil, c.recentFetches[1:], true
		for _, repeatRead := range oldest.slowWaiters {
			repeatRead(nil)
		}
	}
	if c.isSilent() && !wasSilent {
		c.queued.notifyWaiters(nil)
	}
	c.nextTick.notifyWaiters(nil)
}

func (c *Cache) isSilent() bool { return c.now >= c.activityTime+slowFetchDelay }

// IsStoreDown reports whether the store has failed the last request, or has left all requests unanswered for slowFetchDelay.
// A store that has lost an object counts as down too.
func (c *Cache) IsStoreDown() bool { return c.isFailing || c.isSilent() || c.now < c.lossDeadline }

// ReportLostObject is called after each further attempt to repair an object has failed.
func (c *Cache) ReportLostObject() { c.lossDeadline = c.now + timing.AlarmLifetime }

// resumeQueuedReads repeats the oldest reads until their requests reach the limit. Repeating all would take time in proportion to their number.
func (c *Cache) resumeQueuedReads() {
	if c.isFailing {
		c.queued.notifyWaiters(nil) // Their readers may have another source.
	}
	for len(c.queued.waiters) > 0 && c.fetchCount < maxFetchCount {
		done := c.queued.waiters[0]
		c.queued.waiters[0], c.queued.waiters = nil, c.queued.waiters[1:]
		done(nil)
	}
}

// ComputeOnce caches the short result of compute like an excerpt. It may depend only on key and on the bytes at location.
func (c *Cache) ComputeOnce(location Location, key uint64, compute func() ([]byte, error)) ([]byte, error) {
	id := excerptID{location, key, resultLength}
	if result := c.findExcerpt(id); result != nil {
		return result, nil
	}
	result, err := compute()
	if err == nil {
		stored := append([]byte{}, result...)
		c.excerpts.add(id, stored)
		c.workingSet.addExcerpt(id, stored)
	}
	return result, err
}

func (c *Cache) readCached(location Location, offset uint64, length int) ([]byte, error) {
	id := excerptID{location, offset, length}
	if data := c.findExcerpt(id); data != nil || length == 0 {
		return data, nil
	}
	first, last := offset/pagePayloadSize, (offset+uint64(length)-1)/pagePayloadSize
	var miss *Miss
	payloads := make([][]byte, 0, last+1-first)
	for page := (pageID{location, first}); page.index <= last; page.index++ {
		if payloads = append(payloads, c.findPage(page)); payloads[len(payloads)-1] == nil {
			isFailing := c.isFailing || c.failedPages[page] || (miss != nil && miss.IsFailing)
			miss = &Miss{Shard: location.Shard, IsFailing: isFailing, fetch: c.startFetch(page, last)}
			miss.IsSlow = miss.fetch.isSlow || c.isSilent()
		}
	}
	if miss != nil {
		c.requestPages(pageID{location, first}, last)
		return nil, miss
	}
	data, start := make([]byte, 0, length), int(offset%pagePayloadSize)
	for _, payload := range payloads {
		data, start = append(data, payload[min(start, len(payload)):min(start+length-len(data), len(payload))]...), 0
	}
	if len(data) < length {
		return nil, fmt.Errorf("read of %d bytes at offset %d is outside segment %+v", length, offset, location)
	}
	if c.workingSet.addExcerpt(id, data); length <= maxExcerptSize {
		c.excerpts.add(id, data)
	}
	return data, nil
}

// Prefetch starts to fetch the pages of a range that the Cache lacks.
func (c *Cache) Prefetch(location Location, offset, length uint64) {
	last := (offset + length - 1) / pagePayloadSize
	for page := (pageID{location, offset / pagePayloadSize}); length > 0 && page.index <= last; page.index++ {
		if c.pages.find(page) == nil {
			c.startFetch(page, last)
		}
	}
}

const maxDamagedObjects = 64

// ObserveRead records the result of a request for an object.
func (c *Cache) ObserveRead(id ObjectID, err error) {
	// Only a repair can tell an unreadable object from an outage, of which it gets the first failure.
	needsRepair := IsDamage(err) || err != nil && !c.isFailing
	c.isFailing = err != nil && !IsDamage(err)
	if needsRepair && id.Section != 0 && len(c.damaged) < maxDamagedObjects && !slices.Contains(c.damaged, id) {
		c.damaged = append(c.damaged, id)
	}
	c.onFetch(id.GetName(), err)
}

// TakeDamage returns the objects that isSelected accepts among those that reads have found damaged, missing or unreadable.
func (c *Cache) TakeDamage(isSelected func(id ObjectID) bool) (taken []ObjectID) {
	c.damaged = slices.DeleteFunc(c.damaged, func(id ObjectID) bool {
		isTaken := isSelected(id)
		if isTaken {
			taken = append(taken, id)
		}
		return isTaken
	})
	return taken
}

// startFetch returns the fetch of page. A new one also covers the object's pages up to lastIndex, and more for a scan.
func (c *Cache) startFetch(page pageID, lastIndex uint64) *fetch {
	if running := c.fetches[page]; running != nil {
		return running
	}
	if c.failedPages[page] {
		return &c.nextTick
	}
	if c.fetchCount >= maxFetchCount {
		return &c.queued
	}
	if c.pages.find(pageID{page.Location, page.index - 1}) != nil {
		lastIndex += readAheadPageCount
	}
	started, end := &fetch{isRequest: true, startTime: c.now}, page
	if c.waitForFetches == nil {
		c.recentFetches = append(c.recentFetches, started)
	}
	for ; end.index <= lastIndex && end.index/pagesPerObject == page.index/pagesPerObject && c.fetches[end] == nil; end.index++ {
		c.fetches[end] = started
	}
	c.fetchCount++
	name := page.getObjectName()
	c.store.GetRange(name, int(page.index%pagesPerObject)*PageSize, int(end.index-page.index)*PageSize, func(data []byte, err error) {
		c.fetchCount, c.activityTime, started.isFinished = c.fetchCount-1, c.now, true
		for next := page; next != end; next.index++ {
			// Otherwise the reader would at once request the range again from each of its later pages.
			if delete(c.fetches, next); err != nil && !IsDamage(err) {
				c.failedPages[next] = true
			}
			size := min(len(data), PageSize)
			if payload := next.verifyPage(data[:size]); payload != nil {
				payload = slices.Clone(payload)
				c.pages.add(next, payload)
				for _, set := range started.workingSets {
					set.addPage(next, payload)
				}
			} else if next == page && err == nil {
				err = fmt.Errorf("page %d has a bad checksum: %w", page.index%pagesPerObject, storage.ErrCorrupt)
			}
			data = data[size:]
		}
		if err != nil {
			c.failedPages[page], err = true, fmt.Errorf("read %s: %w", name, err)
		}
		c.ObserveRead(page.getObject(), err)
		started.notifyWaiters(err)
		c.resumeQueuedReads()
	})
	return started
}
