package dedup

import (
	"errors"
	"io"
	"math/bits"
)

// A summary proves a hash absent from an archived run with one read. It has the format of a run, with fingerprint
// pages in place of the entry pages. A hash selects its page, one of fingerprintBucketCount buckets, and a remainder:
//
//	0 fingerprint count u32 | 4 remainder bits u32 | 8 buckets | remainders | zeros | 4088 checksum u64
//
// This is Elias-Fano coding. Each bucket is a 1 bit for each of its fingerprints, and then a 0 bit. A page has the
// longest remainders that fit, usually 13 bits, so it never overflows into the next one. If not even the buckets
// fit, its count exceeds maxPageFingerprints, and every hash matches.
const (
	fingerprintBucketBits  = 11
	fingerprintBucketCount = 1 << fingerprintBucketBits
	fingerprintHeaderBits  = 64
	maxPageFingerprints    = checksumField*8 - fingerprintHeaderBits - fingerprintBucketCount
	meanPageFingerprints   = 2100
	maxRemainderBits       = 32
)

// errDamagedSummary does not wrap ErrDamaged, because the archive has another copy.
var errDamagedSummary = errors.New("the summary of an archived run is damaged, and is downloaded again")

func getFingerprintPageCount(entryCount int) int {
	return divideRoundingUp(entryCount, meanPageFingerprints)
}

// locateFingerprint returns the page of hash in a summary, and its position within that page as a binary fraction.
func (d runDescriptor) locateFingerprint(hash uint64) (pageNumber int, fraction uint64) {
	scaled, fraction := bits.Mul64(hash, uint64(d.entryPageCount))
	return d.getFilterPageCount() + int(scaled), fraction
}

func splitFraction(fraction uint64, remainderBits int) (bucket int, remainder uint64) {
	return int(fraction >> (64 - fingerprintBucketBits)), fraction << fingerprintBucketBits >> (64 - remainderBits)
}

// getBits returns count bits from position, of which there are at most maxRemainderBits. The checksum pads the last word.
func (p *page) getBits(position, count int) uint64 {
	value := p.getWord(position/64) >> (position % 64)
	if position%64+count > 64 {
		value |= p.getWord(position/64+1) << (64 - position%64)
	}
	return value & (1<<count - 1)
}

// setBits sets the bits of value from position.
func (p *page) setBits(position int, value uint64) {
	p.setWord(position/64, p.getWord(position/64)|value<<(position%64))
	if high := value >> (64 - position%64); high != 0 {
		p.setWord(position/64+1, p.getWord(position/64+1)|high)
	}
}

// writeFingerprints fills an empty page from sorted fractions. An empty page has no fingerprints too.
func (p *page) writeFingerprints(fractions []uint64) {
	count := len(fractions)
	if p.setWord(0, uint64(count)); count == 0 || count > maxPageFingerprints {
		return
	}
	remainderBits := min(maxPageFingerprints/count-1, maxRemainderBits)
	p.setBits(32, uint64(remainderBits))
	for i, fraction := range fractions {
		bucket, remainder := splitFraction(fraction, remainderBits)
		p.setBits(fingerprintHeaderBits+bucket+i, 1)
		p.setBits(fingerprintHeaderBits+fingerprintBucketCount+count+i*remainderBits, remainder)
	}
}

func (p *page) hasFingerprint(fraction uint64) bool {
	count, remainderBits := int(p.getBits(0, 32)), int(p.getBits(32, 32))
	if count > maxPageFingerprints {
		return true
	}
	bucket, remainder := splitFraction(fraction, remainderBits)
	position, skippedCount := fingerprintHeaderBits, 0
	for ; skippedCount+bits.OnesCount64(^p.getWord(position/64)) < bucket; position += 64 {
		skippedCount += bits.OnesCount64(^p.getWord(position / 64))
	}
	for ; skippedCount < bucket; position++ {
		skippedCount += int(p.getBits(position, 1) ^ 1)
	}
	for ; p.getBits(position, 1) == 1; position++ {
		index := position - fingerprintHeaderBits - bucket
		if p.getBits(fingerprintHeaderBits+fingerprintBucketCount+count+index*remainderBits, remainderBits) == remainder {
			return true
		}
	}
	return false
}

// summaryWriter writes a summary in one pass, in constant memory.
type summaryWriter struct {
	descriptor runDescriptor
	filter     filterWriter
	// pages writes the fingerprints and the bounds.
	pages pageWriter
	// fractions belong to currentPage, which has not been written.
	fractions   []uint64
	currentPage int
}

func newSummaryWriter(file io.WriterAt, descriptor runDescriptor) *summaryWriter {
	firstPage := descriptor.getFilterPageCount()
	return &summaryWriter{
		descriptor: descriptor, filter: newFilterWriter(file, descriptor), currentPage: firstPage,
		pages: newPageWriter(file, descriptor.salt, firstPage, min(transferPages, descriptor.entryPageCount)),
	}
}

// addHash takes hashes in order.
func (w *summaryWriter) addHash(hash uint64) {
	w.filter.addHash(hash)
	pageNumber, fraction := w.descriptor.locateFingerprint(hash)
	if pageNumber != w.currentPage {
		w.pages.seekPage(w.currentPage).writeFingerprints(w.fractions)
		w.fractions, w.currentPage = w.fractions[:0], pageNumber
	}
	if len(w.fractions) <= maxPageFingerprints {
		w.fractions = append(w.fractions, fraction)
	}
}

func (w *summaryWriter) finish(bounds boundList) {
	w.filter.finish()
	w.pages.seekPage(w.currentPage).writeFingerprints(w.fractions)
	w.pages.writeBounds(w.descriptor.getFirstBoundPage(), bounds)
}

// matchSummary reports whether the archived run of the summary r may have requestID. Nearly every absent ID fails the
// fingerprints, which take one read. Only after those does it read the filter and the bounds, which memory may lack.
func (r *run) matchSummary(files *filePool, requestID []byte, hash uint64) (isMatch bool, err error) {
	file, err := files.takeFile(r)
	if err != nil {
		return false, err
	}
	defer files.putFile(file)
	hash, _ = r.shard.localizeHash(hash)
	current, _ := pagePool.Get().(*page)
	defer pagePool.Put(current)
	pageNumber, fraction := r.locateFingerprint(hash)
	if err := r.readPages(file.File, current[:], pageNumber); err != nil || !current.hasFingerprint(fraction) {
		return false, err
	}
	block := scaleHash(hash, r.filter.layerBlockCount)
	for layer := range summaryLayerCount {
		var first, second uint64
		first, second, hash = selectFilterBits(hash)
		err := r.readPages(file.File, current[:], (layer*r.filter.layerBlockCount+block)/filterPageBlocks)
		if err != nil || !current.hasFilterBits(block%filterPageBlocks, first, second) {
			return false, err
		}
	}
	bounds, err := r.scanBounds(func(buffer pageBuffer, firstPage int) error { return r.readPages(file.File, buffer, firstPage) })
	return err == nil && bounds.mayContain(requestID), err
}
