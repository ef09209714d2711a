package dedup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ObjectStore holds an ArchivedIndex. It is safe for concurrent use.
type ObjectStore interface {
	ObjectReader
	// WriteObject returns once the store has durably and correctly stored contents.
	WriteObject(ctx context.Context, key string, contents []byte) error
}

// ArchiveWriter writes the runs of an ArchivedIndex. It uses no disk, and changes no existing object,
// so an interrupted call leaves only unused objects.
type ArchiveWriter struct {
	Store ObjectStore
	// NewDirectory returns a key prefix that no other run has ever had.
	NewDirectory func() string
	// SplitEntryCount is the size from which a run is split into shards. Zero selects the default.
	SplitEntryCount int
}

// Extension collects the request IDs of the batches that follow an ArchivedIndex, in 16 bytes of memory each.
type Extension struct {
	index   ArchivedIndex
	hash    HashFunction
	end     event.LogPosition
	entries []entry
	bounds  boundSet
}

// StartExtension takes the Config.Hash of the voters.
func (a ArchivedIndex) StartExtension(hash HashFunction) *Extension {
	return &Extension{index: a, hash: hash, end: a.end, bounds: boundSet{}}
}

// CountEntries returns the number of collected request IDs.
func (e *Extension) CountEntries() int { return len(e.entries) }

// AddBatch takes committed batches in order, and ignores those that are covered already.
func (e *Extension) AddBatch(batch event.Batch) error {
	if batch.Index() <= e.end.Index {
		return nil
	}
	if !batch.Follows(e.end) {
		return fmt.Errorf("batch %d does not follow the archived request ID index at batch %d with checksum %x", batch.Index(), e.end.Index, e.end.Checksum)
	}
	for stored := range batch.Directory() {
		e.entries = append(e.entries, entry{hash: e.hash(e.index.key, stored.RequestID), offset: stored.Offset})
		e.bounds.addBound(newBound(stored.RequestID))
	}
	e.end = batch.LogPosition()
	return nil
}

// WriteExtension returns the index that includes extension.
func (w ArchiveWriter) WriteExtension(ctx context.Context, extension *Extension) (ArchivedIndex, error) {
	extended, entries := extension.index, sliceSource(extension.entries)
	if extended.end = extension.end; len(entries) == 0 {
		return extended, nil
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
	added := newArchivedRun(w.NewDirectory(), extension.index.end, extension.end.EndOffset, allHashes, len(entries))
	err := w.writeRun(ctx, &added, cursorSet{{source: &entries}}, extension.bounds.listBounds())
	extended.runs = append(slices.Clip(extended.runs), added)
	return extended, err
}

// sliceSource yields sorted entries.
type sliceSource []entry

func (s *sliceSource) appendNext(buffer []entry) ([]entry, error) {
	count := min(len(*s), maxPageEntries)
	buffer, *s = append(buffer, (*s)[:count]...), (*s)[count:]
	return buffer, nil
}

// writeRun writes the entries of cursors from the start of target on, and sets its page counts.
func (w ArchiveWriter) writeRun(ctx context.Context, target *archivedRun, cursors cursorSet, bounds boundList) error {
	target.summary.boundPageCount = bounds.getPageCount()
	uploads := startUploads(ctx, w.Store)
	summaryParts, entryParts := uploads.newPartWriter(target.getSummaryStream()), uploads.newPartWriter(target.getEntryStream())
	summary := newSummaryWriter(summaryParts, target.summary)
	entries := newEntryWriter(entryParts, target.getEntryStream().salt, 0, target.summary.getHomePageCount())
	for entries.err == nil {
		next, exists, err := cursors.takeSmallest()
		if err != nil {
			return uploads.abort(err)
		} else if !exists {
			break
		}
		if next.offset >= target.start.EndOffset {
			summary.addHash(next.hash)
			entries.addEntry(next)
		}
	}
	if entries.err != nil {
		return uploads.abort(entries.err)
	}
	target.entryPageCount = entries.countPages()
	entries.finish(target.entryPageCount - 1)
	summary.finish(bounds)
	return uploads.finish(summaryParts, entryParts)
}
