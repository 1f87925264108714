package sim

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// archiveFault makes odd seeds archive tiny segments, in stores that fail and lose objects. It draws from a generator of its own.
const archiveFault = "archive"

// storeTimeout ends a request that hangs.
const storeTimeout = time.Second

var errStoreFault = errors.New("injected fault of the object store")

type storeFault int

const (
	storeHealthy storeFault = iota
	storeDown
	// storeHanging executes a request, but answers only with a timeout.
	storeHanging
	// storeLosingWrites acknowledges objects that it drops, truncates or damages.
	storeLosingWrites
	storeDamagingReads
	storeFaultCount
)

// objectStore is the archive of one region.
type objectStore struct {
	random  source
	objects map[string][]byte
	// A request takes minDelay, and up to maxDelay more.
	minDelay, maxDelay time.Duration
	fault              storeFault
	damage             objectDamage
	// isFaultPermanent keeps fault, or an entry of overrides, after the load.
	isFaultPermanent bool
	// truncatesRestorePoints makes the store keep only half of each object of a restore point.
	truncatesRestorePoints bool
	// unreadable has the objects whose reads fail with errStoreFault. Those with the value false recover when they are replaced.
	unreadable map[string]bool
	// overrides has what some nodes reach instead of this store, such as the directory below an unmounted file system.
	overrides map[config.NodeID]*objectStore
}

func newObjectStore(random source, maxDelay time.Duration) *objectStore {
	return &objectStore{
		random: random, objects: map[string][]byte{}, maxDelay: maxDelay, overrides: map[config.NodeID]*objectStore{},
		damage: objectDamage{spared: map[string]bool{}, originals: map[string][]byte{}},
	}
}

// addPrivateStore makes one node use an empty store of its own, until its entry in overrides is deleted.
func (o *objectStore) addPrivateStore(id config.NodeID) *objectStore {
	o.overrides[id] = newObjectStore(o.random, o.maxDelay)
	return o.overrides[id]
}

// enableArchive gives every region an object store. It must precede the start of the nodes' processes.
func (s *simulation) enableArchive(localHistory uint64, random source) {
	s.scenario.tuning.LocalHistory = localHistory
	for _, home := range s.regions {
		home.store = newObjectStore(random, drawLogUniform(random, 200*time.Microsecond, 20*time.Millisecond))
	}
	s.logger.Info("archive", "local_history", localHistory)
}

// drawArchive enables the archive if the options ask for that, and changes the faults of its stores during the load.
func (s *simulation) drawArchive() {
	if !slices.Contains(s.options.Faults, archiveFault) || s.options.Seed%2 == 0 {
		return
	}
	random := source{rand.New(rand.NewPCG(s.options.Seed, 1))}
	s.enableArchive(drawLogUniform[uint64](random, 8<<10, 512<<10), random)
	for index, home := range s.regions {
		var changeFault func()
		// Requests draw from random too, so only the rule that the first change is a fault gives a short run one for certain.
		changeFault = func() {
			if home.store.isFaultPermanent {
				return
			}
			if home.store.fault = storeHealthy; s.client.isLoading && (random.drawChance(0.3) || s.counters["sim_fault_"+archiveFault] == 0) {
				home.store.fault = storeFault(1 + random.IntN(int(storeFaultCount)-1))
				s.logger.Info("fault", "kind", archiveFault, "region", index, "store_fault", home.store.fault)
				s.counters["sim_fault_"+archiveFault]++
			}
			if s.client.isLoading {
				// Only one region depends on the others, so that no two lose the same bytes.
				home.store.damageUpload(index == 0 && s.countLastingRegions() > 1 && !s.operator.addition.isSecondRegion() && random.drawChance(0.5))
			}
			s.scheduleAfter(max(drawLogUniform(random, 50*time.Millisecond, 2*time.Second), s.client.suspendedUntil-s.now), changeFault)
		}
		changeFault()
	}
	s.drawNodeStoreFaults(source{rand.New(rand.NewPCG(s.options.Seed, 2))})
}

