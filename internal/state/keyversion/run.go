package keyversion

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A run is a sequence of pages, which have records by ascending hash and key:
//
//	XXH3 of the rest, seeded with the run's ID plus the page's index u64 | next hash u64 | record bytes u16 | record... | zeros
//
// A record is in the page that its hash selects, or in a later one if that is full. The next hash is that of the first record
// after the page. So a lookup needs no index in memory, and reads one page as a rule.
const (
	PageBytes                                    = 4 << 10
	nextHashField, pageLengthField, recordsField = 8, 16, 18
	// bucketBytes is the mean size of the records whose hashes select one page.
	bucketBytes = 3 << 10
	// TransferBytes is the unit of sequential reads and writes.
	TransferBytes = 1 << 20
)

// Run describes an immutable set of records.
type Run struct {
	// ID is equal only for runs with equal contents.
	ID                                  uint64
	bucketCount, pageCount, recordBytes int64
	// Location is what Destination.WriteRun has returned.
	Location string
	// Source is not encoded.
	Source Source
}

// Source has the contents of runs.
type Source interface {
	// OpenRun returns a reader that works until ctx ends. The errors of both wrap ErrDamaged if a retry cannot help.
	OpenRun(ctx context.Context, run Run) (RunReader, error)
}

// RunReader reads whole pages.
type RunReader interface {
	io.ReaderAt
	io.Closer
}

// ReadFunc is a RunReader of a function that returns length bytes, or an error.
type ReadFunc func(byteOffset, length int64) ([]byte, error)

// ReadAt implements io.ReaderAt.
func (read ReadFunc) ReadAt(buffer []byte, byteOffset int64) (int, error) {
	contents, err := read(byteOffset, int64(len(buffer)))
	if err != nil {
		return 0, err
	}
	return copy(buffer, contents), nil
}

// Close does nothing.
func (ReadFunc) Close() error { return nil }

// ErrDamaged reports a run that is missing, unreadable or altered.
var ErrDamaged = errors.New("it is damaged or missing")

// ReadError is any failure to read Run.
type ReadError struct {
	Run Run
	Err error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read the key versions of run %016x: %v", e.Run.ID, e.Err)
}
func (e *ReadError) Unwrap() error { return e.Err }

// CountBytes returns the size of the run's pages.
func (r Run) CountBytes() int64 { return r.pageCount * PageBytes }

// Encode writes:
//
//	ID u64 | bucket count uvarint | page count uvarint | record bytes uvarint | location bytes
func (r Run) Encode(encoder *wire.Encoder) {
	encoder.PutUint64(r.ID)
	for _, count := range [...]int64{r.bucketCount, r.pageCount, r.recordBytes} {
		encoder.PutUvarint(uint64(count))
	}
	encoder.PutString(r.Location)
}

// DecodeRun reads what Run.Encode wrote.
func DecodeRun(decoder *wire.Decoder) Run {
	const maxCount = 1 << 48
	decoded := Run{ID: decoder.ReadUint64()}
	for _, count := range [...]*int64{&decoded.bucketCount, &decoded.pageCount, &decoded.recordBytes} {
		if *count = int64(decoder.ReadUvarint()); *count <= 0 || *count > maxCount {
			decoder.Failf("run %016x has a count of %d, expected 1 to %d", decoded.ID, *count, maxCount)
		}
	}
	decoded.Location = decoder.ReadString()
	return decoded
}

// hashKey is cryptographic, because a lookup reads all records with the hash of its key.
func hashKey(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.BigEndian.Uint64(digest[:])
}

func (r Run) getHomePage(hash uint64) int64 {
	index, _ := bits.Mul64(hash, uint64(r.bucketCount))
	return int64(index)
}

func (r Run) getPageChecksum(page []byte, index int64) uint64 {
	return xxh3.HashSeed(page[nextHashField:PageBytes], r.ID+uint64(index))
}

func getPageRecords(page []byte) []byte {
	return page[recordsField:min(PageBytes, recordsField+int(binary.LittleEndian.Uint16(page[pageLengthField:])))]
}

// openRun verifies what it reads. Its errors are of type *ReadError.
type openRun struct {
	Run
	reader RunReader
}

func (r Run) open(ctx context.Context) (*openRun, error) {
	reader, err := r.Source.OpenRun(ctx, r)
	if err != nil {
		return nil, &ReadError{Run: r, Err: err}
	}
	return &openRun{Run: r, reader: reader}, nil
}

