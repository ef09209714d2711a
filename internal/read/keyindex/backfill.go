package keyindex

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

var errNotWritten = errors.New("write the run")

// backfill verifies the runs of an earlier process and fills the gaps between runs, newest first.
// One goroutine uses it.
type backfill struct {
	*Index
	// provenNames is the result of readVerifiedRuns.
	provenNames []string
	// retryTimes holds the ranges that have failed recently.
	retryTimes map[offsetRange]time.Time
	// resumeTime ends the pause after a failure of the disk.
	resumeTime time.Time
	lastError  error
}

// fillGaps returns once every remaining range has failed recently, with the last such error.
func (b *backfill) fillGaps(ctx context.Context) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		b.discardTrimmedParts()
		maps.DeleteFunc(b.retryTimes, func(_ offsetRange, retryTime time.Time) bool { return startTime.After(retryTime) })
		var attempted offsetRange
		var err error
		if unverified := b.findUnverifiedRun(); unverified != nil {
			attempted, err = unverified.offsetRange, b.verifyRun(ctx, unverified, slices.Contains(b.provenNames, unverified.String()))
		} else if gap, exists := b.findGap(); exists && startTime.After(b.resumeTime) {
			attempted, err = gap, b.fillGap(ctx, gap)
		} else {
			break
		}
		if err == nil {
			continue
		}
		if b.lastError = fmt.Errorf("before offset %d: %w", attempted.getEnd(), err); errors.Is(err, errNoSpace) || errors.Is(err, errNotWritten) {
			b.resumeTime = time.Now().Add(diskRetryInterval) // Any other gap would fail too.
		} else {
			b.retryTimes[attempted] = time.Now().Add(max(pollInterval, retryFactor*time.Since(startTime)))
		}
	}
	if len(b.retryTimes) == 0 && time.Now().After(b.resumeTime) {
		b.lastError = nil
	}
	return b.lastError
}

func (b *backfill) findUnverifiedRun() *run {
	for _, stored := range slices.Backward(b.store.listRuns()) {
		if !stored.isVerified && b.retryTimes[stored.offsetRange].IsZero() {
			return stored
		}
	}
	return nil
}

// findGap returns the newest range of the lowest level that no part covers.
func (b *backfill) findGap() (gap offsetRange, exists bool) {
	parts := b.listParts(func(*run) bool { return true })
	for i, next := range slices.Backward(parts) {
		start := b.log.GetStart().EndOffset
		if i > 0 {
			start = max(start, parts[i-1].getEnd())
		}
		for end := next.first; end > start; end = gap.first {
			if gap = b.findRange(0, end-1); b.retryTimes[gap].IsZero() {
				return gap, true
			}
		}
	}
	return offsetRange{}, false
}

// identifyRun returns the ID that a committed range has in this cluster's history.
func (x *Index) identifyRun(ctx context.Context, covered offsetRange) (runID, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	batch, err := x.log.ReadBatchAt(ctx, covered.getEnd()-1)
	if err != nil {
		return runID{}, err
	}
	return runID{covered, batch.Checksum()}, nil
}

func (x *Index) verifyRun(ctx context.Context, stored *run, isProven bool) error {
	var expected runID
	if isProven {
		expected = stored.runID
	} else if stored.getEnd() <= x.log.LogPosition().EndOffset {
		var err error
		if expected, err = x.identifyRun(ctx, stored.offsetRange); err != nil {
			return err
		}
	}
	if stored.runID != expected {
		x.store.discardRun(stored, errors.New("it is from another cluster, or from a copy of this one"))
		return nil
	}
	if !stored.hasLocalEntries {
		// The reader discards the run if the archive lacks it too.
		if _, err := x.newPageReader(ctx)(pageSpan{fileID{stored.runID, fileEntries}, 0, 1}); err != nil && !errors.Is(err, errDamaged) {
			return err
		}
	}
	x.store.updateRun(stored.runID, func(updated *run) { updated.isVerified, updated.isArchived = true, !updated.hasLocalEntries })
	return nil
}

// fillGap obtains a run that contains gap, and scans the log only if no other member has one.
func (x *Index) fillGap(ctx context.Context, gap offsetRange) error {
	if x.obtainRun(ctx, gap.first) {
		return nil
	}
	if err := x.store.checkBackfillSpace(gap, x.estimateRunBytes(1<<gap.bits), true); err != nil {
		return err
	}
	if rank := min(x.peers.caller.CountEarlierFollowers(), maxScanRank); rank > 0 {
		if notify.Sleep(ctx, time.Duration(rank)*scanTakeoverDelay); x.obtainRun(ctx, gap.first) {
			return nil
		}
	}
	scanned := newTable(gap)
	if err := x.fillTable(ctx, scanned); err != nil {
		return err
	}
	if x.scannedEventCount.Add(1 << gap.bits); scanned.isPartial.Load() {
		x.addTable(scanned)
		return nil
	}
	if err := x.flushTable(ctx, scanned); err != nil {
		return fmt.Errorf("%w: %w", errNotWritten, err)
	}
	return nil
}

// obtainRun copies the largest run with offset that a follower or the archive can supply now.
func (x *Index) obtainRun(ctx context.Context, offset event.Offset) (isObtained bool) {
	for level := range slices.Backward(x.levelBits) {
		covered := x.findRange(level, offset)
		if covered.getEnd() > x.log.LogPosition().EndOffset {
			continue
		}
		id, err := x.identifyRun(ctx, covered)
		if err != nil {
			continue
		}
		if err = x.copyFollowerRun(ctx, id); err != nil && level > 0 {
			err = x.adoptArchivedRun(ctx, id)
		}
		if err == nil {
			return true
		}
		x.logger.Debug("no member supplies a run of the key index", "run", id.String(), "error", err)
	}
	return false
}

func (x *Index) copyFollowerRun(ctx context.Context, id runID) error {
	return x.copyRun(ctx, id, x.peers.newFollowerReader(ctx), fileEntries, fileFences)
}

// adoptArchivedRun copies only the fences, which are a thousandth of the run.
func (x *Index) adoptArchivedRun(ctx context.Context, id runID) error {
	if _, isDamaged := x.damagedArchiveRuns.Load(id); isDamaged {
		return errDamaged
	}
	return x.copyRun(ctx, id, func(span pageSpan) ([]byte, error) { return x.peers.readArchivedPages(ctx, span, false) }, fileFences)
}

func (x *Index) copyRun(ctx context.Context, id runID, readPages pageReader, kinds ...fileKind) error {
	var pageCounts [fileKindCount]int
	space := spaceRequest{offsetRange: id.offsetRange, mayDiscard: true}
	for _, kind := range kinds {
		firstPage, err := readPages(pageSpan{fileID{id, kind}, 0, 1})
		if err != nil {
			return err
		}
		pageCounts[kind] = getPageCount(firstPage)
		space.byteCount += int64(pageCounts[kind]) * int64(x.pageBytes)
	}
	if pageCounts[fileEntries] > 0 {
		if err := x.store.checkBackfillSpace(id.offsetRange, space.byteCount, false); err != nil {
			return err
		}
	}
	return x.createRun(id, space, func(writer *runWriter) error {
		for _, kind := range kinds {
			if err := writer.copyFile(ctx, kind, pageCounts[kind], readPages); err != nil {
				return err
			}
		}
		return nil
	})
}
