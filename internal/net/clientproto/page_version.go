package clientproto

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// SplitPageForVersion is SplitPage for a client of version. Such a client cannot parse a batch of
// a later feature level, which has no events. The batches of a page must be consecutive, so prefix
// ends before that batch, and remainder starts after it.
func SplitPageForVersion(page service.Page, version wire.Version) (prefix, remainder service.Page) {
	isOmitted := func(batch event.Batch) bool {
		return batch.FeatureLevel().GetMinVersion() > version && batch.EventCount() == 0
	}
	if !slices.ContainsFunc(page.Batches, isOmitted) {
		return SplitPage(page)
	}
	// A prefix without events would look like the end of the log.
	page.Batches = skipEmptyBatches(page.Batches)
	readable := page
	if index := slices.IndexFunc(page.Batches, isOmitted); index >= 0 {
		readable.Batches, readable.NextOffset = page.Batches[:index], min(max(page.Batches[index].FirstOffset(), page.From), page.NextOffset)
	}
	prefix, _ = SplitPage(readable)
	prefix.IsUntilReached = page.IsUntilReached && prefix.NextOffset == page.NextOffset
	remainder = page
	remainder.Batches, remainder.From = skipEmptyBatches(page.Batches[len(prefix.Batches):]), prefix.NextOffset
	return prefix, remainder
}

func skipEmptyBatches(batches []event.Batch) []event.Batch {
	for len(batches) > 0 && batches[0].EventCount() == 0 {
		batches = batches[1:]
	}
	return batches
}
