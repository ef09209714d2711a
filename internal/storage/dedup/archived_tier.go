package dedup

import (
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// archivedTier is the part of an ArchivedIndex that a voter uses. It is immutable.
//
// Invariant: runs have every untrimmed request ID before localStart, and the local tables and runs have all others.
type archivedTier struct {
	key        Key
	localStart event.Offset
	// runs is ordered oldest first.
	runs []archivedRun
	// summaries parallels runs once they are opened. A run whose summary is nil or damaged may have any ID.
	summaries []*run
}

func (t *archivedTier) listSummaries() []*run {
	return slices.DeleteFunc(slices.Clone(t.summaries), func(summary *run) bool { return summary == nil })
}

func isUsable(summary *run) bool { return summary != nil && !summary.isDamaged.Load() }

// mayContainLocked answers for runs[index] from memory.
func (t *archivedTier) mayContainLocked(index int, requestID []byte, hash uint64) bool {
	if summary := t.summaries[index]; summary != nil {
		return summary.mayContainLocked(requestID, hash)
	}
	_, isMember := t.runs[index].summary.shard.localizeHash(hash)
	return isMember
}

// LacksSummaries reports whether lookups of new request IDs need the archive, until DownloadSummary has done its work.
func (x *Index) LacksSummaries() bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.archived.lacksSummaries()
}

func (t *archivedTier) lacksSummaries() bool {
	return slices.ContainsFunc(t.summaries, func(summary *run) bool { return !isUsable(summary) })
}

// archivedCandidate is an archived run that memory does not rule out.
type archivedCandidate struct {
	*archivedRun
	storedSummary *run
}

type archivedOffsetReader func(source *archivedRun, hash uint64) ([]event.Offset, error)

// searchArchivedRuns fails unless every candidate is either ruled out or read.
func (s *search) searchArchivedRuns(readArchive archivedOffsetReader) (Result, error) {
	for _, candidate := range s.archivedCandidates {
		if isMatch, err := s.matchCandidate(candidate.storedSummary); err != nil {
			return Result{}, err
		} else if !isMatch {
			s.reads.missCount.Add(1)
			continue
		}
		offsets, err := readArchive(candidate.archivedRun, s.hashes.archived)
		if err != nil {
			return Result{}, err
		}
		result, err := s.confirmOffsets(offsets, s.archivedKey, s.hashes.archived)
		if errors.Is(err, errWrongEntry) {
			err = &ArchivedDamageError{Directory: candidate.directory, Cause: err}
		}
		if err != nil || result.IsFound {
			return result, err
		}
	}
	return Result{}, nil
}

// HasSummaryMatch reports whether an intact summary of a run that covers offset matches requestID. One absent ID in
// ten million does too, so it decides nothing about an append. It only fails to refute a client's own receipt.
func (x *Index) HasSummaryMatch(requestID string, offset event.Offset) bool {
	s := x.startSearch(requestID, nil)
	return slices.ContainsFunc(s.archivedCandidates, func(candidate archivedCandidate) bool {
		isMatch, _ := s.matchCandidate(candidate.storedSummary) // An error is no match.
		return isMatch && isUsable(candidate.storedSummary) && candidate.summary.startOffset <= offset && offset < candidate.summary.endOffset
	})
}

// matchCandidate returns true for a missing or damaged summary, which proves nothing.
func (s *search) matchCandidate(summary *run) (isMatch bool, err error) {
	if summary == nil {
		return true, nil
	}
	if isUsable(summary) {
		isMatch, err = summary.matchSummary(&s.lookupFiles, getBytes(s.requestID), s.hashes.archived)
	}
	switch {
	case err != nil && !s.hasRun(summary):
		return false, errRunRemoved
	case summary.isDamaged.Load():
		s.isAdoptionDue.Store(true)
		return true, nil
	}
	return isMatch, err
}

func (x *Index) recordArchivedDamage(err error) {
	if damage, isDamage := errors.AsType[*ArchivedDamageError](err); isDamage {
		x.archivedDamage.Store(damage)
	}
}

// TakeArchivedDamage returns the latest damage that a lookup or a download has found in the archive since the last call, or nil.
func (x *Index) TakeArchivedDamage() *ArchivedDamageError { return x.archivedDamage.Swap(nil) }
