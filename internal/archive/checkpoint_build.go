package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// errTrimmedBatchLost means that only a state from after the voter's trim can become a checkpoint.
var errTrimmedBatchLost = errors.New("the archive lacks a trimmed batch")

// buildCheckpoint writes the checkpoint that is to replace record, if one is due. It does one of three things: it
// removes a damaged run, merges runs, or adds archived batches. Merges come first, which bounds the number of runs.
func (c *Checkpointer) buildCheckpoint(ctx context.Context, record checkpointRecord) (_ CheckpointReference, isDue bool, _ error) {
	a := c.archiver
	archived := a.getRecord()
	c.suspect = cmp.Or(c.Index.TakeArchivedDamage(), c.suspect)
	isWriter := archived.Uploader == a.config.Name
	if !a.hasManifest() || !a.voter.GetLeadership().HasQuorum || a.config.checkAcceptance() != nil || !isWriter && c.suspect == nil {
		return CheckpointReference{}, false, nil
	}
	isScrubDue := isWriter && record.Key != "" && a.config.ScrubAge != ScrubOff && time.Since(c.scrubTime) >= checkpointScrubInterval
	if isScrubDue {
		c.loaded.Store(nil)
	}
	current, err := c.loadCheckpoint(ctx, record)
	isLost := errors.Is(err, ErrDamaged) && c.confirmDamage(ctx, func() bool {
		_, err := c.reader.ReadCheckpoint(ctx, record.Key)
		return errors.Is(err, ErrDamaged)
	})
	if err != nil && !isLost {
		return CheckpointReference{}, false, err
	}
	if current.key == "" {
		current.Index = dedup.NewArchivedIndex(dedup.GenerateKey())
	}
	// A trimmed log cannot be restored without this state, and an idle one gets no new checkpoint.
	if isScrubDue && current.key != "" {
		machine, err := c.loadState(ctx, record, current)
		if err == nil && c.replacement == nil {
			err = c.scrubVersions(ctx, machine)
		}
		if err != nil {
			return CheckpointReference{}, false, err
		}
		c.scrubTime = time.Now()
	}
	damagedDirectory := c.findDamagedRun(ctx, current)
	isMergeDue := current.Index.IsMergeDue(current.trimmed)
	if damagedDirectory == "" && (!isWriter || !isMergeDue && !isLost && !c.isExtensionDue(current, archived.Catalog)) {
		return CheckpointReference{}, false, nil
	}
	if err := a.confirmManifest(ctx, archived.Catalog, probeInterval); err != nil {
		return CheckpointReference{}, false, err
	}
	writer, next := checkpointWriter{store: c.store, clusterID: a.voter.GetClusterID(), version: record.version}, current
	var machine *logstate.Machine
	switch {
	case damagedDirectory != "":
		a.config.Logger.Warn("rebuilding a damaged run of the archived request ID index from the log", "directory", damagedDirectory)
		next.Index = current.Index.TruncateBefore(damagedDirectory).Trim(current.trimmed)
	case isMergeDue:
		next.Index, err = writer.getIndexWriter().WriteMerge(ctx, current.Index, current.trimmed)
	default:
		if machine, err = c.loadState(ctx, record, current); err != nil || machine.LogPosition().Index > archived.GetLast().End.Index {
			return CheckpointReference{}, false, err
		}
		// The next attempt must again find the state lost.
		if c.replacement != nil {
			c.replacement, c.scrubTime = nil, time.Time{}
		}
		next.Index, err = c.extendIndex(ctx, writer, current.Index, machine, archived.Catalog)
		if errors.Is(err, errTrimmedBatchLost) {
			_, err = c.copyVoterState(ctx)
			return CheckpointReference{}, false, err
		}
		if machine.LogPosition() == archived.GetLast().End {
			next.logBytes = archived.TotalBytes
		}
	}
	if err == nil {
		next, err = writer.writeCheckpoint(ctx, next, machine)
	}
	return next.GetReference(), err == nil, err
}

// findDamagedRun returns the directory of a run of current whose damage is confirmed, or "".
func (c *Checkpointer) findDamagedRun(ctx context.Context, current Checkpoint) string {
	suspect := c.suspect
	if c.suspect = nil; suspect == nil || !slices.Contains(current.Index.ListDirectories(), suspect.Directory) {
		return ""
	}
	if !c.confirmDamage(ctx, func() bool { return errors.As(suspect.RepeatRead(ctx, c.store), new(*dedup.ArchivedDamageError)) }) {
		return ""
	}
	return suspect.Directory
}

func (c *Checkpointer) isExtensionDue(current Checkpoint, catalog Catalog) bool {
	end, interval := catalog.GetLast().End, c.archiver.config.getCheckpointEventCount()
	// The objects of a trim are deleted only once a checkpoint has its record.
	trimIndex := c.getTrim().RecordIndex
	eventCount, byteCount := end.EndOffset-min(current.End.EndOffset, end.EndOffset), max(catalog.TotalBytes-current.logBytes, 0)
	return c.replacement != nil || current.Index.GetEnd() != current.End || current.End.Index < trimIndex && trimIndex <= end.Index ||
		max(uint64(eventCount), uint64(byteCount/checkpointBytesPerEvent)) >= interval
}

