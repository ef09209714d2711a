package keyindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Both files of a run are ascending entries in pages of layout.pageBytes. A file has at least one page.
//
//	 0 checksum u64      XXH3 of the rest of the page, seeded with the file's name and the page's number
//	 8 first ordinal u64 the count of the entries in all earlier pages
//	16 page count u32    of the file in page 0, and otherwise 0
//	20 entry count u32
//	24 entries, and then zeros
//
// An entry with the hash of its predecessor in the page is (offset difference << 1) uvarint. Any other is
// (hash difference << 1 | 1) uvarint, and the distance of its offset from the start of the run as a uvarint.
const (
	ordinalField    = 8
	pageCountField  = 16
	entryCountField = 20
	pageHeaderBytes = 24
	maxEntryBytes   = 2 * binary.MaxVarintLen64
)

var errDamaged = errors.New("damaged key index file")

// keyHash has hashBits bits. Among the 13 billion keys of a year, one lookup in 5,000 meets another key.
type keyHash uint64

const (
	hashBits = event.KeyHashBits
	// tableOffsetBits lets a table keep an entry in 64 bits.
	tableOffsetBits = 64 - hashBits
)

func hashKey(key []byte) keyHash { return keyHash(event.HashKey(key)) }

// entry states that the key of the event at offset has hash.
type entry struct {
	hash   keyHash
	offset event.Offset
}

func (e entry) isBefore(other entry) bool {
	return e.hash < other.hash || e.hash == other.hash && e.offset < other.offset
}

// entrySource yields ascending entries.
type entrySource interface {
	readEntry() (next entry, exists bool, err error)
}

func (id fileID) computeSeed() uint64 { return xxh3.HashString(id.String()) }

func computePageChecksum(page []byte, fileSeed uint64, number int) uint64 {
	return xxh3.HashSeed(page[ordinalField:], fileSeed+uint64(number))
}

func getPageCount(firstPage []byte) int {
	return int(binary.LittleEndian.Uint32(firstPage[pageCountField:]))
}

// pageSpan is count consecutive pages of a file.
type pageSpan struct {
	file         fileID
	first, count int
}

// pageReader returns exactly the pages of a span, and has verified them.
type pageReader func(pageSpan) ([]byte, error)

// verifyPages returns errDamaged unless pages are those of span.
func (l layout) verifyPages(span pageSpan, pages []byte) error {
	if len(pages) != span.count*l.pageBytes {
		return fmt.Errorf("%w %s: %d pages from page %d have %d bytes", errDamaged, span.file, span.count, span.first, len(pages))
	}
	seed, number := span.file.computeSeed(), span.first
	for page := range slices.Chunk(pages, l.pageBytes) {
		if binary.LittleEndian.Uint64(page) != computePageChecksum(page, seed, number) {
			return fmt.Errorf("%w %s: checksum mismatch in page %d", errDamaged, span.file, number)
		}
		number++
	}
	return nil
}

// fileCursor is the entrySource of a file.
type fileCursor struct {
	readPages pageReader
	// unread follows the pages in buffered, and is read readCount pages at a time.
	unread               pageSpan
	readCount, pageBytes int
	buffered             []byte
	// encoded has the remainingCount entries of the current page that follow previous.
	encoded        []byte
	remainingCount uint32
	previous       entry
	// nextOrdinal counts the entries of the file through previous.
	nextOrdinal int
}

func (c *fileCursor) readEntry() (next entry, exists bool, err error) {
	for c.remainingCount == 0 {
		if len(c.buffered) == 0 && c.unread.count == 0 {
			return entry{}, false, nil
		}
		if err := c.beginPage(); err != nil {
			return entry{}, false, err
		}
	}
	if tag := c.readUvarint(); tag&1 == 0 {
		c.previous.offset += event.Offset(tag >> 1)
	} else {
		c.previous = entry{hash: c.previous.hash + keyHash(tag>>1), offset: c.unread.file.run.first + event.Offset(c.readUvarint())}
	}
	c.remainingCount--
	c.nextOrdinal++
	return c.previous, true, nil
}

// readUvarint trusts the page's checksum. Malformed bytes read as zeros.
func (c *fileCursor) readUvarint() uint64 {
	value, length := binary.Uvarint(c.encoded)
	c.encoded = c.encoded[max(length, 0):]
	return value
}

// skipPage makes the next entry the first of a page.
func (c *fileCursor) skipPage() {
	c.nextOrdinal += int(c.remainingCount)
	c.remainingCount = 0
}

func (c *fileCursor) beginPage() (err error) {
	if len(c.buffered) == 0 {
		count := min(c.readCount, c.unread.count)
		if c.buffered, err = c.readPages(pageSpan{c.unread.file, c.unread.first, count}); err != nil {
			return err
		}
		c.unread.first, c.unread.count = c.unread.first+count, c.unread.count-count
	}
	page := c.buffered[:c.pageBytes]
	c.buffered, c.encoded, c.previous = c.buffered[c.pageBytes:], page[pageHeaderBytes:], entry{}
	c.nextOrdinal, c.remainingCount = int(binary.LittleEndian.Uint64(page[ordinalField:])), binary.LittleEndian.Uint32(page[entryCountField:])
	return nil
}

// pageEncoder converts ascending entries to the pages of one file.
type pageEncoder struct {
	file      fileID
	writePage func(number int, page []byte) error
	// page has the capacity of a page. firstPage is written last, because it has the page count.
	page, firstPage            []byte
	pageNumber                 int
	entryCount, pageEntryCount int
	previous                   entry
}

func (l layout) newPageEncoder(file fileID, writePage func(number int, page []byte) error) *pageEncoder {
	return &pageEncoder{file: file, writePage: writePage, page: make([]byte, pageHeaderBytes, l.pageBytes)}
}

func (e *pageEncoder) addEntry(added entry) (startsPage bool, err error) {
	if len(e.page)+maxEntryBytes > cap(e.page) {
		if err := e.endPage(); err != nil {
			return false, err
		}
	}
	if startsPage = e.pageEntryCount == 0; !startsPage && added.hash == e.previous.hash {
		e.page = binary.AppendUvarint(e.page, uint64(added.offset-e.previous.offset)<<1)
	} else {
		e.page = binary.AppendUvarint(e.page, uint64(added.hash-e.previous.hash)<<1|1)
		e.page = binary.AppendUvarint(e.page, uint64(added.offset-e.file.run.first))
	}
	e.previous, e.entryCount, e.pageEntryCount = added, e.entryCount+1, e.pageEntryCount+1
	return startsPage, nil
}

func (e *pageEncoder) endPage() (err error) {
	page := e.page[:cap(e.page)]
	clear(page[len(e.page):])
	binary.LittleEndian.PutUint64(page[ordinalField:], uint64(e.entryCount-e.pageEntryCount))
	binary.LittleEndian.PutUint32(page[entryCountField:], uint32(e.pageEntryCount))
	if e.pageNumber == 0 {
		e.firstPage = slices.Clone(page)
	} else {
		err = e.sealPage(e.pageNumber, page)
	}
	e.page, e.pageNumber, e.pageEntryCount, e.previous = page[:pageHeaderBytes], e.pageNumber+1, 0, entry{}
	return err
}

func (e *pageEncoder) sealPage(number int, page []byte) error {
	binary.LittleEndian.PutUint64(page, computePageChecksum(page, e.file.computeSeed(), number))
	return e.writePage(number, page)
}

func (e *pageEncoder) endFile() error {
	if err := e.endPage(); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(e.firstPage[pageCountField:], uint32(e.pageNumber))
	return e.sealPage(0, e.firstPage)
}
