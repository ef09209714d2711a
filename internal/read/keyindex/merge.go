package keyindex

import (
	"context"
	"errors"
	"slices"
	"sort"
)

// mergeLevel replaces the runs that complete a range of level with one run. Each level has its own
// goroutine, because the largest merge takes many minutes.
func (x *Index) mergeLevel(ctx context.Context, level int) (err error) {
	runs := x.store.listRuns()
	inputBits := x.levelBits[level-1]
	inputCount := 1 << (x.levelBits[level] - inputBits)
	isUnusable := func(input *run) bool { return input.bits != inputBits || !input.isVerified }
	for start := len(runs) - inputCount; start >= 0 && ctx.Err() == nil; start-- {
		inputs := runs[start : start+inputCount]
		merged, last := x.findRange(level, inputs[0].first), inputs[inputCount-1]
		if inputs[0].first == merged.first && last.getEnd() == merged.getEnd() && !slices.ContainsFunc(inputs, isUnusable) {
			err = errors.Join(err, x.mergeRuns(ctx, runID{merged, last.checksum}, inputs))
		}
	}
	return err
}

func (x *Index) mergeRuns(ctx context.Context, id runID, inputs []*run) error {
	space := spaceRequest{offsetRange: id.offsetRange}
	sources := make([]entrySource, len(inputs))
	for i, input := range inputs {
		// The offsets of a larger range can take one more byte in an entry of eight.
		space.byteCount += input.countBytes() + input.countBytes()/8
		sources[i] = input.newCursor(fileEntries, 0, mergeReadPages, x.newPageReader(ctx))
	}
	space.mayDiscard = space.byteCount <= x.store.maxBytes/smallMergeDivisor
	err := x.createRun(id, space, func(writer *runWriter) error { return writer.writeMerged(ctx, sources) })
	if errors.Is(err, errNoSpace) {
		// The inputs stay searchable. A follower with more space may have archived the result.
		_ = x.adoptArchivedRun(ctx, id)
		return nil
	}
	if errors.Is(err, errDamaged) || errors.Is(err, errRunReplaced) {
		return nil // The merge starts again once that input is rebuilt.
	}
	return err
}

// sourceHead is a source and its next entry.
type sourceHead struct {
	next   entry
	source entrySource
}

// mergeSources passes the entries of all sources to consume in ascending order.
func mergeSources(sources []entrySource, consume func(entry) error) error {
	var heap []sourceHead
	for _, source := range sources {
		if next, exists, err := source.readEntry(); err != nil {
			return err
		} else if exists {
			heap = append(heap, sourceHead{next, source})
		}
	}
	sort.Slice(heap, func(i, j int) bool { return heap[i].next.isBefore(heap[j].next) })
	for len(heap) > 0 {
		if err := consume(heap[0].next); err != nil {
			return err
		}
		next, exists, err := heap[0].source.readEntry()
		if err != nil {
			return err
		}
		if heap[0].next = next; !exists {
			heap[0] = heap[len(heap)-1]
			heap = heap[:len(heap)-1]
		}
		siftRootDown(heap)
	}
	return nil
}

// siftRootDown is heap.Fix for index 0, without an interface call for each comparison.
func siftRootDown(heap []sourceHead) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].next.isBefore(heap[child].next) {
			child++
		}
		if !heap[child].next.isBefore(heap[parent].next) {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}
