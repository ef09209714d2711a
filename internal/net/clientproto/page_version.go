package clientproto

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// SplitPageForVersion is SplitPage for a client of version. Such a client cannot parse a batch of
// a later feature level, which has no events. The batches of a page must be consecutive, so prefix
// ends before that batch, and remainder starts after it. It may overwrite page.Selection.
func SplitPageForVersion(page service.Page, version wire.Version) (prefix, remainder service.Page) {
	if page.Selection != nil && version < wire.Version3 {
		page.Selection = removeLaterFields(page, version)
	}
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

// removeLaterFields converts page.Selection for a client of an earlier wire version. It overwrites the original,
// because a copy would not be charged. No event grows, so a write never passes what has been read.
func removeLaterFields(page service.Page, version wire.Version) *event.Selection {
	converted := &event.Selection{LogPosition: page.Selection.LogPosition, Encoded: page.Selection.Encoded[:0]}
	for view, err := range page.IterateViews() {
		if err != nil {
			panic(err) // This member has just encoded the selection.
		}
		if view.AppendPosition = (event.AppendPosition{}); version < wire.Version2 {
			view.Topic, view.Writer = "", ""
		}
		converted.Add(view)
	}
	return converted
}

func skipEmptyBatches(batches []event.Batch) []event.Batch {
	for len(batches) > 0 && batches[0].EventCount() == 0 {
		batches = batches[1:]
	}
	return batches
}
