package dedup

import (
	"errors"

	"github.com/quorlog/quorlog/internal/vfs"
)

// pageWriter writes consecutive pages of a run through a fixed buffer.
type pageWriter struct {
	file vfs.File
	salt uint64
	// firstPage is the number of the first page in buffer.
	firstPage int
	buffer    pageBuffer
	// err is the first write error. Nothing is written after it.
	err error
}

// seekPage returns the page with pageNumber, which must not decrease between calls.
// Skipped pages are written empty.
func (w *pageWriter) seekPage(pageNumber int) *page {
	for pageNumber >= w.firstPage+w.buffer.getPageCount() {
		w.writePages(w.buffer.getPageCount())
	}
	return w.buffer.getPage(pageNumber - w.firstPage)
}

// finish writes all pages through lastPage.
func (w *pageWriter) finish(lastPage int) {
	w.seekPage(lastPage)
	w.writePages(lastPage + 1 - w.firstPage)
}

// writePages starts writeback at once, so that the final sync does not queue a whole run
// ahead of the log's next fsync.
func (w *pageWriter) writePages(pageCount int) {
	for i := range pageCount {
		w.buffer.getPage(i).writeChecksum(w.salt, w.firstPage+i)
	}
	filled, fileOffset := w.buffer[:pageCount*pageBytes], int64(w.firstPage)*pageBytes
	if w.err == nil {
		_, w.err = w.file.WriteAt(filled, fileOffset)
	}
	if w.err == nil {
		w.err = w.file.StartWriteback(fileOffset, int64(len(filled)))
	}
	clear(filled)
	w.firstPage += pageCount
}

// runWriter writes a run and its filter in one pass, in constant memory.
type runWriter struct {
	descriptor              runDescriptor
	file                    vfs.File
	filterPages, entryPages pageWriter
	// lastPage is the page of the last added entry.
	lastPage int
}

// newRunWriter takes a descriptor that is complete except for entryPageCount.
func newRunWriter(descriptor runDescriptor, file vfs.File) *runWriter {
	newPageWriter := func(firstPage, pageCount int) pageWriter {
		return pageWriter{file: file, salt: descriptor.salt, firstPage: firstPage, buffer: newPageBuffer(min(transferPages, pageCount))}
	}
	return &runWriter{
		descriptor:  descriptor,
		file:        file,
		filterPages: newPageWriter(0, descriptor.filterPageCount),
		entryPages:  newPageWriter(descriptor.filterPageCount, descriptor.getHomePageCount()),
	}
}

// addEntry takes entries in hash order. getError reports failed writes.
func (w *runWriter) addEntry(added entry) {
	block := scaleHash(added.hash, w.descriptor.filterPageCount*filterPageBlocks)
	w.filterPages.seekPage(block/filterPageBlocks).addToFilter(block%filterPageBlocks, added.hash)

	w.lastPage = max(w.lastPage, w.descriptor.getHomePage(added.hash))
	current := w.entryPages.seekPage(w.lastPage)
	if current.getEntryCount() == maxPageEntries {
		w.lastPage++
		current = w.entryPages.seekPage(w.lastPage)
	}
	current.appendEntry(added)
}

func (w *runWriter) getError() error { return errors.Join(w.filterPages.err, w.entryPages.err) }

// finish makes the file's contents durable. The returned run owns the file.
func (w *runWriter) finish() (*run, error) {
	descriptor := w.descriptor
	descriptor.entryPageCount = max(descriptor.getHomePageCount(), w.lastPage+1-descriptor.filterPageCount)
	w.filterPages.finish(descriptor.filterPageCount - 1)
	w.entryPages.finish(descriptor.getPageCount() - 1)
	if err := w.getError(); err != nil {
		return nil, err
	}
	if err := w.file.Sync(); err != nil {
		return nil, err
	}
	return newRun(descriptor, w.file), nil
}
