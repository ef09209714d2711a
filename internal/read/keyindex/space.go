package keyindex

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
)

var errNoSpace = errors.New("it has too little disk space")

// spaceRequest asks for the disk space of a new run.
type spaceRequest struct {
	offsetRange
	byteCount int64
	// mayDiscard permits the removal of older runs that the archive lacks, whose events are then scanned.
	mayDiscard bool
}

func (s *store) countLocalBytes() (byteCount int64) {
	for _, stored := range s.listRuns() {
		byteCount += stored.countLocalBytes()
	}
	return byteCount
}

// spaceLimit is the disk space that all runs may take now.
type spaceLimit struct {
	byteCount int64
	remedy    string
}

func (l spaceLimit) newError() error { return fmt.Errorf("%w; %s", errNoSpace, l.remedy) }

func (s *store) measureLimit() (spaceLimit, error) {
	freeBytes, err := s.fileSystem.GetFreeBytes(s.directory)
	if availableBytes := s.countLocalBytes() + freeBytes - minFreeBytes; availableBytes < s.maxBytes {
		return spaceLimit{availableBytes, fmt.Sprintf("keep more than %s free in %s", humanize.IBytes(minFreeBytes), s.directory)}, err
	}
	return spaceLimit{s.maxBytes, "raise --key-index-size, or give the voters an --archive"}, err
}

// checkBackfillSpace returns errNoSpace unless the runs after gap leave byteCount, and some slack.
// With mayEvict, the entries of archived runs do not count.
func (s *store) checkBackfillSpace(gap offsetRange, byteCount int64, mayEvict bool) error {
	for _, stored := range s.listRuns() {
		if stored.first > gap.first && mayEvict && stored.isArchived {
			byteCount += stored.countFileBytes(fileFences)
		} else if stored.first > gap.first {
			byteCount += stored.countLocalBytes()
		}
	}
	limit, err := s.measureLimit()
	if err == nil && byteCount > limit.byteCount-limit.byteCount/backfillSlackDivisor {
		return limit.newError()
	}
	return err
}

// reserveSpace evicts runs until request fits, or changes nothing and fails. The caller must call releaseSpace.
func (s *store) reserveSpace(request spaceRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit, err := s.measureLimit()
	if err != nil {
		return err
	}
	evicted, discarded, isEnough := selectEvictions(s.listRuns(), request, s.countLocalBytes()+s.reservedBytes+request.byteCount-limit.byteCount)
	if !isEnough {
		return limit.newError()
	}
	for _, stored := range evicted {
		updated := *stored
		updated.hasLocalEntries, updated.fences = false, nil
		s.replaceRunsLocked(stored.offsetRange, &updated)
	}
	for _, stored := range discarded {
		s.replaceRunsLocked(stored.offsetRange)
	}
	s.reservedBytes += request.byteCount
	return nil
}

func (s *store) releaseSpace(byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservedBytes -= byteCount
}

// selectEvictions frees neededBytes, oldest run first. It evicts the entries of archived runs, which
// stay searchable, before it discards any run.
func selectEvictions(runs []*run, request spaceRequest, neededBytes int64) (evicted, discarded []*run, isEnough bool) {
	for _, stored := range runs {
		if neededBytes > 0 && stored.isArchived && stored.hasLocalEntries {
			evicted, neededBytes = append(evicted, stored), neededBytes-stored.countFileBytes(fileEntries)
		}
	}
	// The fences of archived runs are last, because they cover a thousand times as many events for each byte.
	for _, isArchived := range []bool{false, true} {
		for _, stored := range runs {
			if neededBytes <= 0 || !request.mayDiscard || stored.first >= request.first || isArchived != (stored.isArchived || !stored.hasLocalEntries) {
				continue
			}
			if discarded, neededBytes = append(discarded, stored), neededBytes-stored.countFileBytes(fileFences); !isArchived {
				neededBytes -= stored.countFileBytes(fileEntries)
			}
		}
	}
	return evicted, discarded, neededBytes <= 0
}
