package dedup

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
)

// WriteRandomRuns returns the index of a generated log that ends at end, with one version 4 UUID for each offset. It draws the
// hashes and not the IDs, so no stored ID can be looked up. The newer runs are just too small for a merge, which is the worst case for reads.
func (w ArchiveWriter) WriteRandomRuns(ctx context.Context, end event.LogPosition) (ArchivedIndex, error) {
	index := ArchivedIndex{key: GenerateKey(), end: end}
	for startOffset := event.Offset(0); startOffset < end.EndOffset; {
		remainingCount := int(end.EndOffset - startOffset)
		entryCount := remainingCount - max(min(remainingCount/(archivedMergeRatio+1), filteredEntryCount), remainingCount/(maxRewriteRatio+1))*9/10
		if remainingCount < defaultSplitEntryCount/4 {
			entryCount = remainingCount
		}
		start, shards := event.LogPosition{EndOffset: startOffset}, allHashes.splitIf(entryCount >= defaultSplitEntryCount)
		startOffset += event.Offset(entryCount)
		for _, part := range shards {
			index.runs = append(index.runs, newArchivedRun(w.NewDirectory(), start, startOffset, part, divideRoundingUp(entryCount, len(shards))))
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range index.runs {
		source := &randomSource{descriptor: index.runs[i].summary}
		group.Go(func() error {
			return w.writeRun(ctx, &index.runs[i], cursorSet{{source: source}}, boundList{newBound([]byte("ffffffff-ffff-4fff-bfff-ffffffffffff"))})
		})
	}
	return index, group.Wait()
}

// randomSource yields about descriptor.entryCount uniform hashes in order. The gaps between those are exponential.
type randomSource struct {
	descriptor  runDescriptor
	hash        uint64
	isExhausted bool
}

func (s *randomSource) appendNext(buffer []entry) ([]entry, error) {
	meanGap := math.MaxUint64 / float64(s.descriptor.entryCount)
	for !s.isExhausted && len(buffer) < maxPageEntries {
		gap := rand.ExpFloat64() * meanGap
		if s.isExhausted = gap >= float64(^s.hash); !s.isExhausted {
			s.hash += uint64(gap)
			buffer = append(buffer, entry{hash: s.hash, offset: s.descriptor.startOffset})
		}
	}
	return buffer, nil
}
