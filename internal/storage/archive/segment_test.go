package archive

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive/archivetest"
)

// testSegment has two parity groups of streams. Its checksums of those cross a page boundary.
type testSegment struct {
	Segment
	t        *testing.T
	store    *archivetest.Store
	upload   *SegmentUpload
	sections [dataSectionCount][]byte
	now      time.Duration
}

func startTestSegment(t *testing.T) *testSegment {
	s := &testSegment{t: t, store: archivetest.NewStore()}
	s.Segment = Segment{Location{Shard: 1, Number: 2, UploadID: 3}, [...]uint64{9*objectPayloadSize + 5, 3*pagePayloadSize - 6, 100}}
	s.upload = NewSegmentUpload(s.store, s.Location)
	for index, size := range s.Sizes {
		s.sections[index] = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(s.sections[index])
		for part := range slices.Chunk(s.sections[index], 100_000) {
			s.upload.Append(Section(index+1), part)
		}
	}
	s.upload.Close()
	return s
}

func newTestSegment(t *testing.T) *testSegment {
	s := startTestSegment(t)
	s.runUntil(s.upload.IsVerified)
	return s
}

func (s *testSegment) runUntil(isDone func() bool) {
	for deadline := s.now + time.Minute; !isDone(); s.now += RetryDelay {
		require.Less(s.t, s.now, deadline)
		s.store.RunRound()
	}
}

func (s *testSegment) repairObject(id ObjectID, peerStreams []byte) (repair *Repair, err error) {
	repair = StartRepair(s.store, s.Segment, id, func(offset uint64, length int, done func([]byte, error)) {
		done(peerStreams[offset:][:length], nil)
	})
	s.runUntil(func() (isFinished bool) {
		isFinished, err = repair.Tick(s.now)
		return isFinished
	})
	return repair, err
}

func (s *testSegment) getObject(section Section, index uint64) ObjectID {
	return ObjectID{s.SelectSection(section), index}
}

func TestUploadRepeatsAnObjectThatReadsBackWrong(t *testing.T) {
	s := startTestSegment(t)
	s.store.RunRound()
	s.store.Objects[s.getObject(SectionLocal, 0).GetName()][7]++
	for s.store.RunRound() {
	}
	require.False(t, s.upload.IsVerified())
	s.runUntil(func() bool { return s.upload.Tick(s.now) >= 0 && s.upload.IsVerified() })
	require.Equal(t, newTestSegment(t).store.Objects, s.store.Objects)
}

func TestCacheReadsRangesAndReportsDamage(t *testing.T) {
	s := newTestSegment(t)
	cache := NewCache(s.store, func(string, error) {})
	const offset, length = objectPayloadSize - 10, 2 * PageSize
	_, err := cache.Read(s.SelectSection(SectionStreams), offset, length)
	require.NotNil(t, FindMiss(err))
	s.store.RunRound()
	data, err := cache.Read(s.SelectSection(SectionStreams), offset, length)
	require.NoError(t, err)
	require.Equal(t, s.sections[0][offset:][:length], data)

	damaged := s.getObject(SectionLocal, 0)
	s.store.Objects[damaged.GetName()][0]++
	_, err = cache.Read(damaged.Location, 0, 1)
	FindMiss(err).Await(func(fetchErr error) { err = fetchErr })
	s.store.RunRound()
	require.True(t, IsDamage(err), "%v", err)
	require.Equal(t, []ObjectID{damaged}, cache.TakeDamage(func(id ObjectID) bool { return id.Shard == s.Shard }))
}

func TestEachObjectIsRepairedFromParity(t *testing.T) {
	s := newTestSegment(t)
	require.Len(t, s.ListObjects(), len(s.store.Objects))
	for index, id := range s.ListObjects() {
		expected := s.store.Objects[id.GetName()]
		if delete(s.store.Objects, id.GetName()); index%2 == 0 {
			s.store.Objects[id.GetName()] = expected[:len(expected)-1]
		}
		repair, err := s.repairObject(id, nil)
		require.NoError(t, err)
		require.True(t, repair.HasWritten())
		require.True(t, slices.Equal(expected, s.store.Objects[id.GetName()]), "object %s", id.GetName())
	}
}

// unreadableStore fails the reads of one object until that is replaced.
type unreadableStore struct {
	*archivetest.Store
	unreadableName string
}

func (s *unreadableStore) GetRange(name string, offset, length int, done func(data []byte, err error)) {
	s.Store.GetRange(name, offset, length, func(data []byte, err error) {
		if name == s.unreadableName {
			data, err = nil, errors.New("500 InternalError")
		}
		done(data, err)
	})
}

func (s *unreadableStore) PutObject(name string, data []byte, done func(err error)) {
	if s.Store.PutObject(name, data, done); name == s.unreadableName {
		s.unreadableName = ""
	}
}

func TestObjectWhoseReadsKeepFailingIsRepaired(t *testing.T) {
	s := newTestSegment(t)
	id := s.getObject(SectionLocal, 0)
	expected := slices.Clone(s.store.Objects[id.GetName()])
	repair := StartRepair(&unreadableStore{s.store, id.GetName()}, s.Segment, id, nil)
	s.runUntil(func() bool {
		isFinished, _ := repair.Tick(s.now)
		return isFinished
	})
	require.True(t, repair.HasWritten())
	require.True(t, slices.Equal(expected, s.store.Objects[id.GetName()]))
}

