package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// scrubber finds lost and damaged objects before a reader needs them, and while a backup may still
// have them. It probes the objects in turn, and verifies every byte of as many as its rate allows.
type scrubber struct {
	archiver *Archiver
	// reader is not the Archiver's, so that a scrub neither evicts its indexes nor marks an outage.
	reader *Reader
	// nextIndex is a batch of the next object, or 0 to draw one, as after a failed search.
	nextIndex                     event.Index
	nextProbeTime, nextVerifyTime time.Time
	// suspects is in the order of discovery.
	suspects []suspect
}

// suspect is an object that failed a check, which is repeated until it passes.
type suspect struct {
	// index is one of the object's batches.
	index event.Index
	// needsVerification selects a check of every byte. It is false for the many suspects of an outage.
	needsVerification bool
	// err is the latest result, and stands until retryTime.
	err       error
	retryTime time.Time
}

func newScrubber(a *Archiver) *scrubber {
	return &scrubber{archiver: a, reader: NewReader(a.config.Store, stallTimeout)}
}

func (s *scrubber) run(ctx context.Context) {
	config := &s.archiver.config
	for config.ScrubAge != ScrubOff && notify.Sleep(ctx, scrubInterval) {
		record := s.archiver.getRecord()
		isPreferred := rankUploader(config.Name, s.archiver.listVoterNames(), record.Uploader, config.Voter.GetLeadership().Leader) == 0
		if isPreferred && !time.Now().Before(s.nextProbeTime) {
			s.scrubNextObject(ctx, record.Catalog)
		}
		if err := s.recheckSuspects(ctx, record.Catalog); ctx.Err() == nil {
			s.archiver.scrubFailure.recordResult(config.Logger, err)
		}
	}
}

func (s *scrubber) scrubNextObject(ctx context.Context, catalog Catalog) {
	skipped, endIndex := s.findLastSkippedObject(ctx, catalog), catalog.GetLast().End.Index
	objectCount := catalog.GetLast().Number - max(skipped.Number, min(s.archiver.getDeletedObjects().ObjectCount, catalog.GetLast().Number))
	skipped.End.Index = max(skipped.End.Index, s.findStartIndex(catalog))
	if objectCount == 0 || skipped.End.Index >= endIndex {
		return
	}
	if s.nextIndex == 0 {
		s.nextIndex = endIndex - rand.N(endIndex-skipped.End.Index) // A pass can take longer than the time between restarts.
	}
	s.nextIndex = max(s.nextIndex, skipped.End.Index+1)
	s.nextProbeTime = time.Now().Add(minScrubPassDuration / time.Duration(objectCount))
	check, isVerifying := s.reader.probeObject, time.Now().After(s.nextVerifyTime)
	if isVerifying {
		check = s.newVerifier(&s.nextVerifyTime)
	}
	found, err := s.checkObject(ctx, catalog, s.nextIndex, check)
	isKnown := slices.ContainsFunc(s.suspects, func(known suspect) bool { return known.index == s.nextIndex })
	if err != nil && !isKnown && len(s.suspects) < maxSuspectCount {
		s.suspects = append(s.suspects, suspect{index: s.nextIndex, needsVerification: isVerifying && s.reader.outage.Load() == nil})
	}
	if s.nextIndex = found.last.End.Index%endIndex + 1; found.last.Number == 0 {
		s.nextIndex = 0
	}
}

// findStartIndex returns the last batch that needs no check. The parent of a restored cluster may have deleted trimmed objects before this one's grace period ends.
func (s *scrubber) findStartIndex(catalog Catalog) event.Index {
	return max(s.archiver.getExpiredIndex(catalog), findTrim(s.archiver.voter).Last.Index)
}

// findLastSkippedObject returns the newest object that is older than Options.ScrubAge, or the zero
// Reference. In an intact archive, the search reads only the indexes of newer objects.
func (s *scrubber) findLastSkippedObject(ctx context.Context, catalog Catalog) Reference {
	age := s.archiver.config.ScrubAge
	cutoff := feedplan.AtTimestamp(event.Timestamp(max(time.Now().UnixNano()-int64(age), 0)))
	switch {
	case age == ScrubAll || catalog.GetLast().Number == 0:
		return Reference{}
	case !cutoff.IsReachedBy(catalog.GetLast().End):
		return catalog.GetLast()
	}
	found, err := s.reader.findObject(ctx, catalog, cutoff)
	if err != nil {
		// The newest object needs no search, and its check reports an outage.
		return catalog.getBefore(len(catalog.references) - 1)
	}
	return found.previous
}

// recheckSuspects returns the error of the first suspect that still fails, and forgets those before it.
func (s *scrubber) recheckSuspects(ctx context.Context, catalog Catalog) error {
	for ; len(s.suspects) > 0; s.suspects = s.suspects[1:] {
		first := &s.suspects[0]
		if time.Now().After(first.retryTime) {
			check := s.reader.probeObject
			if first.needsVerification {
				check = s.newVerifier(&first.retryTime)
			}
			_, first.err = s.checkObject(ctx, catalog, first.index, check)
		}
		if first.err != nil && first.index > s.findStartIndex(catalog) {
			return first.err
		}
	}
	return nil
}

// checkObject also repairs the object with batch index, if this voter has its events.
func (s *scrubber) checkObject(ctx context.Context, catalog Catalog, index event.Index, check objectCheck) (span, error) {
	found, err := s.reader.findObject(ctx, catalog, feedplan.AtIndex(index))
	if err != nil {
		return span{}, err
	}
	if found.previous.End.Index < s.archiver.voter.GetBase().Index {
		return found, check(ctx, found.last)
	}
	return found, s.archiver.repairer.checkOrRepairObject(ctx, found, check, found.previous.End.Index, newLogReader(s.archiver.voter))
}

// newVerifier returns a check of every byte. It sets nextTime to when the rate limit allows the next one.
func (s *scrubber) newVerifier(nextTime *time.Time) objectCheck {
	return func(ctx context.Context, object Reference) error {
		*nextTime = time.Now()
		return s.reader.scanObject(ctx, object, pacing{s.archiver.config.Scheduler, background.ClassArchiveCheck}, func(batches []event.Batch) {
			*nextTime = nextTime.Add(time.Duration(feedplan.CountBytes(batches)) * time.Second / time.Duration(s.archiver.config.getScrubBytesPerSecond()))
		})
	}
}
