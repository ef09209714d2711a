package dedup

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A run file is the pages of each filter layer, its entry pages, and its bounds in the format of
// entry pages. The manifest holds the format version and the counts.
//
//	filter page:  0 63 blocks of eight u64 | 4032 zeros            | 4088 checksum u64
//	entry page:   0 255 x (hash u64, offset u64) | 4080 entry count u8 | zeros | 4088 checksum u64
//
// The checksum is XXH3(bytes 0 to 4087) xor (the run's salt + the page number), so a valid page
// at the wrong position or from another run is damage too.
type page [pageBytes]byte

const (
	pageBytes       = vfs.BlockBytes
	maxPageEntries  = 255
	entryCountField = maxPageEntries * entryBytes
	checksumField   = pageBytes - wordBytes
)

func (p *page) computeChecksum(salt uint64, pageNumber int) uint64 {
	return xxh3.Hash(p[:checksumField]) ^ (salt + uint64(pageNumber))
}

func (p *page) writeChecksum(salt uint64, pageNumber int) {
	binary.LittleEndian.PutUint64(p[checksumField:], p.computeChecksum(salt, pageNumber))
}

func (p *page) verifyChecksum(salt uint64, pageNumber int) error {
	if binary.LittleEndian.Uint64(p[checksumField:]) != p.computeChecksum(salt, pageNumber) {
		return fmt.Errorf("checksum mismatch in page %d", pageNumber)
	}
	return nil
}

func (p *page) getWord(index int) uint64 { return binary.LittleEndian.Uint64(p[index*wordBytes:]) }

func (p *page) setWord(index int, value uint64) {
	binary.LittleEndian.PutUint64(p[index*wordBytes:], value)
}

func (p *page) getEntryCount() int { return int(p[entryCountField]) }

func (p *page) getEntry(index int) entry {
	return entry{hash: p.getWord(2 * index), offset: event.Offset(p.getWord(2*index + 1))}
}

// appendOffsets appends the offset of every entry with hash, and reports whether the next page may have more.
func (p *page) appendOffsets(offsets []event.Offset, hash uint64) (_ []event.Offset, isContinued bool) {
	entryCount := p.getEntryCount()
	index := sort.Search(entryCount, func(i int) bool { return p.getEntry(i).hash >= hash })
	for ; index < entryCount && p.getEntry(index).hash == hash; index++ {
		offsets = append(offsets, p.getEntry(index).offset)
	}
	return offsets, index == maxPageEntries
}

func (p *page) appendPair(first, second uint64) {
	index := p.getEntryCount()
	p.setWord(2*index, first)
	p.setWord(2*index+1, second)
	p[entryCountField]++
}

// pageBuffer is consecutive pages.
type pageBuffer []byte

func newPageBuffer(pageCount int) pageBuffer { return vfs.NewAlignedBuffer(pageCount * pageBytes) }
func (b pageBuffer) getPageCount() int       { return len(b) / pageBytes }
func (b pageBuffer) getPage(index int) *page { return (*page)(b[index*pageBytes:]) }

func (b pageBuffer) verifyChecksums(salt uint64, firstPage int) (err error) {
	for i := 0; err == nil && i < b.getPageCount(); i++ {
		err = b.getPage(i).verifyChecksum(salt, firstPage+i)
	}
	return err
}
