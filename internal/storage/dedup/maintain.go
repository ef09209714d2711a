package dedup

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
)

// maintenanceState belongs to the goroutine that calls Maintain.
type maintenanceState struct {
	// jobs is a stack, and only its last jobs advance. A flush or a small merge thus preempts
	// a merge that takes minutes, during which tables and runs would otherwise accumulate. A flush is always last.
	jobs          []*job
	lastRunNumber uint64
	// reservedMergeStepCount steps of merges, if any are due, precede the next flush.
	reservedMergeStepCount int
	// flushedLogPosition is the last batch whose entries are in runs.
	flushedLogPosition event.LogPosition
	isManifestStale    bool
	isCleanupDue       bool
	// hasFailed lasts from an error until a merge is complete. A merge that keeps failing would otherwise abort every flush beside it.
	hasFailed bool
	// hasOffsetRanges is as in manifest.
	hasOffsetRanges bool
	// expiryOffset is how far local runs are no longer needed.
	expiryOffset event.Offset
}

// IsMaintenanceDue reports whether another method has left work for Maintain.
func (x *Index) IsMaintenanceDue() bool {
	_, sealedCount := x.getSealedTables()
	return sealedCount > 0 || x.isLogPositionFlushDue.Load() || x.isAdoptionDue.Load() || x.getDamage() != nil
}

// Maintain does one step of loading filters, flushing or merging. Call it after Open and when
// IsMaintenanceDue, and then until backlog is 0. backlog estimates the unfinished flushes and
// merges, so that the caller can pace the steps.
//
// An error that wraps ErrDamaged means that the index is now empty, and GetNextIndex is 1.
// After any other error the index is intact, and a later call writes new files.
func (x *Index) Maintain() (backlog int, err error) {
	if err = x.getDamage(); err == nil {
		backlog, err = x.performStep()
	}
	switch {
	case err == nil:
		return backlog, nil
	case errors.Is(err, ErrDamaged):
		x.discardContents(nil)
		x.maintenance.isManifestStale = false
		x.isAdoptionDue.Store(x.maintenance.expiryOffset > 0)
	default:
		x.abortJobs()
		x.maintenance.reservedMergeStepCount, x.maintenance.hasFailed = 0, true
		if errors.Is(err, errDamagedSummary) {
			x.isAdoptionDue.Store(true)
		}
	}
	return 1, err
}

func (x *Index) getDamage() error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.damage
}

func (x *Index) getSealedTables() (oldest *table, sealedCount int) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, current := range x.tables {
		if current.isSealed {
			oldest, sealedCount = x.tables[0], sealedCount+1
		}
	}
	return oldest, sealedCount
}

func (x *Index) performStep() (backlog int, err error) {
	state := &x.maintenance
	if x.isLogPositionFlushDue.Swap(false) {
		x.advanceFlushedLogPosition()
	}
	if x.isAdoptionDue.Swap(false) {
		if err := x.adoptArchivedIndex(); err != nil {
			x.isAdoptionDue.Store(true)
			return 0, err
		}
	}
	if state.isCleanupDue {
		return max(1, len(state.jobs)), x.saveAndCleanUp()
	}
	sealed, sealedCount := x.getSealedTables()
	switch {
	case len(state.jobs) > 0 && state.jobs[len(state.jobs)-1].table != nil:
		sealedCount-- // The flush in progress counts as a job.
	case sealed != nil && state.reservedMergeStepCount == 0:
		err = x.startJob(sealed, nil)
	default:
		state.reservedMergeStepCount = max(state.reservedMergeStepCount-1, 0)
		if err = x.startMerge(); err == nil && len(state.jobs) == 0 {
			state.reservedMergeStepCount = 0
			return sealedCount, nil
		}
	}
	if err != nil {
		return 0, err
	}
	backlog = sealedCount
	for _, current := range state.jobs {
		backlog += max(1, len(current.inputs)/tierRunCount)
	}
	if x.threadCount > 1 && !state.hasFailed && backlog >= minParallelBacklog {
		return backlog, x.runParallelStep()
	}
	last := state.jobs[len(state.jobs)-1]
	isComplete, err := last.runStep(x.directory)
	if isComplete {
		err = x.installJob(last)
	}
	return backlog, err
}

