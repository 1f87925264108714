package storage

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxIndexSpan is the limit on the distance between the values in an Index, since a run stores only their low 40 bits.
	MaxIndexSpan = 1 << 40
	// IndexHashBits is the number of high bits of a hash by which an Index is sure to tell keys apart.
	IndexHashBits = 48

	defaultMemtableEntries = 128 << 10
	runNameInfix           = ".run-"
)

// IndexKey is the key of an Index.
type IndexKey struct {
	// Hash is uniform over its high 32 bits at least.
	Hash uint64
	// Order is a function of the hashed key: the time in a time-ordered ID, or 0.
	Order uint64
}

// IndexOptions configures an Index.
type IndexOptions struct {
	// MemtableEntries is the number of entries at which the memtable is flushed. 0 selects 131,072.
	MemtableEntries int
	// DiscardRuns makes OpenIndex remove all runs, so that the caller inserts every value again. Their names are not reused.
	DiscardRuns bool
	// RunLimits is the result of ListRunLimits at the checkpoint, if that is known.
	RunLimits []uint64
	// IsPaced makes flushes, merges and removals wait for calls of StartStep, unless the inserts outrun them.
	IsPaced bool
	// IsCompact suits many entries per value. It selects runs of about 4 bytes per entry, whose number does not grow. They ignore the
	// last of the IndexHashBits, and may have some entries of the value GetCoveredLimit.
	IsCompact bool
}

// Index is an on-disk multimap from hashes to values. Only whole runs are deleted.
//
// Entries collect in a memtable, which is flushed to an immutable run. Runs of one level are merged into a run of the
// next, so their number is logarithmic in the entry count, and memory holds only a few integers for each. A lookup
// probes the filter of each run whose range of orders contains the key's: for a new time-ordered ID, of none.
//
// The index has no log of its own. Values never decrease and a memtable ends only between two values, so the runs hold
// exactly the values below GetCoveredLimit. After a restart the caller inserts the others again.
type Index struct {
	fs              FS
	scheduler       Scheduler
	prefix          string
	memtableEntries int
	isPaced         bool
	isCompact       bool

	active       *memtable
	flushing     []*memtable // oldest first
	spare        *memtable   // flushed and empty, or nil; the page faults of a new one stall the event loop
	lastValue    uint64
	runs         []*run // durable, oldest first; levels never increase
	builds       []*runBuild
	copy         *IndexCopy // nil unless one is running
	covered      uint64
	nextRunID    uint64
	lookupBuffer [lookupBlockCount * runBlockSize]byte
	prefetched   prefetchedKeys

	obsoleteNames []string // runs that were merged away, but that a durable checkpoint may list
	removedCount  int      // names removed from the front of obsoleteNames so far
	remover       Remover
	isClosed      bool
}

// OpenIndex opens the index that state, a result of Checkpoint, describes. A nil state is an empty index. Its files are
// named prefix + ".run-" + a number, and those that state does not list are removed.
func OpenIndex(fs FS, s Scheduler, prefix string, state []byte, o IndexOptions) (*Index, error) {
	x := &Index{fs: fs, scheduler: s, prefix: prefix, memtableEntries: o.MemtableEntries, isPaced: o.IsPaced, isCompact: o.IsCompact, active: &memtable{}}
	if x.memtableEntries <= 0 {
		x.memtableEntries = defaultMemtableEntries
	}
	if err := x.restoreState(state, o.DiscardRuns); err != nil {
		return nil, errors.Join(fmt.Errorf("open index %s: %w", prefix, err), closeRuns(x.runs))
	}
	for index, r := range x.runs {
		if r.limit = x.covered; len(o.RunLimits) == len(x.runs) {
			r.limit = o.RunLimits[index]
		}
	}
	x.startMerges()
	x.continueUnpacedBuilds()
	return x, nil
}

func (x *Index) restoreState(encoded []byte, discardRuns bool) error {
	state, err := decodeIndexState(encoded, x.isCompact)
	if err != nil {
		return err
	}
	if discardRuns {
		state = indexState{nextRunID: state.nextRunID}
	}
	x.covered, x.lastValue, x.nextRunID = state.covered, state.covered, state.nextRunID
	listed := map[string]bool{}
	for _, info := range state.runs {
		r := x.newRun(info)
		if r.file, _, err = openRequired(x.fs, r.name, int64(r.getFilterBlockCount()+r.blockCount)*runBlockSize); err != nil {
			return err
		}
		x.runs, listed[r.name] = append(x.runs, r), true
		if err := r.mapFilter(); err != nil {
			return err
		}
	}
	return removeUnlisted(x.fs, x.prefix+runNameInfix, listed)
}

func (x *Index) newRun(info runInfo) *run {
	name := fmt.Sprintf("%s%s%06d", x.prefix, runNameInfix, info.id)
	return &run{runInfo: info, name: name, seed: getNameSeed(name), isCompact: x.isCompact}
}

// allocateRun returns the output of a flush or merge, with the next ID.
func (x *Index) allocateRun(info runInfo) *run {
	info.id = x.nextRunID
	x.nextRunID++
	return x.newRun(info)
}

