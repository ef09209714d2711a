package keyindex

import (
	"path"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// skipTo continues t at the start of a trimmed log.
func (t *table) skipTo(startOffset event.Offset) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isPartial.Store(true)
	t.indexedEnd = min(startOffset, t.getEnd())
}

// discardTrimmedParts removes the runs and the partial tables that have no event of the log any more.
func (x *Index) discardTrimmedParts() {
	startOffset := x.log.GetStart().EndOffset
	for _, listed := range x.listTables() {
		if listed.isPartial.Load() && listed.getEnd() <= startOffset {
			x.removeTable(listed)
		}
	}
	x.store.mutex.Lock()
	defer x.store.mutex.Unlock()
	for _, stored := range x.store.listRuns() {
		if stored.getEnd() <= startOffset {
			x.store.replaceRunsLocked(stored.offsetRange)
		}
	}
}

// IsObjectTrimmed reports whether key is that of an archived run that ends at or before startOffset.
func IsObjectTrimmed(key string, startOffset event.Offset) bool {
	name, _, _ := strings.Cut(path.Base(path.Dir(key)), ".")
	id, isValid := parseFencesName(name + ".fences")
	return isValid && id.bits < 64 && id.getEnd() <= startOffset
}