// loadState returns the replicated state of current. If that is lost, or could be derived only from trimmed batches, it returns
// a copy of this voter's state.
func (c *Checkpointer) loadState(ctx context.Context, record checkpointRecord, current Checkpoint) (machine *logstate.Machine, err error) {
	if c.replacement != nil && c.replacement.LogPosition().Index < record.EndIndex {
		c.replacement = nil
	}
	switch {
	case c.replacement != nil:
		return c.replacement, nil
	case current.key != "":
		if !c.confirmDamage(ctx, func() bool {
			machine, err = c.reader.ReadState(ctx, current)
			if err == nil && keyversion.HasID(machine.GetVersions().ListRuns(), c.suspectVersions.ID) {
				err = verifyVersionRuns(ctx, c.suspectVersions)
			}
			return errors.Is(err, ErrDamaged)
		}) {
			if err == nil {
				c.suspectVersions = keyversion.Run{}
			}
			return machine, err
		}
	case record.Key == "" && c.hasFirstBatch(ctx):
		return logstate.NewMachine(event.LogPosition{}), nil
	}
	return c.copyVoterState(ctx)
}

// copyVoterState sets c.replacement. That is ahead of the archive, so it also writes a record, which makes an upload due.
func (c *Checkpointer) copyVoterState(ctx context.Context) (machine *logstate.Machine, err error) {
	snapshot, _ := c.EncodeState()
	if machine, err = logstate.DecodeWithRuns(snapshot, c.VersionSource); err == nil {
		_, err = c.archiver.voter.WriteState(ctx, newUploadRequest())
	}
	if err == nil {
		c.replacement = machine
	}
	return machine, err
}

// scrubVersions reads one of the archived runs of machine, in turn.
func (c *Checkpointer) scrubVersions(ctx context.Context, machine *logstate.Machine) error {
	runs := machine.GetVersions().ListRuns()
	if len(runs) == 0 {
		return nil
	}
	c.scrubCount++
	scrubbed := runs[c.scrubCount%len(runs)]
	scrubbed.Source = versionStore{store: c.store}
	return scrubbed.CopyTo(ctx, io.Discard)
}

// hasFirstBatch is false for a log that was trimmed before it had an archive.
func (c *Checkpointer) hasFirstBatch(ctx context.Context) bool {
	return c.getTrim().RecordIndex == 0 || c.reader.ReadFirstLogPosition(ctx, c.archiver.getRecord().Catalog).Index == 1
}

func (c *Checkpointer) getTrim() logstate.Trim { return findTrim(c.archiver.voter) }

// findTrim returns the latest trim in the replicated state of voter.
func findTrim(voter Voter) logstate.Trim {
	return logstate.FindTrim(voter.ListState(logstate.TrimKey)...)
}

// extendIndex adds the next archived batches to machine, and to index, which may be behind it.
func (c *Checkpointer) extendIndex(
	ctx context.Context, writer checkpointWriter, index dedup.ArchivedIndex, machine *logstate.Machine, catalog Catalog,
) (dedup.ArchivedIndex, error) {
	// The voter's own trim may be later. A restore that ends before its record would lack those request IDs.
	index = index.Trim(machine.GetTrim().Last)
	extension, position := index.StartExtension(dedup.SipHash), findEarlier(index.GetEnd(), machine.LogPosition())
	versionLimitBytes := machine.GetVersions().CountMemoryBytes() + maxExtensionVersionBytes
	for byteCount := 0; machine.GetVersions().CountMemoryBytes() < versionLimitBytes && position.Index < catalog.GetLast().End.Index && extension.CountEntries() < maxExtensionEntries && byteCount < maxExtensionLogBytes; {
		batches, err := c.readArchivedBatches(ctx, catalog, position)
		if errors.Is(err, ErrDamaged) && position.Index < c.getTrim().Last.Index {
			return dedup.ArchivedIndex{}, errTrimmedBatchLost
		} else if err != nil {
			return dedup.ArchivedIndex{}, err
		}
		for _, batch := range batches {
			if batch.Index() > machine.LogPosition().Index {
				err = machine.Apply(batch)
			}
			if err = cmp.Or(err, extension.AddBatch(batch)); err != nil {
				return dedup.ArchivedIndex{}, err
			}
			position, byteCount = batch.LogPosition(), byteCount+len(batch)
		}
	}
	return writer.getIndexWriter().WriteExtension(ctx, extension)
}

// readArchivedBatches returns batches of catalog that follow position, from the disk if it has them.
func (c *Checkpointer) readArchivedBatches(ctx context.Context, catalog Catalog, position event.LogPosition) (batches []event.Batch, err error) {
	a := c.archiver
	if position.Index >= max(a.voter.GetBase().Index, c.getTrim().Last.Index) {
		batches, err = readLog(ctx, a.voter, nil, position.Index, catalog.GetLast().End.Index, logReadBytes)
	} else {
		batches, err = c.reader.ReadBatches(ctx, catalog, feedplan.NewQuery(feedplan.AtIndex(position.Index+1), checkpointReadBytes))
	}
	if err != nil {
		return nil, err
	}
	byteCount, duration := feedplan.CountBytes(batches), time.Duration(feedplan.GetLastLogPosition(batches).Timestamp-position.Timestamp)
	return batches, c.store.waitForBudget(ctx, byteCount, rateFactor*float64(byteCount)/max(duration, time.Millisecond).Seconds())
}

// newUploadRequest deletes a key that never exists. hasUserData counts it, unlike the archive's own records.
func newUploadRequest() service.StateWrite {
	return service.StateWrite{Key: logstate.ArchivePrefix + "upload-request"}
}
