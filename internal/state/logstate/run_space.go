package logstate

import (
	"context"
	"fmt"
	"io"

	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// checkCopySpace refuses a copy of runs into the disk's reserve while this voter's own files can bring the state up to date.
func (r *Replica) checkCopySpace(runs []keyversion.Run) error {
	directory := r.GetVersionDirectory()
	if _, applied := r.GetFeatureLevel(); applied.Index < r.config.GetLogBase().Index || r.IsDamaged() {
		return nil
	}
	var missingBytes int64
	for _, run := range runs {
		if !directory.HasRun(run) {
			missingBytes += run.CountBytes()
		}
	}
	freeBytes, err := directory.FS.GetFreeBytes(directory.Path)
	if err == nil && missingBytes > max(freeBytes-r.config.ReservedBytes, 0) {
		return fmt.Errorf("the snapshot needs %d bytes, and %s has %d free, of which %d are reserved", missingBytes, directory.Path, freeBytes, r.config.ReservedBytes)
	}
	return err
}

// removeAbandonedRuns removes what a copy has left, or replaced, once the state needs no copy. It writes nothing, so it works on a full disk.
func (r *Replica) removeAbandonedRuns() {
	if !r.hasUnusedRuns || r.IsBehind() || r.IsDamaged() {
		return
	}
	r.mutex.Lock()
	hasFetchedRuns, isRebuilt := len(r.fetchedRuns) > 0, r.damage.rebuildCause != nil
	r.fetchedRuns, r.hasUnusedRuns = nil, false
	r.mutex.Unlock()
	// Only a usable checkpoint proves a file unused. Otherwise the next one removes them.
	stored, err := r.ReadCheckpoint()
	isRemoved := err == nil && !isRebuilt && stored.logPosition.Index > 0 && r.removeUnusedRuns(stored.versions.ListRuns()) == nil
	if hasFetchedRuns && !isRemoved {
		r.RequestCheckpoint()
	}
}

// CountRunBytes returns the space that DiscardObsoleteRuns would free at least.
func (r *Replica) CountRunBytes() (byteCount int64) {
	_, runs := r.listRuns()
	for _, run := range runs {
		if r.GetVersionDirectory().HasRun(run) {
			byteCount += run.CountBytes()
		}
	}
	return byteCount
}

// DiscardObsoleteRuns makes space for another voter's checkpoint. It removes this voter's files of key versions, but only after it has
// read and verified every page of a later state on the leader. The state then counts as damaged, and writes no file until ResumeRuns.
func (r *Replica) DiscardObsoleteRuns(ctx context.Context) error {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	replacement, err := r.config.FetchSnapshot(ctx)
	if err != nil {
		return err
	}
	for _, run := range replacement.versions.ListRuns() {
		if err := run.CopyTo(ctx, io.Discard); err != nil {
			return err
		}
	}
	if _, applied := r.GetFeatureLevel(); replacement.logPosition.Index < applied.Index {
		return fmt.Errorf("the leader's state ends at batch %d, and this voter's at %d", replacement.logPosition.Index, applied.Index)
	}
	r.config.Logger.Info("removing the files of key versions to make space for a checkpoint; the leader has intact later ones", "batch_index", replacement.logPosition.Index)
	r.isSuspended.Store(true)
	err = r.GetVersionDirectory().RemoveRuns(func(uint64) bool { return false })
	machine, runs := r.listRuns()
	for _, run := range runs {
		r.recordDamage(machine, r.GetVersionDirectory().CheckRun(run))
	}
	return err
}

// ResumeRuns lets the state replace the files of DiscardObsoleteRuns from the leader, once no checkpoint will.
func (r *Replica) ResumeRuns() { r.isSuspended.Store(false) }
