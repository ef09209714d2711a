package dedup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// meanPageEntries leaves two standard deviations of free space in an entry page.
const meanPageEntries = 224

// runDescriptor is what the manifest records about a run.
type runDescriptor struct {
	number uint64
	// salt derives from the checksums of the indexed batches, so it identifies the contents.
	salt  uint64
	shard shard
	// entryCount determines the layout. After a split it is the mean of the shards.
	entryCount     int
	entryPageCount int
	boundPageCount int
	// The offsets of the entries are in [startOffset, endOffset).
	startOffset, endOffset event.Offset
	// isSummary marks the summary of an ArchivedRun. It has no number, and fingerprint pages for entry pages.
	isSummary bool
}

func (d runDescriptor) getFileName() string {
	if d.isSummary {
		return fmt.Sprintf("%016x%s", d.salt, summarySuffix)
	}
	return formatRunName(d.number)
}

func (d runDescriptor) getLayerCount() int {
	if d.isSummary {
		return summaryLayerCount
	}
	return filterLayerCount
}

func (d runDescriptor) getFileBytes() int64 { return int64(d.getPageCount()) * pageBytes }

func (d runDescriptor) getFilterPageCount() int {
	return d.getLayerCount() * getLayerPageCount(d.entryCount)
}
func (d runDescriptor) getFirstBoundPage() int { return d.getFilterPageCount() + d.entryPageCount }
func (d runDescriptor) getPageCount() int      { return d.getFirstBoundPage() + d.boundPageCount }
func (d runDescriptor) getHomePageCount() int  { return divideRoundingUp(d.entryCount, meanPageEntries) }

// getHomePage returns the first page that may hold hash. An entry is in a later page only if
// all pages from its home page to that one are full. The position is computed, so a run needs
// no page index in memory.
func (d runDescriptor) getHomePage(hash uint64) int {
	return d.getFilterPageCount() + scaleHash(hash, d.getHomePageCount())
}

// run is an immutable file of entries in hash order. It holds no descriptor, so that their
// count does not grow with the index.
type run struct {
	runDescriptor
	fs     vfs.FS
	path   string
	filter filter
	// bounds is guarded by Index.mutex.
	bounds boundList
	// isDamaged is set only for a summary, which is then as good as missing.
	isDamaged atomic.Bool
}

// loadRun verifies the size of the file that descriptor names.
func (d directory) loadRun(descriptor runDescriptor) (*run, error) {
	loaded := &run{runDescriptor: descriptor, fs: d.fs, path: d.getPath(descriptor.getFileName())}
	loaded.filter.layerBlockCount = getLayerPageCount(descriptor.entryCount) * filterPageBlocks
	file, err := loaded.openFile()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if expected := descriptor.getFileBytes(); err == nil && size != expected {
		err = loaded.newDamageError(fmt.Errorf("it has %d bytes, expected %d", size, expected))
	}
	return loaded, err
}

func (r *run) newDamageError(cause error) error {
	if r.isSummary {
		r.isDamaged.Store(true)
		return fmt.Errorf("%w: %s: %w", errDamagedSummary, r.getFileName(), cause)
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, r.getFileName(), cause)
}

// openFile reports no damage for a transient error such as EMFILE or a single EIO,
// because a rebuild reads the whole log.
func (r *run) openFile() (vfs.File, error) {
	file, err := r.fs.Open(r.path)
	if errors.Is(err, syscall.EIO) {
		file, err = r.fs.Open(r.path)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = r.newDamageError(err)
	}
	return file, err
}

// mayContainLocked answers from memory.
func (r *run) mayContainLocked(requestID []byte, hash uint64) bool {
	local, isMember := r.shard.localizeHash(hash)
	return isMember && r.filter.mayContain(local) && r.bounds.mayContain(requestID)
}

// insertRun returns a copy of runs, which is ordered smallest first, that includes added.
func insertRun(runs []*run, added *run) []*run {
	position := sort.Search(len(runs), func(i int) bool { return runs[i].entryCount > added.entryCount })
	return slices.Insert(slices.Clone(runs), position, added)
}

// retire frees a run that has been removed from Index.runs.
func (r *run) retire() { r.filter.memory.free() }

