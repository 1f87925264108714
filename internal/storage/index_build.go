package storage

import (
	"cmp"
	"slices"
)

const (
	// stepsPerMemtable sizes the steps of a build: 4,096 entries by default.
	stepsPerMemtable = 32
	// stepsPerMemtableWhileBehind sizes the steps of a build that runs one per turn of the event loop.
	stepsPerMemtableWhileBehind = 8
	// syncIntervalEntries keeps a large merge from leaving a large write-back behind.
	syncIntervalEntries = 256 << 10
)

// runBuild is a flush or a merge in progress. It runs in steps, and the steps of other builds run between them.
type runBuild struct {
	output *run
	// A merge has inputs, and a flush has a table.
	inputs      []*run
	table       *memtable
	isScheduled bool

	// Owned by LaneBulk while a step is scheduled.
	stream          entryStream
	writer          *runWriter
	unsyncedCount   int
	isDrained       bool
	isFinished      bool
	writtenChecksum uint64
}

// runStep writes about entryCount entries, or creates, syncs or finishes the output.
func (b *runBuild) runStep(fs FS, entryCount int) (err error) {
	switch {
	case b.writer == nil:
		b.writer, err = newRunWriter(fs, b.output)
		return err
	case b.isDrained:
		b.isFinished = true
		return b.writer.finishRun(fs)
	case b.unsyncedCount >= syncIntervalEntries:
		b.unsyncedCount = 0
		return b.output.file.Sync()
	}
	for end := b.unsyncedCount + entryCount; b.unsyncedCount < end; {
		batch, err := b.stream.readBatch()
		if err != nil {
			return err
		}
		if b.isDrained = len(batch) == 0; b.isDrained {
			return cmp.Or(b.verifyFlush(), b.writer.writeRemainder())
		}
		if err := b.writer.addEntries(batch); err != nil {
			return err
		}
		for _, entry := range batch {
			b.writtenChecksum += entry.getChecksum()
		}
		b.unsyncedCount += len(batch)
	}
	return nil
}

// runUntilSync runs steps up to and including the next one that syncs.
func (b *runBuild) runUntilSync(fs FS) error {
	for isSync := false; !isSync; {
		isSync = b.isDrained || b.unsyncedCount >= syncIntervalEntries
		if err := b.runStep(fs, syncIntervalEntries); err != nil {
			return err
		}
	}
	return nil
}

// HasPendingStep reports whether StartStep has work.
func (x *Index) HasPendingStep() bool {
	return !x.isClosed && (x.remover.HasPendingStep() || slices.ContainsFunc(x.builds, x.canStartStep))
}

// StartStep schedules one short step of the smallest build, which is due first, or of a removal.
func (x *Index) StartStep() {
	var next *runBuild
	for _, build := range x.builds {
		if x.canStartStep(build) && (next == nil || build.output.entryCount < next.output.entryCount) {
			next = build
		}
	}
	if x.remover.HasPendingStep() && (next == nil || len(next.inputs) > 0) {
		x.remover.StartStep(x.fs, x.scheduler, LaneBulk)
	} else if next != nil {
		x.scheduleStep(next, stepsPerMemtable)
	}
}

// scheduleStep schedules a step whose size is that of a memtable over divisor.
func (x *Index) scheduleStep(build *runBuild, divisor int) {
	x.scheduleBuild(build, func() error { return build.runStep(x.fs, divideRoundingUp(x.memtableEntries, divisor)) })
}

// canStartStep makes flushes finish in order, so that the runs cover a prefix of the values.
func (x *Index) canStartStep(build *runBuild) bool {
	return !build.isScheduled && (len(build.inputs) > 0 || build.table == x.flushing[0])
}

// isBehind reports whether half of the input of the next build on the same level has arrived.
func (x *Index) isBehind(build *runBuild) bool {
	if len(build.inputs) == 0 {
		return len(x.active.entries) >= x.memtableEntries/2
	}
	index := slices.Index(x.runs, build.inputs[0]) + len(build.inputs)*3/2 - 1
	return !x.isCompact && index < len(x.runs) && x.runs[index].level == build.inputs[0].level
}

// continueUnpacedBuilds schedules the builds that must not wait for StartStep.
func (x *Index) continueUnpacedBuilds() {
	for _, build := range x.builds {
		switch {
		case !x.canStartStep(build):
		case !x.isPaced || len(x.flushing) > 1:
			x.scheduleBuild(build, func() error { return build.runUntilSync(x.fs) })
		case x.isBehind(build):
			x.scheduleStep(build, stepsPerMemtableWhileBehind)
		}
	}
}

func (x *Index) scheduleBuild(build *runBuild, work func() error) {
	build.isScheduled = true
	x.scheduler.Schedule(LaneBulk, work, func() {
		if build.isScheduled = false; x.isClosed {
			return
		}
		if build.isFinished {
			x.adoptOutput(build)
			x.startMerges()
		}
		x.continueUnpacedBuilds()
	})
}

// adoptOutput replaces the memtable or the inputs of a finished build with its run.
func (x *Index) adoptOutput(build *runBuild) {
	x.builds = slices.DeleteFunc(x.builds, func(other *runBuild) bool { return other == build })
	if len(build.inputs) == 0 {
		table := x.flushing[0]
		x.flushing = slices.Delete(x.flushing, 0, 1)
		clear(table.slots)
		x.spare = &memtable{entries: table.entries[:0], slots: table.slots}
		x.runs, x.covered, build.output.limit = append(x.runs, build.output), table.covered, table.covered
		return
	}
	build.output.limit = build.inputs[len(build.inputs)-1].limit
	start := slices.Index(x.runs, build.inputs[0])
	x.runs = slices.Replace(x.runs, start, start+len(build.inputs), build.output)
	x.retireRuns(build.inputs...)
}

// retireRuns closes runs, and removes their files after the next checkpoint.
func (x *Index) retireRuns(runs ...*run) {
	for _, r := range runs {
		x.obsoleteNames = append(x.obsoleteNames, r.name)
	}
	x.scheduler.Schedule(LaneBulk, func() error { return closeRuns(runs) }, nil)
}
