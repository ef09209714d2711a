package audit

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quorlog/quorlog/internal/base/service"
)

// maxPageBytes keeps a page within budget.MediumList, also where JSON escapes every character.
const maxPageBytes = 128 << 10

// ReadPage executes a valid query.
func (t *Trail) ReadPage(query service.AuditQuery) service.AuditPage {
	limit := cmp.Or(query.Limit, service.MaxAuditPageEntries)
	page := service.AuditPage{Entries: []service.AuditEntry{}, RemovedCount: t.lastSequence}
	var candidates []entry
	for index := range t.pools {
		entries := t.pools[index].entries
		page.RemovedCount -= uint64(len(entries))
		entries = entries[sort.Search(len(entries), func(i int) bool {
			return entries[i].sequence > query.After && !entries[i].timestamp.Time().Before(query.Since)
		}):]
		// One entry beyond the limit decides HasMore.
		if count := min(len(entries), limit+1); query.IsNewestFirst {
			candidates = append(candidates, entries[len(entries)-count:]...)
		} else {
			candidates = append(candidates, entries[:count]...)
		}
	}
	slices.SortFunc(candidates, func(a, b entry) int { return cmp.Compare(a.sequence, b.sequence) })
	if query.IsNewestFirst {
		slices.Reverse(candidates)
	}
	byteCount := 0
	for _, selected := range candidates {
		if byteCount += selected.countBytes(); len(page.Entries) == limit || byteCount > maxPageBytes {
			break
		}
		page.Entries = append(page.Entries, service.AuditEntry{Sequence: selected.sequence, Time: selected.timestamp.Time().UTC(), AuditNote: *selected.decodeNote()})
	}
	if page.HasMore = len(page.Entries) < len(candidates); page.RemovedCount > 0 {
		page.RemovedThrough = t.removedThrough.Time().UTC()
	}
	return page
}