// A repair that never ends keeps the shard's others from starting.
func TestRepairEndsIfTheRewrittenObjectStaysUnreadable(t *testing.T) {
	s := newTestSegment(t)
	id := s.getObject(SectionLocal, 0)
	store := &unreadableStore{s.store, id.GetName()}
	repair := StartRepair(store, s.Segment, id, nil)
	var err error
	s.runUntil(func() (isFinished bool) {
		isFinished, err = repair.Tick(s.now)
		store.unreadableName = id.GetName()
		return isFinished
	})
	require.ErrorIs(t, err, ErrRepairNotVerified)
	require.False(t, repair.HasWritten())
}

func TestRepairDuringAnOutageAsksNoPeer(t *testing.T) {
	s := newTestSegment(t)
	s.store.IsDown = true
	repair, err := s.repairObject(s.getObject(SectionStreams, 0), s.sections[0])
	require.ErrorIs(t, err, archivetest.ErrDown)
	require.False(t, repair.IsFromPeer)
	require.Zero(t, repair.Blocker)
}

func TestStreamsAreRepairedFromAPeerWhoseBytesMatch(t *testing.T) {
	s := newTestSegment(t)
	expected := maps.Clone(s.store.Objects)
	lost := slices.DeleteFunc(s.ListObjects(), func(id ObjectID) bool { return id.Section%dataSectionCount != SectionStreams })
	for _, id := range lost {
		delete(s.store.Objects, id.GetName())
	}
	_, err := s.repairObject(lost[0], make([]byte, s.Sizes[0]))
	require.ErrorContains(t, err, "another checksum")
	for _, id := range lost {
		_, err := s.repairObject(id, s.sections[0])
		require.NoError(t, err)
	}
	require.True(t, maps.EqualFunc(expected, s.store.Objects, slices.Equal))
}

func TestRepairNamesTheSecondDamagedObjectOfAGroup(t *testing.T) {
	s := newTestSegment(t)
	local, parity := s.getObject(SectionLocal, 0), s.getObject(SectionLocal+dataSectionCount, 0)
	delete(s.store.Objects, local.GetName())
	delete(s.store.Objects, parity.GetName())
	repair, err := s.repairObject(local, nil)
	require.Error(t, err)
	require.Equal(t, parity, repair.Blocker)
}

func TestScrubFindsAFlippedBit(t *testing.T) {
	s, random := newTestSegment(t), rand.New(rand.NewPCG(1, 2))
	scrubAll := func() (err error) {
		for _, id := range slices.Repeat(s.ListObjects(), 50) {
			s.ScrubObject(s.store, id, random, func(scrubErr error) { err = errors.Join(err, scrubErr) })
			s.store.RunRound()
		}
		return err
	}
	require.NoError(t, scrubAll())
	s.store.Objects[s.getObject(SectionStreams, 3).GetName()][MaxObjectSize-1] ^= 1
	require.True(t, IsDamage(scrubAll()))
}

func TestPollingReaderRepeatsEachRequestOncePerRetryDelay(t *testing.T) {
	s, requestCount := newTestSegment(t), 0
	s.store.IsDown = true
	cache := NewCache(s.store, func(string, error) { requestCount++ })
	for now := time.Duration(0); now < 3*RetryDelay; now += RetryDelay / 10 {
		cache.Tick(now)
		_, err := cache.Read(s.SelectSection(SectionStreams), 0, 100)
		require.NotNil(t, FindMiss(err))
		cache.Prefetch(s.SelectSection(SectionStreams), 0, objectPayloadSize)
		s.store.RunRound()
	}
	require.Equal(t, 2*3, requestCount)
}

// The readers need more requests than may be in flight, and more pages than the cache holds.
func TestManyReadersEachRepeatTheirReadAtMostTwice(t *testing.T) {
	const readerCount = 3 * pageGenerationSize / PageSize
	store, location := archivetest.NewStore(), Location{UploadID: 1}
	upload := NewUpload(store, location)
	for index := range readerCount {
		upload.Append(slices.Repeat([]byte{byte(index)}, pagePayloadSize))
	}
	for upload.Close(); !upload.IsVerified(); {
		store.RunRound()
	}
	cache, attemptCount := NewCache(store, func(string, error) {}), 0
	var readPage func(index uint64)
	readPage = func(index uint64) {
		result, err := cache.ComputeOnce(location, index, func() ([]byte, error) {
			attemptCount++
			page, err := cache.Read(location, index*pagePayloadSize, pagePayloadSize)
			return page[:min(len(page), int(index%2))], err
		})
		if miss := FindMiss(err); miss != nil {
			miss.Await(func(error) { readPage(index) })
		} else {
			require.Equal(t, slices.Repeat([]byte{byte(index)}, int(index%2)), result, "error: %v", err)
		}
	}
	readAll := func() int {
		attemptCount = 0
		for index := range uint64(readerCount) {
			readPage(index)
		}
		for store.RunRound() {
			cache.Tick(0)
		}
		return attemptCount
	}
	require.LessOrEqual(t, readAll(), 3*readerCount)
	require.Zero(t, readAll(), "attempts once all results are cached")
}

func TestAbandonedUploadDeletesItsObjects(t *testing.T) {
	s := startTestSegment(t)
	s.runUntil(func() bool {
		s.store.IsDown = s.store.RoundCount%3 == 2
		return s.upload.DeleteObjects(s.now)
	})
	require.Empty(t, s.store.Objects)
}
