package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

var errRunReplaced = errors.New("the run has been merged or removed")

// query asks for the first limit offsets of start.hash in [start.offset, end).
type query struct {
	start entry
	end   event.Offset
	limit int
}

// result holds every offset of a query's hash from its start up to end.
type result struct {
	offsets []event.Offset
	end     event.Offset
}

// addOffsets continues the result up to end, within the bounds of request.
func (r *result) addOffsets(request query, offsets []event.Offset, end event.Offset) {
	r.end = max(r.end, min(end, request.end))
	count, _ := slices.BinarySearch(offsets, r.end)
	if r.offsets = append(r.offsets, offsets[:count]...); len(r.offsets) >= request.limit {
		r.offsets, r.end = r.offsets[:request.limit], r.offsets[request.limit-1]+1
	}
}

// part is either a run or a table.
type part struct {
	offsetRange
	run   *run
	table *table
}

// listParts returns the runs that satisfy isUsable and the tables outside them, in log order.
func (x *Index) listParts(isUsable func(*run) bool) (parts []part) {
	// A table is removed only after its run is installed, so this order of the two reads misses neither.
	tables := x.listTables()
	for _, stored := range x.store.listRuns() {
		if isUsable(stored) {
			parts = append(parts, part{offsetRange: stored.offsetRange, run: stored})
		}
	}
	for _, listed := range tables {
		if !slices.ContainsFunc(parts, func(other part) bool { return other.containsRange(listed.offsetRange) }) {
			parts = append(parts, part{offsetRange: listed.offsetRange, table: listed})
		}
	}
	slices.SortFunc(parts, func(a, b part) int { return cmp.Compare(a.first, b.first) })
	return parts
}

func (x *Index) listVerifiedParts() []part {
	return x.listParts(func(stored *run) bool { return stored.isVerified })
}

// listAdjacentParts returns up to parallelRunCount parts that cover a prefix of [from, end) without a gap.
func (x *Index) listAdjacentParts(from, end event.Offset) (adjacent []part) {
	for _, next := range x.listVerifiedParts() {
		if next.first <= from && from < min(next.getEnd(), end) && len(adjacent) < parallelRunCount {
			adjacent, from = append(adjacent, next), next.getEnd()
		}
	}
	return adjacent
}

// searchParts answers request as far as this follower's parts reach without a gap or a failure.
func (x *Index) searchParts(ctx context.Context, request query) result {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	found := result{end: request.start.offset}
	for x.extendResult(ctx, request, &found) {
	}
	// The caller may not know of the trim yet, and must not take the lack of its entries for a lack of events.
	if request.start.offset < x.log.GetStart().EndOffset {
		return result{end: request.start.offset}
	}
	return found
}

// partResult is the result of one part alone.
type partResult struct {
	result
	err error
}

// extendResult searches the next parts in parallel, and reports whether another call may get further.
func (x *Index) extendResult(ctx context.Context, request query, found *result) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, limit := entry{request.start.hash, found.end}, request.limit-len(found.offsets)
	parts := x.listAdjacentParts(found.end, request.end)
	results := make([]chan partResult, len(parts))
	for i, searched := range parts {
		results[i] = make(chan partResult, 1)
		go func() { results[i] <- x.searchPart(ctx, searched, start, limit) }()
	}
	for i, searched := range parts {
		select {
		case next := <-results[i]:
			if next.err != nil {
				return errors.Is(next.err, errRunReplaced)
			}
			if found.addOffsets(request, next.offsets, next.end); found.end < searched.getEnd() || len(found.offsets) == request.limit {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
	return len(parts) > 0
}

func (x *Index) searchPart(ctx context.Context, searched part, start entry, limit int) (found partResult) {
	if searched.table != nil {
		found.offsets, found.end = searched.table.findOffsets(start, limit)
		return found
	}
	slots := x.archiveSearchSlots
	if searched.run.hasLocalEntries {
		slots = x.localSearchSlots
	}
	if found.err = slots.Acquire(ctx, 1); found.err != nil {
		return found
	}
	defer slots.Release(1)
	found.offsets, found.err = searched.run.findOffsets(start, limit, x.newPageReader(ctx))
	found.end = searched.getEnd()
	return found
}

// newPageReader returns a reader of this follower's runs, from its disk or else from the archive.
// It discards a run that is damaged, and returns errRunReplaced for one that no longer exists.
func (x *Index) newPageReader(ctx context.Context) pageReader {
	return func(span pageSpan) ([]byte, error) {
		for {
			stored := x.store.findRun(span.file.run)
			if stored == nil {
				return nil, errRunReplaced
			}
			pages, err := x.readRunPages(ctx, stored, span)
			if !errors.Is(err, errDamaged) || x.store.findRun(stored.runID) == stored && x.store.discardRun(stored, err) {
				return pages, err
			}
		}
	}
}

func (x *Index) readRunPages(ctx context.Context, stored *run, span pageSpan) ([]byte, error) {
	if stored.hasLocalEntries || span.file.kind == fileFences {
		return x.store.readPages(span)
	}
	pages, err := x.peers.readArchivedPages(ctx, span, true)
	if errors.Is(err, errMissing) || errors.Is(err, errNoArchive) {
		x.damagedArchiveRuns.Store(stored.runID, nil)
		return nil, fmt.Errorf("%w %s in the archive: %w", errDamaged, span.file, err)
	}
	return pages, err
}
