package restore

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// output divides the restored log between the archive and the data directories.
type output struct {
	targets []*target
	state   *logstate.Machine
	// checkpoint is that of the origin.
	checkpoint archive.CheckpointReference
	// revocations has those of the sources that no added batch has.
	revocations tokenstore.RevocationSet
	// lastObject ends the start of the log that the archive has whole and intact.
	lastObject archive.Reference
	// isLocal is true once a batch after lastObject was not in an intact object.
	isLocal bool
	// pending has not been written. Until isLocal, it is the start of the object after lastObject.
	pending      []event.Batch
	pendingBytes int64
}

func newOutput(start origin, revocations tokenstore.RevocationSet) *output {
	return &output{state: start.state, checkpoint: start.checkpoint, lastObject: start.base, revocations: revocations}
}

func (o *output) openTargets(config Config) error {
	for _, directory := range config.DataDirectories {
		for _, sourceDirectory := range config.SourceDirectories {
			if isWithin(directory, sourceDirectory) {
				return fmt.Errorf("%s is within --source %s, which a restore never modifies; name another --data-dir", directory, sourceDirectory)
			}
		}
		opened, err := openTarget(directory)
		if err != nil {
			return err
		}
		o.targets = append(o.targets, opened)
	}
	return nil
}

func isWithin(path, directory string) bool {
	path, pathError := filepath.Abs(path)
	directory, directoryError := filepath.Abs(directory)
	relativePath, err := filepath.Rel(directory, path)
	return pathError == nil && directoryError == nil && err == nil && filepath.IsLocal(relativePath)
}

// addBatch takes the next batch, and the intact object that has it, or the zero Reference.
func (o *output) addBatch(batch event.Batch, object archive.Reference) error {
	if batch.Index() > o.state.LogPosition().Index {
		if err := o.state.Apply(batch); err != nil {
			return err
		}
	}
	if o.state.GetVersions().PlanFlush() != nil {
		if err := o.storeVersions(context.Background()); err != nil {
			return err
		}
	}
	o.revocations.RemoveBatch(batch)
	for _, current := range o.targets {
		if err := current.indexBatch(batch); err != nil {
			return err
		}
	}
	o.pending, o.pendingBytes = append(o.pending, batch), o.pendingBytes+int64(len(batch))
	switch o.isLocal = o.isLocal || object.Number == 0; {
	case !o.isLocal && object.End == batch.LogPosition():
		o.lastObject, o.pending, o.pendingBytes = object, nil, 0
	case o.isLocal && o.pendingBytes >= writeBytes:
		return o.writePending(segment.DefaultSegmentBytes)
	}
	return nil
}

// storeVersions moves the key versions to the first target, from which the others copy them at the end.
func (o *output) storeVersions(ctx context.Context) error {
	if len(o.targets) == 0 {
		return nil
	}
	return o.state.GetVersions().MoveTo(ctx, keyversion.Directory{FS: vfs.OS, Path: o.targets[0].directory})
}

// addRevocations appends the revocations that the restored batches lack, and returns their count. Like buildFirstBatch, it depends only on the copies.
func (o *output) addRevocations() (int, error) {
	writes := o.revocations.ListWrites(o.state)
	for chunk := range slices.Chunk(writes, maxRevocationsPerBatch) {
		if err := o.addBatch(buildControlBatch(o.state.LogPosition(), chunk...), archive.Reference{}); err != nil {
			return 0, err
		}
	}
	return len(writes), nil
}

func (o *output) writePending(segmentBytes int64) error {
	for _, current := range o.targets {
		if err := current.appendBatches(o.lastObject.End, segmentBytes, o.pending); err != nil {
			return err
		}
	}
	o.pending, o.pendingBytes = nil, 0
	return nil
}

// finish takes the catalog that ends with lastObject.
func (o *output) finish(ctx context.Context, lineage archive.Lineage, catalog archive.Catalog) error {
	// The old cluster's record may name another checkpoint, whose objects this archive lacks.
	var writes []event.StateWrite
	if _, isRecorded := o.state.Get(archive.CheckpointKey); isRecorded || o.checkpoint.Key != "" {
		writes = append(writes, o.checkpoint.BuildWrite())
	}
	// That record counts the objects of a catalog that the new cluster does not continue.
	if _, isRecorded := o.state.Get(archive.DeletedKey); isRecorded && catalog.GetLast().Number == 0 {
		writes = append(writes, event.StateWrite{Key: archive.DeletedKey})
	}
	if err := o.addBatch(buildFirstBatch(o.state.LogPosition(), lineage, catalog, writes...), archive.Reference{}); err != nil {
		return err
	}
	// A short log allocates no whole segment. A record adds less than its batch's length.
	if err := o.writePending(2 * o.pendingBytes); err != nil {
		return err
	}
	for _, current := range o.targets {
		if err := current.finish(ctx, lineage.ParentID, o.state); err != nil {
			return err
		}
	}
	return nil
}

// buildFirstBatch commits the log through logPosition, stores lineage, and replaces the old cluster's record of its archive with catalog,
// which may be empty. It depends only on the copies and the flags, so voters that restore separately get the same log.
func buildFirstBatch(logPosition event.LogPosition, lineage archive.Lineage, catalog archive.Catalog, otherWrites ...event.StateWrite) event.Batch {
	write := event.StateWrite{Key: archive.StateKey}
	if catalog.GetLast().Number > 0 {
		write.Value = archive.Record{Catalog: catalog}.Encode()
	}
	return buildControlBatch(logPosition, append([]event.StateWrite{write, lineage.BuildWrite()}, otherWrites...)...)
}

// buildControlBatch returns the batch after logPosition with writes.
func buildControlBatch(logPosition event.LogPosition, writes ...event.StateWrite) event.Batch {
	var records []event.ControlRecord
	for i, write := range writes {
		token := event.IdempotencyToken{Nonce: uint64(logPosition.Checksum) + uint64(i), BaseIndex: logPosition.Index}
		records = append(records, event.ControlRecord{Ticket: token, StateWrite: write})
	}
	return event.BuildControlBatch(logPosition, logPosition.Term, logPosition.Index, logPosition.Timestamp, records)
}

func (o *output) close() {
	for _, current := range o.targets {
		current.close()
	}
}