// Insert stores value under key. It panics if value is below the previous value or GetCoveredLimit.
func (x *Index) Insert(key IndexKey, value uint64) {
	if value < x.lastValue {
		panic(fmt.Sprintf("index %s: value %d is below %d", x.prefix, value, x.lastValue))
	}
	if len(x.active.entries) >= x.memtableEntries && (value > x.lastValue || x.isCompact) {
		x.flushMemtable(value)
	}
	x.lastValue = value
	if x.active.insert(key, value); len(x.active.entries) == x.memtableEntries/2 {
		x.continueUnpacedBuilds()
	}
}

// SetMemtableEntries changes IndexOptions.MemtableEntries.
func (x *Index) SetMemtableEntries(entryCount int) { x.memtableEntries = entryCount }

// flushMemtable starts the write of the active memtable, which ends below the value covered.
func (x *Index) flushMemtable(covered uint64) {
	table := x.active
	table.covered = covered
	table.fillSlots() // From here on, lookups do not modify the table.
	x.flushing = append(x.flushing, table)
	if x.active, x.spare = x.spare, nil; x.active == nil {
		x.active = &memtable{}
		x.active.reserveEntries(x.memtableEntries)
	}
	values := valueRange{table.entries[0].value, table.entries[len(table.entries)-1].value}
	output := x.allocateRun(runInfo{entryCount: uint64(len(table.entries)), orders: table.orders, values: values})
	x.builds = append(x.builds, &runBuild{output: output, table: table, stream: &memtableReader{table: table}})
	x.continueUnpacedBuilds()
}

// Find appends every value stored under key to values, newest first. Values of other keys whose hashes agree in
// IndexHashBits may be among them.
func (x *Index) Find(key IndexKey, values []uint64) ([]uint64, error) {
	return x.findValues(key, values, 1)
}

// findValues is Find, and adds probeWeight to the probeCount of each run that it probes.
func (x *Index) findValues(key IndexKey, values []uint64, probeWeight uint64) ([]uint64, error) {
	start := len(values)
	values = x.active.findValues(key, values)
	for _, table := range x.flushing {
		values = table.findValues(key, values)
	}
	prefetchedMask := x.prefetched.takeMask(key.Hash)
	for _, r := range x.runs {
		if r.orders.contains(key.Order) {
			if r.probeCount += probeWeight; r.excludedKeys&prefetchedMask != 0 {
				continue
			}
			var err error
			if values, err = r.findValues(key.Hash, values, x.lookupBuffer[:]); err != nil {
				return values[:start], err
			}
		}
	}
	if found := values[start:]; len(found) > 1 {
		slices.Sort(found)
		slices.Reverse(found)
	}
	return values, nil
}

// GetCoveredLimit returns the value below which all entries are in durable runs. Right after OpenIndex, the index has no entry
// at or above it.
func (x *Index) GetCoveredLimit() uint64 {
	return x.covered
}

// Checkpoint returns a state for OpenIndex that lists the durable runs. It does not flush the memtable. The caller
// calls release once state is durable, which removes the runs that were merged away before this call. A checkpoint may
// be abandoned without release.
func (x *Index) Checkpoint() (state []byte, release func()) {
	current := indexState{covered: x.covered, nextRunID: x.nextRunID}
	for _, r := range x.runs {
		current.runs = append(current.runs, r.runInfo)
	}
	obsoleteCount := x.removedCount + len(x.obsoleteNames)
	return encodeIndexState(current, x.isCompact), func() {
		if count := obsoleteCount - x.removedCount; count > 0 && !x.isClosed {
			if x.isPaced {
				x.remover.AddFiles(x.obsoleteNames[:count]...)
			} else {
				x.scheduleRemoval(x.obsoleteNames[:count])
			}
			x.obsoleteNames, x.removedCount = x.obsoleteNames[count:], obsoleteCount
		}
	}
}

// scheduleRemoval schedules one step per file, because removing a large file is slow.
func (x *Index) scheduleRemoval(names []string) {
	for _, name := range names {
		x.scheduler.Schedule(LaneBulk, func() error { return removeIfPresent(x.fs, name) }, nil)
	}
}

// Close abandons the flushes and merges in progress and closes the files after the scheduled work. Only Close and Remove may be
// called afterwards.
func (x *Index) Close() {
	if !x.isClosed {
		x.isClosed = true
		runs := x.listAllRuns()
		x.scheduler.Schedule(LaneBulk, func() error { return closeRuns(runs) }, nil)
	}
}

// Remove closes the index and deletes its files after the scheduled work.
func (x *Index) Remove() {
	x.Close()
	x.scheduleRemoval(slices.Concat(x.remover.names, x.obsoleteNames))
	for _, r := range x.listAllRuns() {
		x.scheduleRemoval([]string{r.name})
	}
}

// listAllRuns returns the durable runs, and the outputs of the builds and of the copy.
func (x *Index) listAllRuns() []*run {
	runs := slices.Clone(x.runs)
	for _, build := range x.builds {
		runs = append(runs, build.output)
	}
	if x.copy != nil {
		runs = append(runs, x.copy.runs...)
	}
	return runs
}

func closeRuns(runs []*run) error {
	var err error
	for _, r := range runs {
		if r.file != nil { // The first step of a build creates the file.
			err = errors.Join(err, r.file.Close())
		}
	}
	return err
}
