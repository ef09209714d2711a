package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	measurementInterval = 500 * time.Millisecond
	// failureGracePeriod hides a failure that the next attempt corrects, as while voters register.
	failureGracePeriod = 2 * time.Second
	// maxExtraLag is how long after Options.Interval an unarchived event causes a warning.
	maxExtraLag = 5 * time.Minute
)

// failure is the latest result of a repeated operation.
type failure struct {
	mutex     sync.Mutex
	startTime time.Time
	// lasting is nil until attempts have failed for failureGracePeriod.
	lasting error
}

// record logs only the start and the end of a lasting failure.
func (f *failure) record(logger *slog.Logger, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case err == nil:
		if f.lasting != nil {
			logger.Info("an archive failure has ended", "duration", time.Since(f.startTime).Round(time.Second))
		}
		f.startTime, f.lasting = time.Time{}, nil
	case f.startTime.IsZero():
		f.startTime = time.Now()
	case time.Since(f.startTime) >= failureGracePeriod:
		if f.lasting == nil {
			logger.Warn("archiving fails; retrying", "error", err)
		}
		f.lasting = err
	}
}

func (f *failure) getError() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lasting
}

// repeatDamagedRead keeps up a warning about damage that a reader met, until it is repaired.
func (a *Archiver) repeatDamagedRead(ctx context.Context) {
	if query := a.damagedRead.Load(); query != nil {
		_, err := a.reader.ReadBatches(ctx, a.getReadCatalog(), *query)
		if a.readFailure.record(a.config.Logger, err); err == nil {
			a.damagedRead.CompareAndSwap(query, nil)
		}
	}
}

// measureProgress does the I/O that GetStatus needs.
func (a *Archiver) measureProgress(ctx context.Context, record Record) {
	a.freeBytes.Store(a.voter.GetFreeBytes())
	archivedOffset := record.GetLast().End.EndOffset
	if a.voter.GetLeadership().Commit.EndOffset <= archivedOffset {
		a.oldestPending.Store(&event.Tip{})
		return
	}
	if a.oldestPending.Load().EndOffset > archivedOffset {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if batch, err := a.voter.ReadBatchAt(ctx, archivedOffset); err == nil {
		a.oldestPending.Store(new(batch.Tip()))
	}
}

// GetStatus returns the archive's progress, and a warning if it needs an operator. It never blocks.
func (a *Archiver) GetStatus() (status *service.ArchiveStatus, warnings []string) {
	record, err := a.getRecord(), cmp.Or(a.checkFailure.getError(), a.uploadFailure.getError(), a.readFailure.getError())
	status = &service.ArchiveStatus{
		Location: a.config.Store.String(), EndOffset: record.GetLast().End.EndOffset, ObjectCount: record.GetLast().Number,
		TotalBytes: record.TotalBytes, Uploader: record.Uploader,
		LocalStartOffset: a.voter.GetBase().EndOffset, FreeBytes: a.freeBytes.Load(), IsFailing: err != nil,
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
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("%v. Meanwhile this voter keeps its events, and its disk has %s free", err, humanize.Bytes(uint64(status.FreeBytes))))
	}
	return status, warnings
}
