package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ErrDamagedObject is wrapped by an ObjectReader whose store answers, and lacks the bytes.
var ErrDamagedObject = errors.New("an object of the archived request ID index is missing or damaged")

// ObjectReader reads the objects of an ArchivedIndex. It is safe for concurrent use.
type ObjectReader interface {
	// ReadRange returns exactly length bytes, which the caller does not modify.
	ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
}

// ArchivedDamageError names an archived run that cannot be read although the store answers.
type ArchivedDamageError struct {
	Directory string
	Cause     error

	// The failed read was of pageCount pages of stream, or of none if the log contradicts an intact page.
	stream               pageStream
	firstPage, pageCount int
}

// RepeatRead returns the result of the read that found the damage.
func (e *ArchivedDamageError) RepeatRead(ctx context.Context, store ObjectReader) error {
	return e.stream.bindReader(ctx, store)(make(pageBuffer, e.pageCount*pageBytes), e.firstPage)
}

func (e *ArchivedDamageError) Error() string {
	return fmt.Sprintf("the run %s of the archived request ID index is damaged: %v", e.Directory, e.Cause)
}

// ArchivedIndex describes runs in the archive that have every request ID of a prefix of the log, apart from trimmed ones. It is immutable.
type ArchivedIndex struct {
	key Key
	// end is the last batch that is covered.
	end event.LogPosition
	// runs is ordered oldest first. Those that concern one hash have disjoint ranges of offsets.
	runs []archivedRun
}

// archivedRun is two sequences of pages, in objects of partPages each:
//
//	DIRECTORY/entries-NUMBER   entry pages, as in a local run
//	DIRECTORY/summary-NUMBER   the summary, which voters copy to their disks
type archivedRun struct {
	directory string
	// start is the batch before the run's.
	start          event.LogPosition
	summary        runDescriptor
	entryPageCount int
}

// pageStream is one of the sequences of an archivedRun.
type pageStream struct {
	directory, name string
	salt            uint64
	pageCount       int
}

// NewArchivedIndex returns the index of the empty log.
func NewArchivedIndex(key Key) ArchivedIndex { return ArchivedIndex{key: key} }

// GetEnd returns the last batch that is covered.
func (a ArchivedIndex) GetEnd() event.LogPosition { return a.end }

// ListDirectories returns the key prefixes of all objects.
func (a ArchivedIndex) ListDirectories() (directories []string) {
	for _, current := range a.runs {
		directories = append(directories, current.directory)
	}
	return directories
}

// Trim returns the index of a log whose batches through start are trimmed.
func (a ArchivedIndex) Trim(start event.LogPosition) ArchivedIndex {
	a.runs = slices.DeleteFunc(slices.Clone(a.runs), func(current archivedRun) bool { return current.summary.endOffset <= start.EndOffset })
	if start.Index > a.end.Index {
		a.end = start
	}
	return a
}

// TruncateBefore returns the longest prefix of a that lacks the run in directory. Extensions then replace that run.
func (a ArchivedIndex) TruncateBefore(directory string) ArchivedIndex {
	a.runs = slices.Clone(a.runs)
	for {
		i := slices.IndexFunc(a.runs, func(current archivedRun) bool {
			return current.directory == directory || current.summary.endOffset > a.end.EndOffset
		})
		if i < 0 {
			return a
		}
		if a.runs[i].start.Index < a.end.Index {
			a.end = a.runs[i].start
		}
		a.runs = slices.Delete(a.runs, i, i+1)
	}
}

