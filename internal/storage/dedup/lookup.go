package dedup

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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

// prefetchLocked overlaps a search's cache misses, in each table and in two layers of each filter.
func (x *Index) prefetchLocked(hash uint64) {
	for _, current := range x.tables {
		current.prefetchSlot(hash)
	}
	for _, current := range x.runs {
		local, isMember := current.shard.localizeHash(hash)
		if !isMember {
			continue
		}
		if start, stride := current.filter.locateBlocks(local); start+stride < len(current.filter.resident) {
			atomic.LoadUint64(&current.filter.resident[start])
			atomic.LoadUint64(&current.filter.resident[start+stride])
		}
	}
}

// Probe returns an offset before which no append has requestID, from memory alone. It returns
// 0 when only Lookup can tell.
func (x *Index) Probe(requestID string) (absentBefore event.Offset) {
	hash := x.hashRequestID(requestID)
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	// The offset is read first: read last, it could cover a batch inserted during the search.
	absentBefore = x.getIndexedOffsetLocked()
	x.prefetchLocked(hash)
	for _, current := range x.runs {
		if current.mayContainLocked(getBytes(requestID), hash) {
			return 0
		}
	}
	var buffer [1]event.Offset
	for _, current := range x.tables {
		if len(current.appendOffsets(buffer[:0], hash)) > 0 {
			return 0
		}
	}
	return absentBefore
}

// candidates is what memory knows about one hash.
type candidates struct {
	generation    uint64
	indexedOffset event.Offset
	tableOffsets  []event.Offset
	// runs may hold the hash.
	runs []*run
}

func (x *Index) collectCandidates(requestID string, hash uint64) candidates {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	found := candidates{generation: x.generation, indexedOffset: x.getIndexedOffsetLocked()}
	if found.indexedOffset == 0 {
		return found
	}
	x.prefetchLocked(hash)
	for _, current := range x.tables {
		found.tableOffsets = current.appendOffsets(found.tableOffsets, hash)
	}
	for _, current := range x.runs {
		if current.mayContainLocked(getBytes(requestID), hash) {
			found.runs = append(found.runs, current)
		}
	}
	return found
}

// Lookup finds requestID, reading runs and the log as needed. Its errors are readBatch's, or transient.
// On finding damage it returns the zero Result, and IsMaintenanceDue becomes true.
func (x *Index) Lookup(requestID string, readBatch BatchReader) (Result, error) {
	hash := x.hashRequestID(requestID)
	found := x.collectCandidates(requestID, hash)
	for offsets, unreadRuns := found.tableOffsets, found.runs; ; unreadRuns = unreadRuns[1:] {
		for _, offset := range offsets {
			if original, isConfirmed := x.recentDigests.confirmHit(requestID, offset); isConfirmed {
				return Result{IsFound: true, Original: original}, nil
			}
			stored, exists, err := x.batchDirectories.findEntry(offset, readBatch)
			if err != nil {
				return Result{}, err
			}
			if !exists || x.hash(x.key, stored.requestID) != hash {
				x.markDamaged(found.generation, fmt.Errorf("%w: its entry for offset %d differs from the log", ErrDamaged, offset))
				return Result{}, nil
			}
			if string(stored.requestID) == requestID {
				return Result{IsFound: true, Original: stored.original}, nil
			}
		}
		if len(unreadRuns) == 0 {
			return Result{AbsentBefore: found.indexedOffset}, nil
		}
		var err error
		switch offsets, err = unreadRuns[0].findOffsets(&x.lookupFiles, hash); {
		case err == nil && len(offsets) == 0:
			x.reads.missCount.Add(1)
		case err == nil:
		case !x.hasRun(unreadRuns[0]):
			return x.Lookup(requestID, readBatch) // A merge or a rebuild has removed the file.
		case errors.Is(err, ErrDamaged):
			x.markDamaged(found.generation, err)
			return Result{}, nil
		default:
			return Result{}, err
		}
	}
}

func (x *Index) hasRun(candidate *run) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Contains(x.runs, candidate)
}
