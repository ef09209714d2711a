package logstate

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// minFreeBytesPerMergedByte leaves room for the result's unused space, and for the log.
const minFreeBytesPerMergedByte = 3

// GetVersionDirectory returns where the runs of EncodeSnapshot are, until merges replace them.
func (r *Replica) GetVersionDirectory() keyversion.Directory {
	return keyversion.Directory{FS: r.config.FS, Path: r.config.DataDirectory}
}

func (r *Replica) listRuns() (*Machine, []keyversion.Run) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine, r.machine.versions.ListRuns()
}

// flushVersions belongs to the goroutine of removeUnusedRuns, which so sees none of its files before they are in the machine.
func (r *Replica) flushVersions(ctx context.Context) {
	for hasProgress := true; hasProgress; {
		r.mutex.Lock()
		machine, job := r.machine, r.machine.versions.PlanFlush()
		r.mutex.Unlock()
		hasProgress = job != nil && r.executeJob(ctx, machine, job, r.GetVersionDirectory())
	}
}

func (r *Replica) runMerges(ctx context.Context, class keyversion.SizeClass) {
	directory := r.GetVersionDirectory()
	directory.IsForMerges = true
	for isMerged := false; isMerged || notify.Sleep(ctx, maintenanceInterval); {
		r.mutex.Lock()
		machine, job := r.machine, r.machine.versions.PlanMerge(class)
		if job != nil {
			r.mergedRunIDs[class] = job.GetID()
		}
		r.mutex.Unlock()
		if isMerged = false; job == nil || r.IsDamaged() {
			continue
		}
		if freeBytes, err := directory.FS.GetFreeBytes(directory.Path); err == nil && freeBytes > minFreeBytesPerMergedByte*job.CountBytes() {
			if isMerged = r.executeJob(ctx, machine, job, directory); isMerged {
				r.RequestCheckpoint() // That lets the inputs go.
			}
		}
	}
}

func (r *Replica) executeJob(ctx context.Context, machine *Machine, job *keyversion.Job, directory keyversion.Directory) (isComplete bool) {
	result, err := job.Execute(ctx, directory)
	if err != nil {
		if ctx.Err() == nil {
			r.config.Logger.Warn("cannot write a file of key versions; retrying", "error", err)
			r.recordDamage(machine, err)
		}
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	machine.viewMutex.Lock()
	defer machine.viewMutex.Unlock()
	machine.versions.CompleteJob(job, result)
	if machine == r.machine && r.GetConditionView() != nil {
		r.publishConditionViewLocked()
	}
	return true
}

// runScrub reads keyversion.TransferBytes a second, because most pages have no other reader for years.
func (r *Replica) runScrub(ctx context.Context) {
	for notify.Sleep(ctx, maintenanceInterval) {
		machine, runs := r.listRuns()
		for _, run := range runs {
			var err error
			for byteOffset := int64(0); err == nil && byteOffset < run.CountBytes() && notify.Sleep(ctx, maintenanceInterval); byteOffset += keyversion.TransferBytes {
				_, err = run.ReadChunk(ctx, byteOffset)
			}
			r.recordDamage(machine, err)
		}
	}
}

// removeUnusedRuns takes the runs of the durable checkpoint.
func (r *Replica) removeUnusedRuns(checkpointRuns []keyversion.Run) error {
	isUsedLocked := func(id uint64) bool {
		return keyversion.HasID(slices.Concat(checkpointRuns, r.machine.versions.ListRuns(), r.fetchedRuns), id) || slices.Contains(r.mergedRunIDs[:], id)
	}
	err := r.GetVersionDirectory().RemoveRuns(func(id uint64) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return isUsedLocked(id)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.damage.runs, func(id uint64, _ *keyversion.ReadError) bool { return err == nil && !isUsedLocked(id) })
	return err
}

// serveRunChunk executes the rest of an operationReadRun. It also serves a run that only the last checkpoint still has.
func (r *Replica) serveRunChunk(ctx context.Context, request *wire.Decoder) ([]byte, error) {
	run, byteOffset := keyversion.DecodeRun(request), request.ReadUvarint()
	if byteOffset%keyversion.TransferBytes != 0 || byteOffset >= uint64(run.CountBytes()) {
		request.Failf("run %016x has no chunk at byte %d", run.ID, byteOffset)
	}
	if err := request.Finish(); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	machine, runs := r.listRuns()
	if index := slices.IndexFunc(runs, func(own keyversion.Run) bool { return own.ID == run.ID }); index < 0 || runs[index].CountBytes() != run.CountBytes() {
		machine = nil // The caller's description proves no damage.
	}
	run.Source = r.GetVersionDirectory()
	chunk, err := run.ReadChunk(ctx, int64(byteOffset))
	if err != nil {
		r.recordDamage(machine, err)
		return nil, problem.Errorf(problem.NotFound, "the leader cannot %v; request a new snapshot", err)
	}
	return chunk, nil
}

// leaderRuns is the keyversion.Source of a fetched snapshot. It serves only Run.ReadChunk.
type leaderRuns struct{ caller Caller }

func (s leaderRuns) OpenRun(ctx context.Context, run keyversion.Run) (keyversion.RunReader, error) {
	return keyversion.ReadFunc(func(byteOffset, length int64) ([]byte, error) {
		request := wire.Encoder{Buffer: []byte{operationReadRun}}
		run.Encode(&request)
		request.PutUvarint(uint64(byteOffset))
		chunk, err := s.caller.CallState(ctx, request.Buffer)
		if err == nil && int64(len(chunk)) != length {
			err = fmt.Errorf("the leader sent %d bytes, expected %d: %w", len(chunk), length, io.ErrUnexpectedEOF)
		}
		return chunk, err
	}), nil
}