// Verify reads every object. It returns an *ArchivedDamageError for the first damaged one.
func (a ArchivedIndex) Verify(ctx context.Context, store ObjectReader) error {
	for _, current := range a.runs {
		for _, stream := range []pageStream{current.getSummaryStream(), current.getEntryStream()} {
			for scanner := newPageScanner(stream.bindReader(ctx, store), 0, stream.pageCount, archiveReadPages); scanner.hasNext(); {
				if _, err := scanner.readNext(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Encode writes the following. Its container has the format version.
//
//	key 2 x u64 | end log position | run count uvarint | runs
//	run: directory bytes | start log position | end offset uvarint | shard u8 | entry count uvarint | entry pages uvarint | bound pages uvarint
func (a ArchivedIndex) Encode(encoder *wire.Encoder) {
	a.key.encode(encoder)
	a.end.Encode(encoder)
	encodeArchivedRuns(encoder, a.runs)
}

// DecodeArchivedIndex reads what ArchivedIndex.Encode wrote.
func DecodeArchivedIndex(decoder *wire.Decoder) ArchivedIndex {
	return ArchivedIndex{key: decodeKey(decoder), end: event.DecodeLogPosition(decoder), runs: decodeArchivedRuns(decoder)}
}

func encodeArchivedRuns(encoder *wire.Encoder, runs []archivedRun) {
	encoder.PutUvarint(uint64(len(runs)))
	for _, current := range runs {
		encoder.PutString(current.directory)
		current.start.Encode(encoder)
		encoder.PutUvarint(uint64(current.summary.endOffset))
		encoder.PutUint8(uint8(current.summary.shard))
		encoder.PutUvarint(uint64(current.summary.entryCount))
		encoder.PutUvarint(uint64(current.entryPageCount))
		encoder.PutUvarint(uint64(current.summary.boundPageCount))
	}
}

func decodeArchivedRuns(decoder *wire.Decoder) (runs []archivedRun) {
	for range decoder.ReadCount() {
		decoded := newArchivedRun(
			decoder.ReadString(), event.DecodeLogPosition(decoder), event.Offset(decoder.ReadUvarint()), decodeShard(decoder), decodePositiveCount(decoder),
		)
		decoded.entryPageCount, decoded.summary.boundPageCount = decodePositiveCount(decoder), decodePositiveCount(decoder)
		runs = append(runs, decoded)
	}
	return runs
}

// newArchivedRun returns a run that lacks entryPageCount and the summary's boundPageCount.
func newArchivedRun(directory string, start event.LogPosition, endOffset event.Offset, part shard, entryCount int) archivedRun {
	return archivedRun{directory: directory, start: start, summary: runDescriptor{
		isSummary: true, salt: xxh3.HashString(directory), shard: part, entryCount: entryCount, entryPageCount: getFingerprintPageCount(entryCount),
		startOffset: start.EndOffset, endOffset: endOffset,
	}}
}

func listSummaryNames(runs []archivedRun) (names []string) {
	for _, current := range runs {
		names = append(names, current.summary.getFileName())
	}
	return names
}

func (r *archivedRun) getSummaryStream() pageStream {
	return pageStream{directory: r.directory, name: "summary", salt: r.summary.salt, pageCount: r.summary.getPageCount()}
}

func (r *archivedRun) getEntryStream() pageStream {
	return pageStream{directory: r.directory, name: "entries", salt: ^r.summary.salt, pageCount: r.entryPageCount}
}

// scanEntries reads from the home page of hash, which has the form that the run stores.
func (r *archivedRun) scanEntries(ctx context.Context, store ObjectReader, hash uint64, pagesPerRead int) *pageScanner {
	return newPageScanner(r.getEntryStream().bindReader(ctx, store), scaleHash(hash, r.summary.getHomePageCount()), r.entryPageCount, pagesPerRead)
}

// findOffsets returns the offset of every entry with hash. It reads two pages, so that an overflow needs no second request.
func (r *archivedRun) findOffsets(ctx context.Context, store ObjectReader, hash uint64) (offsets []event.Offset, _ error) {
	hash, _ = r.summary.shard.localizeHash(hash)
	for scanner, isContinued := r.scanEntries(ctx, store, hash, 2), true; isContinued && scanner.hasNext(); {
		current, err := scanner.readNext()
		if err != nil {
			return nil, err
		}
		offsets, isContinued = current.appendOffsets(offsets, hash)
	}
	return offsets, nil
}

func (s pageStream) getKey(partNumber int) string {
	return fmt.Sprintf("%s/%s-%06d", s.directory, s.name, partNumber)
}

// bindReader returns a function that fills a buffer with verified pages.
func (s pageStream) bindReader(ctx context.Context, store ObjectReader) func(pageBuffer, int) error {
	return func(buffer pageBuffer, firstPage int) error {
		if store == nil {
			return errors.New("the request ID index is partly in the archive, and this voter has no --archive")
		}
		newDamageError := func(cause error) error {
			return &ArchivedDamageError{Directory: s.directory, Cause: cause, stream: s, firstPage: firstPage, pageCount: buffer.getPageCount()}
		}
		for filledBytes := 0; filledBytes < len(buffer); {
			pageNumber := firstPage + filledBytes/pageBytes
			length := min(len(buffer)-filledBytes, (partPages-pageNumber%partPages)*pageBytes)
			contents, err := store.ReadRange(ctx, s.getKey(pageNumber/partPages), int64(pageNumber%partPages)*pageBytes, int64(length))
			if errors.Is(err, ErrDamagedObject) {
				return newDamageError(err)
			} else if err != nil {
				return err
			}
			filledBytes += copy(buffer[filledBytes:], contents)
		}
		if err := buffer.verifyChecksums(s.salt, firstPage); err != nil {
			return newDamageError(fmt.Errorf("%w of its %s", err, s.name))
		}
		return nil
	}
}