// drawNodeStoreFaults gives a third of the runs caches that are too small, and a third a node per region with a private store.
func (s *simulation) drawNodeStoreFaults(random source) {
	var injectFault func(home *region)
	switch cacheSize := drawLogUniform(random, 256<<10, 2<<20); random.IntN(3) {
	case 0:
		injectFault = func(home *region) {
			for _, target := range home.nodes {
				if target.process != nil && target.process.host != nil {
					target.process.host.GetArchive().SetSize(cacheSize)
					s.counters["sim_small_archive_caches"]++
				}
			}
		}
	case 1:
		injectFault = func(home *region) {
			if clear(home.store.overrides); s.client.isLoading && random.drawChance(0.5) {
				home.store.addPrivateStore(drawElement(random, home.servers...).id)
				s.counters["sim_private_stores"]++
			}
		}
	default:
		return
	}
	for _, home := range s.regions {
		var repeatFault func()
		repeatFault = func() {
			injectFault(home)
			s.scheduleAfter(max(drawLogUniform(random, 200*time.Millisecond, 3*time.Second), s.client.suspendedUntil-s.now), repeatFault)
		}
		repeatFault()
	}
}

// storeClient is the archive.Store of one process.
type storeClient struct {
	process *process
	store   *objectStore
}

// getArchive returns nil if the region has no object store.
func (p *process) getArchive() archive.Store {
	if store := p.s.regions[p.id.Region()].store; store != nil {
		return storeClient{p, store}
	}
	return nil
}

// runRequest calls execute at the store, even if the process has ended by then, and passes its error to done.
func (c storeClient) runRequest(execute func(store *objectStore) error, done func(err error)) {
	s, store := c.process.s, c.store
	if private := store.overrides[c.process.id]; private != nil && (s.client.isLoading || private.isFaultPermanent) {
		store = private
	}
	s.scheduleAfter(store.minDelay+store.random.drawUniform(store.maxDelay), func() {
		err, delay := errStoreFault, time.Duration(0)
		if !s.client.isLoading && !store.isFaultPermanent {
			store.fault = storeHealthy
		}
		if store.fault != storeDown {
			err = execute(store)
		}
		if store.fault == storeHanging {
			err, delay = errStoreFault, storeTimeout
		}
		s.scheduleAfter(delay, func() {
			if c.process.isAlive() {
				c.process.enqueueInput(func() { done(err) })
			}
		})
	})
}

func (o *objectStore) damageCopy(data []byte) []byte {
	if len(data) == 0 || o.random.drawChance(0.5) {
		return data[:len(data)/2]
	}
	data = slices.Clone(data)
	data[o.random.IntN(len(data))] ^= 1
	return data
}

// PutObject implements archive.Store.
func (c storeClient) PutObject(name string, data []byte, done func(err error)) {
	c.runRequest(func(store *objectStore) error {
		if store.truncatesRestorePoints && strings.Contains(name, "/slot-") {
			data = data[:len(data)/2]
		}
		if !store.unreadable[name] {
			delete(store.unreadable, name)
		}
		if store.observePut(name); store.fault != storeLosingWrites {
			store.objects[name] = slices.Clone(data)
		} else if store.random.drawChance(0.5) {
			store.objects[name] = store.damageCopy(data)
		}
		return nil
	}, done)
}

// GetRange implements archive.Store.
func (c storeClient) GetRange(name string, offset, length int, done func(data []byte, err error)) {
	var data []byte
	c.runRequest(func(store *objectStore) error {
		object, exists := store.objects[name]
		if _, isUnreadable := store.unreadable[name]; isUnreadable {
			return errStoreFault
		} else if !exists {
			return os.ErrNotExist
		}
		if data = object[min(offset, len(object)):min(offset+length, len(object))]; store.fault == storeDamagingReads {
			data = store.damageCopy(data)
		}
		return nil
	}, func(err error) {
		if err != nil {
			data = nil
		}
		done(data, err)
	})
}

// DeleteObject implements archive.Store.
func (c storeClient) DeleteObject(name string, done func(err error)) {
	c.runRequest(func(store *objectStore) error {
		delete(store.objects, name)
		return nil
	}, done)
}
