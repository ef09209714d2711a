package dedup

import (
	"cmp"
	"errors"
	"io"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// pageWriter writes consecutive pages of a run through a fixed buffer.
type pageWriter struct {
	file io.WriterAt
	salt uint64
	// firstPage is the number of the first page in buffer.
	firstPage int
	buffer    pageBuffer
	// err is the first write error. Nothing is written after it.
	err error
}

func newPageWriter(file io.WriterAt, salt uint64, firstPage, bufferedPageCount int) pageWriter {
	return pageWriter{file: file, salt: salt, firstPage: firstPage, buffer: newPageBuffer(bufferedPageCount)}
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

// writeBounds writes bounds as the pages from firstPage, which are the last of the file.
func (w *pageWriter) writeBounds(firstPage int, bounds boundList) {
	for i, current := range bounds {
		w.seekPage(firstPage+i/maxPageEntries).appendPair(current.high, current.low)
	}
	w.finish(firstPage + bounds.getPageCount() - 1)
}

// filterWriter writes the layers of a filter, which begin a file.
type filterWriter struct {
	layerPageCount int
	layers         []pageWriter
}

func newFilterWriter(file io.WriterAt, descriptor runDescriptor) filterWriter {
	w := filterWriter{layerPageCount: getLayerPageCount(descriptor.entryCount)}
	for i := range descriptor.getLayerCount() {
		// The layers' buffers fill at the same time, so together they make one transfer.
		w.layers = append(w.layers, newPageWriter(file, descriptor.salt, i*w.layerPageCount, min(transferPages/filterLayerCount, w.layerPageCount)))
	}
	return w
}

// addHash takes hashes in order.
func (w *filterWriter) addHash(hash uint64) {
	block := scaleHash(hash, w.layerPageCount*filterPageBlocks)
	pageInLayer, blockInPage := block/filterPageBlocks, block%filterPageBlocks
	for i := range w.layers {
		var first, second uint64
		first, second, hash = selectFilterBits(hash)
		w.layers[i].seekPage(i*w.layerPageCount+pageInLayer).setFilterBits(blockInPage, first, second)
	}
}

func (w *filterWriter) finish() {
	for i := range w.layers {
		w.layers[i].finish((i+1)*w.layerPageCount - 1)
	}
}

func (w *filterWriter) getError() (err error) {
	for i := range w.layers {
		err = cmp.Or(err, w.layers[i].err)
	}
	return err
}

// entryWriter writes entry pages.
type entryWriter struct {
	pageWriter
	firstHomePage, homePageCount int
	// lastPage is the page of the last added entry.
	lastPage int
}

func newEntryWriter(file io.WriterAt, salt uint64, firstPage, homePageCount int) entryWriter {
	return entryWriter{pageWriter: newPageWriter(file, salt, firstPage, min(transferPages, homePageCount)), firstHomePage: firstPage, homePageCount: homePageCount}
}

// addEntry takes entries in hash order.
func (w *entryWriter) addEntry(added entry) {
	w.lastPage = max(w.lastPage, w.firstHomePage+scaleHash(added.hash, w.homePageCount))
	current := w.seekPage(w.lastPage)
	if current.getEntryCount() == maxPageEntries {
		w.lastPage++
		current = w.seekPage(w.lastPage)
	}
	current.appendPair(added.hash, uint64(added.offset))
}

func (w *entryWriter) countPages() int { return max(w.homePageCount, w.lastPage+1-w.firstHomePage) }

// runWriter writes a run and its filter in one pass, in constant memory. It uses direct I/O, so
// that the final sync does not queue a whole run ahead of the log's next fsync.
type runWriter struct {
	descriptor runDescriptor
	directory  directory
	file       vfs.File
	bounds     boundList
	filter     filterWriter
	// entries writes the bounds too.
	entries entryWriter
}

func (d directory) createDirectFile(name string) (vfs.File, error) {
	file, err := d.fs.Create(d.getPath(name))
	if err != nil {
		return nil, err
	}
	if err := file.EnableDirectIO(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// createRun takes a descriptor that is complete except for its page counts.
func (d directory) createRun(descriptor runDescriptor, bounds boundList) (*runWriter, error) {
	file, err := d.createDirectFile(descriptor.getFileName())
	if err != nil {
		return nil, err
	}
	return &runWriter{
		descriptor: descriptor, directory: d, file: file, bounds: bounds, filter: newFilterWriter(file, descriptor),
		entries: newEntryWriter(file, descriptor.salt, descriptor.getFilterPageCount(), descriptor.getHomePageCount()),
	}, nil
}

// addEntry takes entries in hash order. getError reports failed writes.
func (w *runWriter) addEntry(added entry) {
	w.filter.addHash(added.hash)
	w.entries.addEntry(added)
}

func (w *runWriter) getError() error { return cmp.Or(w.entries.err, w.filter.getError()) }

// finish makes the file's contents durable, and opens it for reading.
func (w *runWriter) finish() (*run, error) {
	descriptor := w.descriptor
	descriptor.entryPageCount, descriptor.boundPageCount = w.entries.countPages(), w.bounds.getPageCount()
	w.filter.finish()
	w.entries.writeBounds(descriptor.getFirstBoundPage(), w.bounds)
	if err := w.getError(); err != nil {
		return nil, err
	}
	if err := errors.Join(w.file.Sync(), w.file.Close()); err != nil {
		return nil, err
	}
	return w.directory.loadRun(descriptor)
}
