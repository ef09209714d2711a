package keyindex

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// estimatedEntryBytes is reserved for each entry of a table. Distinct keys take 7.5 bytes, and repeated ones less.
const estimatedEntryBytes = 8

// followLog indexes new events, starting with live, until ctx ends.
func (x *Index) followLog(ctx context.Context, live *table) {
	var flush sync.WaitGroup
	defer flush.Wait()
	for startTime := time.Now(); ctx.Err() == nil; {
		// A range that cannot be read becomes a gap once the log has passed it.
		if x.fillTable(ctx, live) != nil && (ctx.Err() != nil || x.log.LogPosition().EndOffset < live.getEnd()) {
			notify.Sleep(ctx, pollInterval)
			continue
		}
		fillDuration := time.Since(startTime)
		startTime = time.Now()
		x.requiredMergeRate.Store(int64(mergeRateFactor * float64(len(x.levelBits)*len(live.entries)*estimatedEntryBytes) / fillDuration.Seconds()))
		flush.Wait()
		previous, next := live, x.findRange(0, live.getEnd())
		// After a partition, the other followers have the missed ranges, and fillGaps copies them.
		if newest := x.findRange(0, x.log.LogPosition().EndOffset); newest.first > next.getEnd() && x.log.IsCold(next.first) {
			next = newest
		}
		live = newTable(next)
		x.addTable(live)
		flush.Go(func() {
			if previous.isPartial.Load() && previous.isComplete() {
				return // discardTrimmedParts removes it.
			}
			defer x.removeTable(previous)
			if notify.Sleep(ctx, rand.N(min(fillDuration/flushDelayDivisor, maxFlushDelay)+1)); previous.isComplete() {
				_ = x.flushTable(ctx, previous) // A failure leaves a gap too, which fillGaps repairs or reports.
			}
		})
	}
}

// fillTable reads the log until filled is complete. After an error, another call continues.
func (x *Index) fillTable(ctx context.Context, filled *table) error {
	for {
		err := x.addPages(ctx, filled)
		startOffset, isTrimmed := service.GetStartOffset(err)
		if !isTrimmed {
			return err
		}
		if filled.skipTo(startOffset); filled.isComplete() {
			return nil
		}
	}
}

// addPages returns nil once filled is complete.
func (x *Index) addPages(ctx context.Context, filled *table) error {
	tail := x.log.OpenTail(ctx, filled.indexedEnd)
	defer tail.Close()
	for {
		page, err := tail.NextPage()
		if err != nil {
			return err
		}
		for _, batch := range page.Batches {
			if err := filled.addBatch(batch); err != nil || filled.isComplete() {
				return err
			}
		}
		if x.log.IsCold(page.NextOffset) {
			if err := x.scheduler.WaitForBudget(ctx, background.Step{Class: background.ClassKeyIndexScan, ByteCount: page.CountUncompressedBytes()}); err != nil {
				return err
			}
		} else if page.NextOffset >= page.EndOffset {
			notify.Sleep(ctx, liveInterval)
		}
	}
}

func (x *Index) estimateRunBytes(entryCount int) int64 {
	return int64(entryCount*estimatedEntryBytes + int(fileKindCount)*x.pageBytes)
}

func (x *Index) flushTable(ctx context.Context, complete *table) error {
	space := spaceRequest{offsetRange: complete.offsetRange, byteCount: x.estimateRunBytes(len(complete.entries)), mayDiscard: true}
	return x.createRun(runID{complete.offsetRange, complete.checksum}, space, func(writer *runWriter) error {
		return writer.writeMerged(ctx, complete.listSources())
	})
}

// listTables returns the live table last, and before it any partial one and the one that is being written.
func (x *Index) listTables() []*table {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.tables)
}

func (x *Index) addTable(added *table) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tables = append(x.tables, added)
	slices.SortFunc(x.tables, func(a, b *table) int { return cmp.Compare(a.first, b.first) })
}

func (x *Index) removeTable(removed *table) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tables = slices.DeleteFunc(x.tables, func(listed *table) bool { return listed == removed })
	x.store.changed.Notify()
}
