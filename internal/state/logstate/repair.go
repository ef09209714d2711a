package logstate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// repairBackoff separates the attempts, each of which may read a whole run.
var repairBackoff = backoff.Policy{Min: maintenanceInterval, Max: 8 * time.Second}

// storedDamage is what a Replica has failed to read. Once the log has lost its first batches, these files may be the last copy
// of the state, and a read error may end. So they stay as they are until they are readable again, or have a verified replacement.
type storedDamage struct {
	// runs has the latest failure for the ID of each file that has not been verified since.
	runs map[uint64]*keyversion.ReadError
	// rebuildCause, unless nil, is why the machine does not continue the checkpoint on the disk.
	rebuildCause error
	// isCheckpointSuspect means that rebuildCause is a failed read, and not a contradiction of the log.
	isCheckpointSuspect bool
}

// findRun returns the failure of one of machine's runs, or nil.
func (d *storedDamage) findRun(machine *Machine) error {
	for _, run := range machine.versions.ListRuns() {
		if failure := d.runs[run.ID]; failure != nil {
			return failure
		}
	}
	return nil
}

// loadCheckpoint sets the first machine.
func (r *Replica) loadCheckpoint() {
	var err error
	if r.machine, err = readCheckpointFile(r.config.FS, r.config.DataDirectory, r.config.GetClusterID()); err != nil {
		r.discardStateLocked(err)
		r.damage.isCheckpointSuspect = true
	}
	for _, run := range r.machine.versions.ListRuns() {
		if failure, isFailed := errors.AsType[*keyversion.ReadError](r.GetVersionDirectory().CheckRun(run)); isFailed {
			r.addDamagedRunLocked(failure)
		}
	}
}

// recordDamage takes any result of a read of machine's runs. A run that a merge has replaced since may be missing.
func (r *Replica) recordDamage(machine *Machine, err error) {
	failure, isReadError := errors.AsType[*keyversion.ReadError](err)
	if !isReadError || !errors.Is(err, keyversion.ErrDamaged) {
		return
	}
	defer r.changed.Notify()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if machine == r.machine && keyversion.HasID(machine.versions.ListRuns(), failure.Run.ID) {
		r.addDamagedRunLocked(failure)
	}
}

// addDamagedRunLocked starts a replay of the log, unless that is trimmed. The machine then stays, and only the reads of that run fail.
func (r *Replica) addDamagedRunLocked(failure *keyversion.ReadError) {
	wasIntact := r.damage.findRun(r.machine) == nil
	r.damage.runs[failure.Run.ID] = failure
	switch {
	case r.machine.trim.Last.Index > 0 && wasIntact:
		r.config.Logger.Warn("rebuilding the replicated state once a copy is readable", "error", failure)
	case r.machine.trim.Last.Index == 0 && r.machine.logPosition.Index > 0:
		r.discardStateLocked(failure)
		r.damage.isCheckpointSuspect = true
	}
}

// IsDamaged reports whether some versions of keys are unreadable.
func (r *Replica) IsDamaged() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damage.findRun(r.machine) != nil
}

// getRebuildCauseLocked returns nil once the machine may replace the checkpoint on the disk, because this voter's segments continue it.
func (r *Replica) getRebuildCauseLocked(logBase event.LogPosition) error {
	if r.machine.logPosition.Index >= max(logBase.Index, 1) {
		return nil
	}
	return r.damage.rebuildCause
}

// ListDamageWarnings describes files of the state that have no replacement yet.
func (r *Replica) ListDamageWarnings() []string {
	logBase := r.config.GetLogBase()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cause := r.damage.findRun(r.machine)
	if cause == nil && logBase.Index > 0 {
		cause = r.getRebuildCauseLocked(logBase)
	}
	if cause == nil {
		return nil
	}
	return []string{fmt.Sprintf("this voter cannot use its stored replicated state: %v. It keeps the files until they are readable, or the leader or "+
		"the archive has supplied a copy; if this lasts, check the disk, or restore a backup", cause)}
}

// repairSchedule belongs to the goroutine of removeUnusedRuns.
type repairSchedule struct {
	delay   time.Duration
	dueTime time.Time
}

