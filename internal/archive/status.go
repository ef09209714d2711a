package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// repeatDamagedRead maintains a warning about damage that a read found, until it is repaired.
func (a *Archiver) repeatDamagedRead(ctx context.Context) {
	if query := a.damagedRead.Load(); query != nil {
		_, err := a.reader.ReadBatches(ctx, a.getReadCatalog(), *query)
		if a.isExpired(query.Start) {
			err = nil
		}
		if a.readFailure.recordResult(a.config.Logger, err); err == nil {
			a.damagedRead.CompareAndSwap(query, nil)
		}
	}
}

// measureProgress does the I/O that GetStatus needs.
func (a *Archiver) measureProgress(ctx context.Context, record Record) {
	a.freeBytes.Store(a.voter.GetFreeBytes())
	archivedOffset := record.GetLast().End.EndOffset
	if a.voter.GetLeadership().Commit.EndOffset <= archivedOffset {
		a.oldestPending.Store(&event.LogPosition{})
		return
	}
	if a.oldestPending.Load().EndOffset > archivedOffset {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if batch, err := a.voter.ReadBatchAt(ctx, archivedOffset); err == nil {
		a.oldestPending.Store(new(batch.LogPosition()))
	}
}

// GetStatus returns the archive's progress, and a warning if it needs an operator. It never blocks.
func (a *Archiver) GetStatus() (status *service.ArchiveStatus, warnings []string) {
	record, err := a.readRecord()
	err = cmp.Or(err, a.getConfirmationError(), a.checkFailure.getError(), a.uploadFailure.getError(), a.readFailure.getError(), a.scrubFailure.getError(),
		a.manifestFailure.getError())
	status = &service.ArchiveStatus{
		Location: a.config.Store.String(), EndOffset: record.GetLast().End.EndOffset, ObjectCount: record.GetLast().Number,
		TotalBytes: record.TotalBytes, Uploader: record.Uploader, CheckpointEndOffset: a.getCheckpointRecord().EndOffset,
		LocalStartOffset: a.voter.GetBase().EndOffset, FreeBytes: a.freeBytes.Load(), IsFailing: err != nil,
	}
	if deleted := a.getDeletedObjects(); deleted.ObjectCount < status.ObjectCount {
		status.ObjectCount, status.TotalBytes = status.ObjectCount-deleted.ObjectCount, status.TotalBytes-deleted.ByteCount
	}
	if err := a.deletionFailure.getError(); err != nil {
		warnings = append(warnings, "the archive keeps the objects of trimmed events: "+err.Error())
	}
	if pending := a.oldestPending.Load(); pending.Index > 0 {
		lag := max(time.Since(pending.Timestamp.Time()), 0)
		if status.LagSeconds = lag.Seconds(); err == nil && lag > a.config.getInterval()+maxExtraLag {
			err = fmt.Errorf("the archive %s is %s behind the log; check its speed", a.config.Store, lag.Round(time.Minute))
		}
	}
	if errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w; check that %s is mounted and is the other voters' --archive, or put the object back", err, a.config.Store)
	}
	if refusal := a.successors.refusal.Load(); refusal != nil {
		status.SupersededBy = refusal.successorID
	}
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("%v. Meanwhile this voter keeps its events, and its disk has %s free", err, humanize.Bytes(uint64(status.FreeBytes))))
	}
	return status, warnings
}
