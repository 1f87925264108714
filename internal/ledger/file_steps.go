package ledger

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
)

// fileTaskOrder gives the index every other step, since only its backlog slows payments down.
var fileTaskOrder = [...]fileTask{taskIndex, taskSync, taskIndex, taskImage, taskIndex, taskImageRemoval, taskIndex, taskFilter}

// findFileTask returns the next task that can run a step, and the number of tasks before it that cannot.
func (l *Ledger) findFileTask() (task fileTask, skippedCount int, found bool) {
	isReady := [...]bool{
		taskIndex: l.index.HasPendingStep(), taskFilter: l.filter.index.HasPendingStep(), taskSync: len(l.steps.syncs) > 0,
		taskImage: l.canContinueImage(), taskImageRemoval: l.steps.imageRemover.HasPendingStep(),
	}
	for skippedCount := range fileTaskOrder {
		if task := fileTaskOrder[(l.steps.stepCount+skippedCount)%len(fileTaskOrder)]; isReady[task] {
			return task, skippedCount, true
		}
	}
	return 0, 0, false
}

// HasFileStep reports whether RunFileStep has work.
func (l *Ledger) HasFileStep() bool {
	_, _, found := l.findFileTask()
	return found
}

// RunFileStep does or schedules one short step of the index, a checkpoint or an account image. See Options.IsPaced.
func (l *Ledger) RunFileStep() error {
	task, skippedCount, found := l.findFileTask()
	if !found {
		return nil
	}
	switch l.steps.stepCount += skippedCount + 1; task {
	case taskIndex:
		l.index.StartStep()
	case taskFilter:
		l.filter.index.StartStep()
	case taskSync:
		l.steps.syncs[0]()
		l.steps.syncs[0], l.steps.syncs = nil, l.steps.syncs[1:]
	case taskImage:
		return l.continueImage()
	case taskImageRemoval:
		l.steps.imageRemover.StartStep(l.options.FS, l.options.Scheduler, storage.LaneHistory)
	}
	return nil
}

// syncLog is log.Sync, but leaves any I/O of a paced ledger to RunFileStep.
func (l *Ledger) syncLog(log *storage.Log, done func(storage.LogState)) {
	if !l.options.IsPaced || !log.NeedsSync() {
		log.Sync(done)
		return
	}
	state := log.GetState() // A later sync covers it too.
	l.steps.syncs = append(l.steps.syncs, func() { log.Sync(func(storage.LogState) { done(state) }) })
}

func (l *Ledger) removeImage(image *storage.Log) {
	if !l.options.IsPaced {
		image.Remove()
		return
	}
	image.Close()
	l.steps.imageRemover.AddFiles(image.GetName())
}