// runParallelStep advances the flush and the newest merges at once, each of which has its own tier or shard.
func (x *Index) runParallelStep() error {
	state := &x.maintenance
	if last := len(state.jobs) - 1; state.jobs[last].table != nil {
		flush := state.jobs[last]
		state.jobs = state.jobs[:last]
		err := x.startMerge()
		if state.jobs = append(state.jobs, flush); err != nil {
			return err
		}
	}
	advanced := slices.Clone(state.jobs[max(len(state.jobs)-x.threadCount, 0):])
	isComplete, completeCount := make([]bool, len(advanced)), atomic.Int32{}
	var group errgroup.Group
	for i, current := range advanced {
		group.Go(func() (err error) {
			for step := 0; step < parallelStepCount && err == nil && completeCount.Load() == 0; step++ {
				if isComplete[i], err = current.runStep(x.directory); isComplete[i] {
					completeCount.Add(1)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, current := range slices.Backward(advanced) {
		if !isComplete[i] {
			continue
		}
		if err := x.installJob(current); err != nil {
			return err
		}
	}
	return nil
}

// startMerge leaves half of the free disk space to the log.
func (x *Index) startMerge() error {
	freeBytes, err := x.directory.fs.GetFreeBytes(x.directory.path)
	if err != nil {
		return err
	}
	// A run that has begun to expire is not merged, or its old entries would stay for as long as the newest.
	idleRuns := slices.DeleteFunc(slices.Clone(x.runs), func(current *run) bool { return current.startOffset < x.maintenance.expiryOffset })
	maxEntryCount := math.MaxInt
	for _, current := range x.maintenance.jobs {
		// All shards become due at once, as do the merges of a backlog of runs. Only a much smaller
		// merge preempts another, so they run one after another.
		idleRuns, maxEntryCount = excludeRuns(idleRuns, current.inputs), min(maxEntryCount, current.entryCount/2)
	}
	if inputs := selectMerge(idleRuns, x.filterBudgetBytes, freeBytes/2, maxEntryCount); len(inputs) > 0 {
		return x.startJob(nil, inputs)
	}
	return nil
}

func excludeRuns(runs, excluded []*run) []*run {
	return slices.DeleteFunc(slices.Clone(runs), func(current *run) bool { return slices.Contains(excluded, current) })
}

// installJob replaces the job's sources by its outputs, atomically for lookups.
func (x *Index) installJob(finished *job) error {
	state := &x.maintenance
	runs := x.runs
	for _, output := range finished.outputs {
		runs = insertRun(runs, output)
	}
	if err := x.balanceFilters(runs); err != nil {
		return err
	}
	runs = excludeRuns(runs, finished.inputs)

	x.mutex.Lock()
	x.runs = runs
	x.tables = slices.DeleteFunc(x.tables, func(current *table) bool { return current == finished.table })
	x.mutex.Unlock()

	if finished.table != nil {
		state.flushedLogPosition = finished.table.logPosition
		finished.table.memory.free()
		x.measureReadCost(finished.table.entryCount)
		if countRunsPerLookup(runs) >= minBacklogRunCount {
			state.reservedMergeStepCount = mergeStepsPerFlushStep * divideRoundingUp(finished.entryCount, stepEntries)
		}
	}
	for _, input := range finished.inputs {
		input.retire()
		state.hasFailed = false
	}
	state.jobs = slices.DeleteFunc(state.jobs, func(current *job) bool { return current == finished })
	state.isManifestStale, state.isCleanupDue = true, true
	return nil
}

// needsManifest is false for an empty index, so discarding a damaged one needs no free disk space.
func (x *Index) needsManifest() bool { return len(x.runs) > 0 || x.archived.localStart > 0 }

// saveAndCleanUp brings filters, manifest and directory in line with x.runs and x.archived.
func (x *Index) saveAndCleanUp() error {
	state := &x.maintenance
	if err := x.balanceFilters(x.runs); err != nil {
		return err
	}
	x.isLoadingFilters.Store(false)
	contents := manifest{key: x.key, logPosition: state.flushedLogPosition, hasOffsetRanges: state.hasOffsetRanges, archived: x.archived}
	// Until the archived index is known, any summary may be needed again.
	retainedNames, target := listSummaryNames(x.archived.runs), x.target.Load()
	if target != nil {
		retainedNames = append(retainedNames, listSummaryNames(target.index.runs)...)
	}
	if x.needsManifest() {
		retainedNames = append(retainedNames, manifestName)
	}
	for _, current := range x.runs {
		contents.runs = append(contents.runs, current.runDescriptor)
		retainedNames = append(retainedNames, formatRunName(current.number))
	}
	for _, current := range state.jobs {
		retainedNames = append(retainedNames, current.listRunNames()...)
	}
	if state.isManifestStale {
		if err := x.directory.writeManifest(contents); err != nil {
			return err
		}
		state.isManifestStale = false
	}
	x.CloseIdleFiles() // An open file cannot be deallocated gradually.
	err := x.directory.removeFilesExcept(retainedNames, target != nil)
	state.isCleanupDue = err != nil
	return err
}