// readPages fills buffer from page firstIndex on, and returns less of it at the end of the run.
func (r *openRun) readPages(buffer []byte, firstIndex int64) ([]byte, error) {
	buffer = buffer[:min(int64(len(buffer)), max(0, r.pageCount-firstIndex)*PageBytes)]
	if length, err := r.reader.ReadAt(buffer, firstIndex*PageBytes); length < len(buffer) {
		return nil, &ReadError{Run: r.Run, Err: err}
	}
	for index, rest := firstIndex, buffer; len(rest) > 0; index, rest = index+1, rest[PageBytes:] {
		if binary.LittleEndian.Uint64(rest) != r.getPageChecksum(rest, index) {
			return nil, &ReadError{Run: r.Run, Err: fmt.Errorf("%w: page %d fails its checksum", ErrDamaged, index)}
		}
	}
	return buffer, nil
}

// ReadChunk returns up to TransferBytes of verified pages from byteOffset, which is a multiple of PageBytes. Its error is a *ReadError.
func (r Run) ReadChunk(ctx context.Context, byteOffset int64) ([]byte, error) {
	opened, err := r.open(ctx)
	if err != nil {
		return nil, err
	}
	defer opened.reader.Close()
	return opened.readPages(make([]byte, min(TransferBytes, r.CountBytes())), byteOffset/PageBytes)
}

// CopyTo writes all pages, which it verifies.
func (r Run) CopyTo(ctx context.Context, output io.Writer) error {
	for byteOffset := int64(0); byteOffset < r.CountBytes(); byteOffset += TransferBytes {
		chunk, err := r.ReadChunk(ctx, byteOffset)
		if err == nil {
			_, err = output.Write(chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// find doubles its step over pages of lower hashes, so that keys which were chosen to fill one bucket delay no other key much.
func (r *openRun) find(key string, hash uint64, page []byte) (service.KeyVersion, error) {
	// No page before index has the key.
	for index, step := r.getHomePage(hash), int64(0); index < r.pageCount; {
		probedIndex := min(index+step, r.pageCount-1)
		if _, err := r.readPages(page, probedIndex); err != nil {
			return service.KeyVersion{}, err
		}
		for record, rest := cutRecord(getPageRecords(page)); record != nil; record, rest = cutRecord(rest) {
			if string(getKey(record)) == key {
				return getKeyVersion(record), nil
			}
		}
		switch nextHash := binary.LittleEndian.Uint64(page[nextHashField:]); {
		case nextHash < hash:
			index, step = probedIndex+1, 2*(probedIndex-index)+min(1, index-r.getHomePage(hash))
		case probedIndex > index:
			step = 0
		case nextHash == hash:
			index++
		default:
			return service.KeyVersion{}, nil
		}
	}
	return service.KeyVersion{}, nil
}

// runWriter completes Run, which starts with its ID and bucketCount.
type runWriter struct {
	Run
	output io.Writer
	// pending has complete pages, and records those of the next.
	pending, records []byte
}

func (w *runWriter) addRecord(added hashedRecord) error {
	for w.pageCount < w.getHomePage(added.hash) || recordsField+len(w.records)+len(added.record) > PageBytes {
		if err := w.endPage(added.hash, TransferBytes); err != nil {
			return err
		}
	}
	w.records, w.recordBytes = append(w.records, added.record...), w.recordBytes+int64(len(added.record))
	return nil
}

func (w *runWriter) endPage(nextHash uint64, minWriteBytes int) (err error) {
	w.pending = append(w.pending, make([]byte, PageBytes)...)
	page := w.pending[len(w.pending)-PageBytes:]
	binary.LittleEndian.PutUint64(page[nextHashField:], nextHash)
	binary.LittleEndian.PutUint16(page[pageLengthField:], uint16(copy(page[recordsField:], w.records)))
	binary.LittleEndian.PutUint64(page, w.getPageChecksum(page, w.pageCount))
	if w.records, w.pageCount = w.records[:0], w.pageCount+1; len(w.pending) >= minWriteBytes {
		_, err = w.output.Write(w.pending)
		w.pending = w.pending[:0]
	}
	return err
}

func (w *runWriter) finish() error { return w.endPage(math.MaxUint64, 0) }
