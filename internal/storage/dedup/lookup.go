package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Original describes the append that a request ID names in the log.
type Original struct {
	Offset        event.Offset
	EventCount    int
	ContentDigest ContentDigest
}

// Result is the answer of Lookup. The zero value proves nothing.
type Result struct {
	IsFound bool
	// Original is set if IsFound.
	Original Original
	// AbsentBefore, unless IsFound, is an offset before which no append has the request ID.
	// The caller must compare it with the part of the log that it needs covered.
	AbsentBefore event.Offset
}

// BatchReader returns the committed batch that holds the event at offset.
type BatchReader func(offset event.Offset) (event.Batch, error)

// getBytes returns a read-only alias of requestID.
func getBytes(requestID string) []byte {
	return unsafe.Slice(unsafe.StringData(requestID), len(requestID))
}

func (x *Index) hashRequestID(requestID string) uint64 { return x.hash(x.key, getBytes(requestID)) }

// hashPair has the hash of one request ID in each tier. archived is 0 without archived runs.
type hashPair struct{ local, archived uint64 }

func (x *Index) computeHashesLocked(requestID string) hashPair {
	hashes := hashPair{local: x.hashRequestID(requestID)}
	if len(x.archived.runs) > 0 {
		hashes.archived = x.hash(x.archived.key, getBytes(requestID))
	}
	return hashes
}

// search is one lookup. It starts with what memory knows about requestID.
type search struct {
	*Index
	requestID     string
	readBatch     BatchReader
	hashes        hashPair
	generation    uint64
	indexedOffset event.Offset
	tableOffsets  []event.Offset
	// candidateRuns and archivedCandidates may hold requestID. The latter are ordered newest first, and use archivedKey.
	candidateRuns      []*run
	archivedCandidates []archivedCandidate
	archivedKey        Key
}

var (
	// errRunRemoved restarts a search, of which a merge, an adoption or a rebuild has removed a file.
	errRunRemoved = errors.New("the run is no longer part of the index")
	errWrongEntry = errors.New("an entry differs from the log")
)

func (x *Index) startSearch(requestID string, readBatch BatchReader) search {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	s := search{
		Index: x, requestID: requestID, readBatch: readBatch, generation: x.generation, indexedOffset: x.getIndexedOffsetLocked(),
		archivedKey: x.archived.key,
	}
	if s.indexedOffset == 0 {
		return s
	}
	s.hashes = x.computeHashesLocked(requestID)
	for _, current := range x.tables {
		s.tableOffsets = current.appendOffsets(s.tableOffsets, s.hashes.local)
	}
	for _, current := range x.runs {
		if current.mayContainLocked(getBytes(requestID), s.hashes.local) {
			s.candidateRuns = append(s.candidateRuns, current)
		}
	}
	for i := len(x.archived.runs) - 1; i >= 0; i-- {
		if x.archived.mayContainLocked(i, getBytes(requestID), s.hashes.archived) {
			s.archivedCandidates = append(s.archivedCandidates, archivedCandidate{&x.archived.runs[i], x.archived.summaries[i]})
		}
	}
	return s
}

// StartReads begins the disk reads of a later Lookup of requestID. One goroutine so has the reads of many lookups in flight.
func (x *Index) StartReads(requestID string) {
	s := x.startSearch(requestID, nil)
	if len(s.tableOffsets) > 0 {
		return
	}
	for _, current := range s.candidateRuns {
		current.startRead(&x.lookupFiles, s.hashes.local)
	}
	for _, candidate := range s.archivedCandidates {
		if isUsable(candidate.storedSummary) {
			candidate.storedSummary.startRead(&x.lookupFiles, s.hashes.archived)
		}
	}
}

// Lookup finds requestID, reading runs, summaries and the log as needed. Its errors are ErrArchiveRequired, readBatch's, or transient.
// On finding damage it returns the zero Result, and IsMaintenanceDue becomes true.
func (x *Index) Lookup(requestID string, readBatch BatchReader) (Result, error) {
	return x.runSearch(requestID, readBatch, func(*archivedRun, uint64) ([]event.Offset, error) { return nil, ErrArchiveRequired })
}

// LookupWithArchive is Lookup that also reads the archived index.
func (x *Index) LookupWithArchive(ctx context.Context, requestID string, readBatch BatchReader) (Result, error) {
	return x.runSearch(requestID, readBatch, func(source *archivedRun, hash uint64) ([]event.Offset, error) {
		return source.findOffsets(ctx, x.archive, hash)
	})
}

func (x *Index) runSearch(requestID string, readBatch BatchReader, readArchive archivedOffsetReader) (Result, error) {
	s := x.startSearch(requestID, readBatch)
	result, err := s.searchLocalRuns()
	if err == nil && !result.IsFound {
		result, err = s.searchArchivedRuns(readArchive)
	}
	switch {
	case err == nil && result.IsFound:
		return result, nil
	case err == nil:
		return Result{AbsentBefore: s.indexedOffset}, nil
	case errors.Is(err, errRunRemoved):
		return x.runSearch(requestID, readBatch, readArchive)
	case errors.Is(err, ErrDamaged):
		x.markDamaged(s.generation, err)
		return Result{}, nil
	}
	x.recordArchivedDamage(err)
	return Result{}, err
}

func (s *search) searchLocalRuns() (Result, error) {
	result, err := s.confirmOffsets(s.tableOffsets, s.key, s.hashes.local)
	if err == nil && !result.IsFound {
		var offsets []event.Offset
		if offsets, err = s.readRunOffsets(); err == nil {
			result, err = s.confirmOffsets(offsets, s.key, s.hashes.local)
		}
	}
	if errors.Is(err, errWrongEntry) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return result, err
}

func (s *search) readRunOffsets() (offsets []event.Offset, _ error) {
	for _, current := range s.candidateRuns {
		found, err := current.findOffsets(&s.lookupFiles, s.hashes.local)
		switch {
		case err != nil && !s.hasRun(current):
			return nil, errRunRemoved
		case err != nil:
			return nil, err
		case len(found) == 0:
			s.reads.missCount.Add(1)
		}
		offsets = append(offsets, found...)
	}
	return offsets, nil
}

// confirmOffsets returns the newest of the appends at offsets that has the request ID. A trim frees the IDs before
// the start, so the index may have an ID twice. hash is that of the entries under key.
func (s *search) confirmOffsets(offsets []event.Offset, key Key, hash uint64) (Result, error) {
	slices.Sort(offsets)
	for _, offset := range slices.Backward(offsets) {
		if offset < s.start.Load().EndOffset {
			break
		}
		if original, isConfirmed := s.recentDigests.confirmHit(s.requestID, offset); isConfirmed {
			return Result{IsFound: true, Original: original}, nil
		}
		stored, exists, err := s.batchDirectories.findEntry(offset, s.readBatch)
		switch {
		case err != nil:
			return Result{}, err
		case !exists || s.hash(key, stored.requestID) != hash:
			return Result{}, fmt.Errorf("%w at offset %d", errWrongEntry, offset)
		case string(stored.requestID) == s.requestID:
			return Result{IsFound: true, Original: stored.original}, nil
		}
	}
	return Result{}, nil
}

func (x *Index) hasRun(candidate *run) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Contains(x.runs, candidate) || slices.Contains(x.archived.summaries, candidate)
}
