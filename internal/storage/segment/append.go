package segment

import (
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// plannedSegment is a new segment and the batches that it starts with.
type plannedSegment struct {
	descriptor
	temporaryPath string
	batches       []event.Batch
}

// Append durably extends the log, with one write and one fdatasync for each segment that it
// touches. It allocates all space first, so on a full disk it appends nothing.
func (l *Log) Append(batches []event.Batch) error {
	if len(batches) == 0 {
		return nil
	}
	logPosition := l.lastIndex.end.logPosition
	if err := CheckContinuity(logPosition, batches); err != nil {
		return err
	}
	if err := l.trimFiles(); err != nil {
		return err
	}
	var fitting []event.Batch
	if len(l.segments) > 0 {
		fitting, batches = splitFitting(batches, l.lastIndex.end.position, l.segmentBytes)
	}
	if len(fitting) > 0 {
		if err := l.openLastSegment(fitting[0]); err != nil {
			return err
		}
		logPosition = fitting[len(fitting)-1].LogPosition()
	}
	plan := l.planSegments(logPosition, batches)
	if err := l.allocateSegments(plan); err != nil {
		return err
	}
	if len(fitting) > 0 {
		if err := l.extendLastSegment(fitting); err != nil {
			return vfs.WrapWriteFailure(err)
		}
	}
	for _, planned := range plan {
		if err := l.startSegment(planned); err != nil {
			return vfs.WrapWriteFailure(err)
		}
	}
	return nil
}

// GetPreallocatedBytes returns about how much Append can write without a new segment.
func (l *Log) GetPreallocatedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return 0
	}
	return max(l.segmentBytes-l.lastIndex.end.position, 0)
}

func (l *Log) getAllocationBytes(first event.Batch) int64 {
	return vfs.RoundUpToBlock(max(l.segmentBytes, headerBytes+getRecordBytes(first)))
}

func (l *Log) openLastSegment(next event.Batch) error {
	if l.writer.file != nil {
		return nil
	}
	if err := l.writer.openDirect(l.fileSystem, l.getSegmentPath(l.getLastSegment()), l.lastIndex.end.position); err != nil {
		return err
	}
	err := l.writer.file.Allocate(l.getAllocationBytes(next))
	if err != nil {
		l.writer.closeFile()
	}
	return err
}

func (l *Log) planSegments(previous event.LogPosition, batches []event.Batch) (plan []plannedSegment) {
	for next := l.describeNextSegment(previous); len(batches) > 0; {
		planned := plannedSegment{descriptor: next, temporaryPath: l.getSegmentPath(next) + vfs.TemporarySuffix}
		planned.batches, batches = splitFitting(batches, headerBytes, l.segmentBytes)
		plan = append(plan, planned)
		next = descriptor{previous: planned.batches[len(planned.batches)-1].LogPosition(), sequence: next.sequence + 1}
	}
	return plan
}

// allocateSegments creates the temporary files of the whole plan, or none.
func (l *Log) allocateSegments(plan []plannedSegment) error {
	for i, planned := range plan {
		file, err := l.fileSystem.Create(planned.temporaryPath)
		if err == nil {
			err = errors.Join(file.Allocate(l.getAllocationBytes(planned.batches[0])), file.Close())
		}
		if err != nil {
			for _, created := range plan[:i+1] {
				err = errors.Join(err, vfs.RemoveIfExists(l.fileSystem, created.temporaryPath))
			}
			return err
		}
	}
	return nil
}

func (l *Log) extendLastSegment(batches []event.Batch) error {
	index, err := l.writer.writeRecords(l.lastIndex, batches, l.lastIndex.end.logPosition.Index)
	if err != nil {
		return err
	}
	if err := l.writer.file.Sync(); err != nil {
		return err
	}
	l.uncommitted.addBatches(l.lastIndex.end.position, batches)
	l.publishRecords(l.getLastSegment(), index)
	return nil
}

// startSegment names a segment only after its predecessor and its first records are durable.
// Recovery relies on that: a crash tears nothing but later records of the last segment.
func (l *Log) startSegment(planned plannedSegment) error {
	if err := l.writer.openDirect(l.fileSystem, planned.temporaryPath, 0); err != nil {
		return err
	}
	l.writer.salt = l.newSegmentSalt
	index, err := l.writer.writeRecords(newSparseIndex(planned.descriptor), planned.batches, maxIndex)
	if err != nil {
		return err
	}
	if err := l.writer.file.Sync(); err != nil {
		return err
	}
	if err := vfs.RenameDurably(l.fileSystem, planned.temporaryPath, l.getSegmentPath(planned.descriptor)); err != nil {
		return err
	}
	l.uncommitted.addBatches(headerBytes, planned.batches)
	l.publishRecords(planned.descriptor, index)
	return nil
}
