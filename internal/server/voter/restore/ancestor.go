package restore

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// fillGap adds to merged a skipped directory that has the batches before the head of a source, as that of an ancestor may. The checksum of
// that head proves that those batches are the selected cluster's. Each call shortens the gap from its end, so several directories can share it.
func (s *selection) fillGap(ctx context.Context, merged *merger) (isFilled bool) {
	for _, directory := range s.opened {
		if directory.survivor == nil || directory.survivor.ClusterID.IsZero() || directory.survivor.ClusterID == s.clusterID {
			continue
		}
		firstIndex, last, isFound := findGapEnd(ctx, directory, merged)
		if !isFound {
			continue
		}
		added := &source{name: directory.name, label: directory.label, last: last, revocations: s.revocations}
		added.readNext, added.stop = iter.Pull2(func(yield func(event.Batch, error) bool) {
			for batch, err := range directory.survivor.ListBatches() {
				if err == nil && batch.Index() > last.Index || (err != nil || batch.Index() >= firstIndex) && !yield(batch, err) {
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

// findGapEnd returns the consecutive batches of directory that start within the gap, and end with one that the head of a source follows.
func findGapEnd(ctx context.Context, directory *source, merged *merger) (firstIndex event.Index, logPosition event.LogPosition, isFound bool) {
	var gapEndIndex event.Index
	for _, current := range merged.sources {
		if current.head != nil {
			gapEndIndex = min(cmp.Or(gapEndIndex, current.head.Index()), current.head.Index())
		}
	}
	if gapEndIndex == 0 {
		return 0, event.LogPosition{}, false
	}
	firstIndex, logPosition = merged.logPosition.Index+1, merged.logPosition
	for batch, err := range directory.survivor.ListBatches() {
		if err != nil || ctx.Err() != nil {
			break
		}
		if batch.Index() <= logPosition.Index {
			continue
		}
		if !batch.Follows(logPosition) {
			// Such batches would fork from the merged log, or leave the gap as it is.
			if firstIndex = batch.Index(); firstIndex == merged.logPosition.Index+1 || firstIndex >= gapEndIndex {
				break
			}
		}
		logPosition = batch.LogPosition()
		if slices.ContainsFunc(merged.sources, func(current *source) bool { return current.head != nil && current.head.Follows(logPosition) }) {
			return firstIndex, logPosition, true
		}
	}
	return 0, event.LogPosition{}, false
}