// repairIfDue reads the failed files again, and then tries each other copy of the state.
func (r *Replica) repairIfDue(ctx context.Context, schedule *repairSchedule) {
	logBase := r.config.GetLogBase()
	r.mutex.Lock()
	failures, isCheckpointSuspect := slices.Collect(maps.Values(r.damage.runs)), r.damage.isCheckpointSuspect && r.getRebuildCauseLocked(logBase) != nil
	r.mutex.Unlock()
	if len(failures) == 0 && !isCheckpointSuspect {
		*schedule = repairSchedule{}
		return
	}
	if time.Now().Before(schedule.dueTime) {
		return
	}
	for _, failure := range failures {
		if failure.Run.CopyTo(ctx, io.Discard) == nil {
			r.removeDamagedRun(failure.Run.ID)
		}
	}
	if (isCheckpointSuspect || r.IsDamaged()) && !r.reloadCheckpoint() && r.IsDamaged() {
		r.fetchSnapshot(ctx, 0)
	}
	schedule.delay = repairBackoff.GetDelay(schedule.delay)
	schedule.dueTime = time.Now().Add(schedule.delay)
}

func (r *Replica) removeDamagedRun(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.damage.runs, id)
}

// reloadCheckpoint continues from the checkpoint on the disk, if that has no damaged run.
func (r *Replica) reloadCheckpoint() (isInstalled bool) {
	stored, err := r.ReadCheckpoint()
	if err != nil {
		return false
	}
	defer r.changed.Notify()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.damage.findRun(stored) != nil || !r.isReplacementLocked(stored) {
		return false
	}
	r.replaceMachineLocked(stored)
	r.damage.rebuildCause, r.damage.isCheckpointSuspect = nil, false
	if stored.logPosition == r.confirmedCheckpoint {
		r.publishConditionViewLocked()
	}
	return true
}

// isReplacementLocked reports whether other is ahead of the machine, or that is damaged and no trimmed batch follows other.
func (r *Replica) isReplacementLocked(other *Machine) bool {
	index := other.logPosition.Index
	return index > r.machine.logPosition.Index || r.damage.findRun(r.machine) != nil && index >= r.machine.trim.Last.Index
}

// fetchSnapshotIfBehind spares a voter without a recent checkpoint from reading the whole log. It ends the copy if the replay is faster.
func (r *Replica) fetchSnapshotIfBehind(ctx context.Context) {
	if !r.IsBehind() {
		return
	}
	r.isFetching.Store(true)
	defer r.isFetching.Store(false)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		for isBehind := true; isBehind && notify.Sleep(ctx, retryDelay); {
			isBehind = r.IsBehind()
		}
	})
	_, applied := r.GetFeatureLevel()
	r.fetchSnapshot(ctx, applied.Index)
}

// fetchSnapshot takes the leader's state. A trimmed log cannot be replayed from its start, so without a leader that has
// the state it takes that of the archive. Otherwise a cluster whose voters have all lost it would never serve again.
func (r *Replica) fetchSnapshot(ctx context.Context, usableIndex event.Index) {
	fetched, err := r.config.FetchSnapshot(ctx)
	if err == nil {
		isContinued := fetched.LogPosition().Index >= r.config.GetLogBase().Index
		if err = r.installSnapshot(ctx, fetched); err == nil && isContinued {
			return
		}
	}
	fetched, archiveError := r.config.FetchArchivedState(ctx, usableIndex)
	if fetched != nil {
		archiveError = r.installSnapshot(ctx, fetched)
	}
	if err = errors.Join(err, archiveError); err != nil {
		r.config.Logger.Debug("cannot fetch the replicated state; replaying the log meanwhile", "error", err)
	}
}

// installSnapshot copies the runs of fetched, and then continues from it if it is a replacement.
func (r *Replica) installSnapshot(ctx context.Context, fetched *Machine) error {
	directory, runs := r.GetVersionDirectory(), fetched.versions.ListRuns()
	if err := r.checkCopySpace(runs); err != nil {
		return err
	}
	r.hasUnusedRuns = r.hasUnusedRuns || len(runs) > 0
	r.mutex.Lock()
	r.fetchedRuns = runs
	damagedRuns := slices.DeleteFunc(slices.Clone(runs), func(run keyversion.Run) bool { return r.damage.runs[run.ID] == nil })
	r.mutex.Unlock()
	// CopyRuns would keep these files. A write replaces one only after it has verified every page.
	for _, run := range damagedRuns {
		if _, err := directory.WriteRun(ctx, run.ID, func(output io.Writer) error { return run.CopyTo(ctx, output) }); err != nil {
			return err
		}
		r.removeDamagedRun(run.ID)
	}
	if err := fetched.versions.CopyRuns(ctx, directory); err != nil {
		return err
	}
	defer r.changed.Notify()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.fetchedRuns = nil; r.isReplacementLocked(fetched) {
		r.damage.rebuildCause = cmp.Or(r.damage.rebuildCause, r.damage.findRun(r.machine))
		r.replaceMachineLocked(fetched)
		r.publishConditionViewLocked()
	}
	return nil
}
