package checkpoint

import "woodhaven.example/escrowdb/internal/storage"

// fileSteps is the state of the work on files that waits for RunFileStep.
type fileSteps struct {
	// syncs holds a call for each log that a checkpoint waits for.
	syncs        []func()
	imageRemover storage.Remover
	stepCount    int
}

type fileTask int

const (
	taskIndex fileTask = iota
	taskSync
	taskImage
	taskImageRemoval
	taskFilter
	taskFreeHistory
	taskCompaction
)

// fileTaskOrder gives the index every other step, since only its backlog slows payments down.
var fileTaskOrder = [...]fileTask{
	taskIndex, taskSync, taskIndex, taskImage, taskIndex, taskImageRemoval, taskIndex, taskFilter, taskIndex, taskFreeHistory, taskIndex, taskCompaction,
}

// findFileTask returns the next task that can run a step, and the number of tasks before it that cannot.
func (f *Files) findFileTask() (task fileTask, skippedCount int, found bool) {
	isReady := [...]bool{
		taskIndex: f.index.Keys.HasPendingStep(), taskFilter: f.findPendingFilter() != nil, taskSync: len(f.steps.syncs) > 0,
		taskImage: f.canContinueImage(), taskImageRemoval: f.steps.imageRemover.HasPendingStep(), taskFreeHistory: f.findFreeableLog() != nil,
		taskCompaction: f.accounts.NeedsCompaction() && f.IsCurrent(),
	}
	for skippedCount := range fileTaskOrder {
		if task := fileTaskOrder[(f.steps.stepCount+skippedCount)%len(fileTaskOrder)]; isReady[task] {
			return task, skippedCount, true
		}
	}
	return 0, 0, false
}

// findPendingFilter returns a filter that can run a step, or nil.
func (f *Files) findPendingFilter() *storage.Index {
	for _, filter := range [...]*storage.Index{f.index.Filter.Index, f.index.RebuiltFilter.Index} {
		if filter.HasPendingStep() {
			return filter
		}
	}
	return nil
}

// findFreeableLog returns a history log that can run a step of freeing its deleted blocks, or nil.
func (f *Files) findFreeableLog() *storage.Log {
	for index := range f.history.CountLogs() {
		if log := f.history.GetLog(index).File; log.HasFreeStep() {
			return log
		}
	}
	return nil
}

// HasFileStep reports whether RunFileStep has work.
func (f *Files) HasFileStep() bool {
	_, _, found := f.findFileTask()
	return found
}

// RunFileStep does or schedules one short step of the index, a checkpoint, an account image or the compaction after a split. See Options.IsPaced.
func (f *Files) RunFileStep() error {
	task, skippedCount, found := f.findFileTask()
	if !found {
		return nil
	}
	switch f.steps.stepCount += skippedCount + 1; task {
	case taskIndex:
		f.index.Keys.StartStep()
	case taskFilter:
		f.findPendingFilter().StartStep()
	case taskSync:
		f.steps.syncs[0]()
		f.steps.syncs[0], f.steps.syncs = nil, f.steps.syncs[1:]
	case taskImage:
		return f.continueImage()
	case taskCompaction:
		f.accounts.ContinueCompaction()
	case taskFreeHistory:
		f.findFreeableLog().StartFreeStep()
	case taskImageRemoval:
		f.steps.imageRemover.StartStep(f.options.FS, f.options.Scheduler, storage.LaneHistory)
	}
	return nil
}

// syncLog is log.Sync, but leaves any I/O of a paced ledger to RunFileStep.
func (f *Files) syncLog(log *storage.Log, done func(storage.LogState)) {
	if !f.options.IsPaced || !log.NeedsSync() {
		log.Sync(done)
		return
	}
	state := log.GetState() // A later sync covers it too.
	f.steps.syncs = append(f.steps.syncs, func() { log.Sync(func(storage.LogState) { done(state) }) })
}

func (f *Files) removeImage(image *storage.Log) {
	if !f.options.IsPaced {
		image.Remove()
		return
	}
	image.Close()
	f.steps.imageRemover.AddFiles(image.GetName())
}
