package restore

import (
	"context"
	"iter"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// fillGap adds to merged a skipped directory that has all batches between the merged log and the head of a source, as
// that of an ancestor may. The checksum of that head proves that those batches are the selected cluster's.
func (s *selection) fillGap(ctx context.Context, merged *merger) (isFilled bool) {
	for _, directory := range s.opened {
		if directory.survivor == nil || directory.survivor.ClusterID.IsZero() || directory.survivor.ClusterID == s.clusterID {
			continue
		}
		last, isFound := findGapEnd(ctx, directory, merged)
		if !isFound {
			continue
		}
		added := &source{name: directory.name, last: last, revocations: s.revocations}
		added.readNext, added.stop = iter.Pull2(func(yield func(event.Batch, error) bool) {
			for batch, err := range directory.survivor.ListBatches() {
				if err == nil && batch.Index() > last.Index || !yield(batch, err) {
					return
				}
			}
		})
		s.opened, merged.sources = append(s.opened, added), append(merged.sources, added)
		s.skipped = slices.DeleteFunc(s.skipped, func(name string) bool { return name == directory.name })
		return true
	}
	return false
}

// findGapEnd follows directory from the end of the merged log to the batch that the head of a source follows.
func findGapEnd(ctx context.Context, directory *source, merged *merger) (tip event.Tip, isFound bool) {
	if !slices.ContainsFunc(merged.sources, func(current *source) bool { return current.head != nil }) {
		return event.Tip{}, false
	}
	tip = merged.tip
	for batch, err := range directory.survivor.ListBatches() {
		if err != nil || ctx.Err() != nil || batch.Index() > tip.Index && !batch.Follows(tip) {
			break
		}
		if batch.Index() <= tip.Index {
			continue
		}
		tip = batch.Tip()
		if slices.ContainsFunc(merged.sources, func(current *source) bool { return current.head != nil && current.head.Follows(tip) }) {
			return tip, true
		}
	}
	return event.Tip{}, false
}
