package keyindex

import (
	"sort"

	"github.com/quorlog/quorlog/internal/base/event"
)

// run is the immutable index of one range. Its fileFences is always on the follower's disk.
type run struct {
	runID
	pageBytes  int
	pageCounts [fileKindCount]int
	// root has the first entry of each page of fileFences. It is empty if no event has a key.
	root []entry
	// fences is all of fileFences if that is small and the run has local entries, and otherwise nil.
	fences []entry
	// isVerified is false for a run from before a restart, until its checksum has been found in the log.
	isVerified bool
	// hasLocalEntries is false if fileEntries is only in the archive.
	hasLocalEntries bool
	// isArchived is true once the archive is known to have both files.
	isArchived bool
}

// openRun reads and verifies all of a run's fileFences.
func (l layout) openRun(id runID, hasLocalEntries bool, readPages pageReader) (*run, error) {
	firstPage, err := readPages(pageSpan{fileID{id, fileFences}, 0, 1})
	if err != nil {
		return nil, err
	}
	opened := &run{runID: id, pageBytes: l.pageBytes, hasLocalEntries: hasLocalEntries}
	opened.pageCounts[fileFences] = getPageCount(firstPage)
	keepsFences := hasLocalEntries && opened.pageCounts[fileFences] <= maxResidentFencePages
	for fences := opened.newCursor(fileFences, 0, mergeReadPages, readPages); ; {
		startsPage := fences.remainingCount == 0
		fence, exists, err := fences.readEntry()
		if !exists {
			opened.pageCounts[fileEntries] = max(fences.nextOrdinal, 1)
			return opened, err
		}
		if startsPage {
			opened.root = append(opened.root, fence)
		}
		if keepsFences {
			opened.fences = append(opened.fences, fence)
		} else {
			fences.skipPage()
		}
	}
}

func (r *run) newCursor(kind fileKind, firstPage, readCount int, readPages pageReader) *fileCursor {
	unread := pageSpan{fileID{r.runID, kind}, firstPage, r.pageCounts[kind] - firstPage}
	return &fileCursor{readPages: readPages, unread: unread, readCount: readCount, pageBytes: r.pageBytes}
}

func (r *run) countFileBytes(kind fileKind) int64 {
	return int64(r.pageCounts[kind]) * int64(r.pageBytes)
}

func (r *run) countBytes() int64 { return r.countFileBytes(fileEntries) + r.countFileBytes(fileFences) }

func (r *run) countLocalBytes() int64 {
	if r.hasLocalEntries {
		return r.countBytes()
	}
	return r.countFileBytes(fileFences)
}

// findOffsets returns the first limit offsets of start.hash from start.offset. Unless they span
// pages, it reads one page of each file.
func (r *run) findOffsets(start entry, limit int, readPages pageReader) (offsets []event.Offset, err error) {
	firstPage, mayContinue, err := r.findEntryPage(start, readPages)
	if err != nil || len(r.root) == 0 {
		return nil, err
	}
	entries := r.newCursor(fileEntries, firstPage, 1, readPages)
	if !mayContinue {
		entries.unread.count = 1
	}
	for len(offsets) < limit {
		next, exists, err := entries.readEntry()
		if !exists || next.hash > start.hash {
			return offsets, err
		}
		if !next.isBefore(start) {
			offsets = append(offsets, next.offset)
		}
	}
	return offsets, nil
}

// findEntryPage returns the last page of fileEntries that begins at or before start, or else the
// first. mayContinue is false if no later page has start.hash.
func (r *run) findEntryPage(start entry, readPages pageReader) (pageNumber int, mayContinue bool, err error) {
	if r.fences != nil {
		count := countEntriesThrough(r.fences, start)
		return max(count-1, 0), count < len(r.fences) && r.fences[count].hash == start.hash, nil
	}
	for fences := r.newCursor(fileFences, max(countEntriesThrough(r.root, start)-1, 0), 1, readPages); ; pageNumber = fences.nextOrdinal - 1 {
		if fence, exists, err := fences.readEntry(); !exists || start.isBefore(fence) {
			return pageNumber, exists && fence.hash == start.hash, err
		}
	}
}

func countEntriesThrough(ascending []entry, last entry) int {
	return sort.Search(len(ascending), func(i int) bool { return last.isBefore(ascending[i]) })
}