// readPages fills buffer with verified pages. Like openFile, it reports no damage for a transient error such as ENOMEM or a single EIO.
func (r *run) readPages(file vfs.File, buffer pageBuffer, firstPage int) error {
	_, err := file.ReadAt(buffer, int64(firstPage)*pageBytes)
	if errors.Is(err, syscall.EIO) {
		_, err = file.ReadAt(buffer, int64(firstPage)*pageBytes)
	}
	if err != nil && !errors.Is(err, syscall.EIO) && !errors.Is(err, io.EOF) {
		return err
	}
	if err == nil {
		err = buffer.verifyChecksums(r.salt, firstPage)
	}
	if err != nil {
		return r.newDamageError(err)
	}
	return nil
}

// scanPages is readPages that bypasses the page cache.
func (r *run) scanPages(buffer pageBuffer, firstPage int) error {
	file, err := r.openFile()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.EnableDirectIO(); err != nil {
		return err
	}
	return r.readPages(file, buffer, firstPage)
}

var pagePool = sync.Pool{New: func() any { return new(page) }}

// startRead begins to read the first page that a search for hash needs. That search reports any error.
func (r *run) startRead(files *filePool, hash uint64) {
	file, err := files.takeFile(r)
	if err != nil {
		return
	}
	defer files.putFile(file)
	hash, _ = r.shard.localizeHash(hash)
	pageNumber := r.getHomePage(hash)
	if r.isSummary {
		pageNumber, _ = r.locateFingerprint(hash)
	}
	_ = file.StartRead(int64(pageNumber)*pageBytes, pageBytes)
}

// findOffsets returns the offset of every entry with hash.
func (r *run) findOffsets(files *filePool, hash uint64) (offsets []event.Offset, err error) {
	file, err := files.takeFile(r)
	if err != nil {
		return nil, err
	}
	defer files.putFile(file)
	hash, _ = r.shard.localizeHash(hash)
	current, _ := pagePool.Get().(*page)
	defer pagePool.Put(current)
	for pageNumber := r.getHomePage(hash); pageNumber < r.getFirstBoundPage(); pageNumber++ {
		if err := r.readPages(file.File, current[:], pageNumber); err != nil {
			return nil, err
		}
		var isContinued bool
		if offsets, isContinued = current.appendOffsets(offsets, hash); !isContinued {
			break
		}
	}
	return offsets, nil
}

// pageScanner reads the pages in [nextPage, endPage) of a run sequentially.
type pageScanner struct {
	readPages         func(buffer pageBuffer, firstPage int) error
	nextPage, endPage int
	buffer, unread    pageBuffer
}

func newPageScanner(readPages func(pageBuffer, int) error, firstPage, endPage, pagesPerRead int) *pageScanner {
	return &pageScanner{readPages: readPages, nextPage: firstPage, endPage: endPage, buffer: newPageBuffer(min(pagesPerRead, endPage-firstPage))}
}

func (s *pageScanner) hasNext() bool { return s.nextPage < s.endPage }

// readNext returns a page that is valid until the next call.
func (s *pageScanner) readNext() (*page, error) {
	if len(s.unread) == 0 {
		filled := s.buffer[:min(len(s.buffer), (s.endPage-s.nextPage)*pageBytes)]
		if err := s.readPages(filled, s.nextPage); err != nil {
			return nil, err
		}
		s.unread = filled
	}
	current := s.unread.getPage(0)
	s.unread = s.unread[pageBytes:]
	s.nextPage++
	return current, nil
}

// runSource reads the entries of a run from the home page of a hash on.
type runSource struct{ scanner *pageScanner }

func newRunSource(source *run, firstHash uint64) runSource {
	return runSource{scanner: newPageScanner(source.scanPages, source.getHomePage(firstHash), source.getFirstBoundPage(), transferPages)}
}

func (s runSource) appendNext(buffer []entry) ([]entry, error) {
	for initialLength := len(buffer); len(buffer) == initialLength && s.scanner.hasNext(); {
		current, err := s.scanner.readNext()
		if err != nil {
			return nil, err
		}
		for i := range current.getEntryCount() {
			buffer = append(buffer, current.getEntry(i))
		}
	}
	return buffer, nil
}
