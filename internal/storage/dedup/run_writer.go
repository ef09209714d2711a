package dedup

import (
	"cmp"
	"errors"

	"github.com/quorlog/quorlog/internal/storage/vfs"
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

func (w *pageWriter) writePages(pageCount int) {
	for i := range pageCount {
		w.buffer.getPage(i).writeChecksum(w.salt, w.firstPage+i)
	}
	filled, fileOffset := w.buffer[:pageCount*pageBytes], int64(w.firstPage)*pageBytes
	if w.err == nil {
		_, w.err = w.file.WriteAt(filled, fileOffset)
	}
	clear(filled)
	w.firstPage += pageCount
}

// runWriter writes a run and its filter in one pass, in constant memory. It uses direct I/O, so
// that the final sync does not queue a whole run ahead of the log's next fsync.
type runWriter struct {
	descriptor runDescriptor
	directory  directory
	file       vfs.File
	bounds     boundList
	layers     [filterLayerCount]pageWriter
	// entryPages writes the bounds too.
	entryPages pageWriter
	// lastPage is the page of the last added entry.
	lastPage int
}

// createRun takes a descriptor that is complete except for its page counts.
func (d directory) createRun(descriptor runDescriptor, bounds boundList) (*runWriter, error) {
	file, err := d.fs.Create(d.getPath(formatRunName(descriptor.number)))
	if err != nil {
		return nil, err
	}
	if err := file.EnableDirectIO(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	newPageWriter := func(firstPage, pageCount int) pageWriter {
		return pageWriter{file: file, salt: descriptor.salt, firstPage: firstPage, buffer: newPageBuffer(pageCount)}
	}
	w := &runWriter{descriptor: descriptor, directory: d, file: file, bounds: bounds}
	w.entryPages = newPageWriter(descriptor.getFilterPageCount(), min(transferPages, descriptor.getHomePageCount()))
	layerPageCount := getLayerPageCount(descriptor.entryCount)
	for i := range w.layers {
		// The layers' buffers fill at the same time, so together they make one transfer.
		w.layers[i] = newPageWriter(i*layerPageCount, min(transferPages/filterLayerCount, layerPageCount))
	}
	return w, nil
}

// addEntry takes entries in hash order. getError reports failed writes.
func (w *runWriter) addEntry(added entry) {
	layerPageCount := getLayerPageCount(w.descriptor.entryCount)
	block, layerHash := scaleHash(added.hash, layerPageCount*filterPageBlocks), added.hash
	pageInLayer, blockInPage := block/filterPageBlocks, block%filterPageBlocks
	for i := range w.layers {
		var first, second uint64
		first, second, layerHash = selectFilterBits(layerHash)
		w.layers[i].seekPage(i*layerPageCount+pageInLayer).setFilterBits(blockInPage, first, second)
	}

	w.lastPage = max(w.lastPage, w.descriptor.getHomePage(added.hash))
	current := w.entryPages.seekPage(w.lastPage)
	if current.getEntryCount() == maxPageEntries {
		w.lastPage++
		current = w.entryPages.seekPage(w.lastPage)
	}
	current.appendPair(added.hash, uint64(added.offset))
}

func (w *runWriter) getError() error {
	err := w.entryPages.err
	for i := range w.layers {
		err = cmp.Or(err, w.layers[i].err)
	}
	return err
}

// finish makes the file's contents durable, and opens it for reading.
func (w *runWriter) finish() (*run, error) {
	descriptor := w.descriptor
	descriptor.entryPageCount = max(descriptor.getHomePageCount(), w.lastPage+1-descriptor.getFilterPageCount())
	descriptor.boundPageCount = divideRoundingUp(len(w.bounds), maxPageEntries)
	for i, current := range w.bounds {
		w.entryPages.seekPage(descriptor.getFirstBoundPage()+i/maxPageEntries).appendPair(current.high, current.low)
	}
	for i := range w.layers {
		w.layers[i].finish((i+1)*getLayerPageCount(descriptor.entryCount) - 1)
	}
	w.entryPages.finish(descriptor.getPageCount() - 1)
	if err := w.getError(); err != nil {
		return nil, err
	}
	if err := errors.Join(w.file.Sync(), w.file.Close()); err != nil {
		return nil, err
	}
	return w.directory.loadRun(descriptor)
}
