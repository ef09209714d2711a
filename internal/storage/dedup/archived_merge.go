package dedup

import (
	"cmp"
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// selectMerge returns the inputs of the next merge, oldest first: among the unsplit runs, or else the smallest merge of a shard.
// The events before startOffset are trimmed.
func (a ArchivedIndex) selectMerge(startOffset event.Offset) (selected []archivedRun) {
	var runsByShard [1 + shardCount][]archivedRun
	for _, current := range a.runs {
		runsByShard[current.summary.shard] = append(runsByShard[current.summary.shard], current)
	}
	for part, runs := range runsByShard {
		inputs := selectArchivedInputs(runs, startOffset)
		if len(inputs) > 0 && shard(part) == allHashes {
			return inputs
		}
		if len(inputs) > 0 && (selected == nil || countArchivedEntries(inputs) < countArchivedEntries(selected)) {
			selected = inputs
		}
	}
	return selected
}

func countArchivedEntries(runs []archivedRun) (entryCount int) {
	for _, current := range runs {
		entryCount += current.summary.entryCount
	}
	return entryCount
}

// selectArchivedInputs takes the runs of one shard. Each run stays several times larger than all newer ones together, so there are few,
// and memory has good filters for all but the oldest. A run of which half is trimmed is rewritten, which frees its space.
func selectArchivedInputs(runs []archivedRun, startOffset event.Offset) []archivedRun {
	for i, current := range runs {
		newerCount, ratio := countArchivedEntries(runs[i+1:]), archivedMergeRatio
		if float64(newerCount) >= filteredEntryCount*current.summary.shard.getHashShare() {
			ratio = maxRewriteRatio
		}
		if newerCount*ratio >= current.summary.entryCount {
			return runs[i:min(i+maxMergeInputCount, len(runs))]
		}
		if startOffset > current.start.EndOffset+(current.summary.endOffset-current.start.EndOffset)/2 {
			return runs[i : i+1]
		}
	}
	return nil
}

// IsMergeDue reports whether WriteMerge has work in a log whose batches through start are trimmed.
func (a ArchivedIndex) IsMergeDue(start event.LogPosition) bool {
	trimmed := a.Trim(start)
	return len(trimmed.runs) < len(a.runs) || len(trimmed.selectMerge(start.EndOffset)) > 0
}

// WriteMerge returns index after its next merge, which omits the request IDs of the batches through start.
func (w ArchiveWriter) WriteMerge(ctx context.Context, index ArchivedIndex, start event.LogPosition) (ArchivedIndex, error) {
	index = index.Trim(start)
	inputs := index.selectMerge(start.EndOffset)
	if len(inputs) == 0 {
		return index, nil
	}
	outputs, err := w.writeMergedRuns(ctx, inputs, slices.MaxFunc([]event.LogPosition{start, inputs[0].start}, compareIndexes))
	index.runs = slices.DeleteFunc(index.runs, func(current archivedRun) bool { return slices.Contains(inputs, current) })
	index.runs = append(index.runs, outputs...)
	slices.SortStableFunc(index.runs, func(a, b archivedRun) int { return cmp.Compare(a.summary.endOffset, b.summary.endOffset) })
	return index, err
}

func (w ArchiveWriter) writeMergedRuns(ctx context.Context, inputs []archivedRun, start event.LogPosition) (outputs []archivedRun, err error) {
	entryCount := countArchivedEntries(inputs)
	if start != inputs[0].start {
		if entryCount, err = countEntriesFrom(w.openCursors(ctx, inputs, allHashes), start.EndOffset); entryCount == 0 {
			return nil, err
		}
	}
	bounds := boundSet{}
	for _, input := range inputs {
		inputBounds, err := input.summary.scanBounds(input.getSummaryStream().bindReader(ctx, w.Store))
		if err != nil {
			return nil, err
		}
		for _, current := range inputBounds {
			bounds.addBound(current)
		}
	}
	shards := inputs[0].summary.shard.splitIf(entryCount >= cmp.Or(w.SplitEntryCount, defaultSplitEntryCount))
	for _, outputShard := range shards {
		part := allHashes
		if len(shards) > 1 {
			part = outputShard
		}
		output := newArchivedRun(w.NewDirectory(), start, inputs[len(inputs)-1].summary.endOffset, outputShard, divideRoundingUp(entryCount, len(shards)))
		if err := w.writeRun(ctx, &output, w.openCursors(ctx, inputs, part), bounds.listBounds()); err != nil {
			return nil, err
		}
		outputs = append(outputs, output)
	}
	return outputs, nil
}

func (w ArchiveWriter) openCursors(ctx context.Context, inputs []archivedRun, part shard) (cursors cursorSet) {
	for _, input := range inputs {
		cursors = append(cursors, cursor{source: part.selectEntries(runSource{input.scanEntries(ctx, w.Store, part.getFirstHash(), archiveReadPages)})})
	}
	return cursors
}

// countEntriesFrom returns 0 on an error.
func countEntriesFrom(cursors cursorSet, startOffset event.Offset) (entryCount int, _ error) {
	for {
		switch next, exists, err := cursors.takeSmallest(); {
		case err != nil:
			return 0, err
		case !exists:
			return entryCount, nil
		case next.offset >= startOffset:
			entryCount++
		}
	}
}
