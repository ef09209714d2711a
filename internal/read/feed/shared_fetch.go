package feed

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// sharedFetcher lets readers at nearby positions use one transfer from other members. After a
// follower has skipped to the log position, each of its readers would otherwise fetch the whole gap.
// See journal/decisions/reader-convergence.md.
type sharedFetcher struct {
	fetchBatches func(context.Context, fetchRequest) ([]event.Batch, error)
	maxBytes     int

	mutex sync.Mutex
	open  []*sharedFetch
	// finished holds the latest successful fetches, oldest first. chargedBytes covers them, and is at most maxBytes.
	finished     []*sharedFetch
	chargedBytes int
}

type sharedFetch struct {
	query feedplan.Query
	done  chan struct{}
	// readResult may be read once done is closed. It is zero if the caller canceled the fetch.
	readResult
	expiryTimer *time.Timer
}

// mayContain reports whether the reply is likely to hold the batch at start. A query for a page has
// an EndOffset, and its Through says nothing about the length of its reply.
func (f *sharedFetch) mayContain(start feedplan.Position) bool {
	first := f.query.Start
	isIndexRange := first.Unit == feedplan.UnitIndex && start.Unit == feedplan.UnitIndex && f.query.EndOffset == math.MaxUint64
	return isIndexRange && first.Value <= start.Value && event.Index(start.Value) <= f.query.Through
}

// readBatches returns a non-empty prefix of the batches that request selects.
func (s *sharedFetcher) readBatches(ctx context.Context, request fetchRequest) ([]event.Batch, error) {
	// Only the first wait may be for an earlier start, so a reader behind this one delays it at most once.
	for isFirstAttempt := true; ; isFirstAttempt = false {
		batches, fetch, isOwner := s.findOrBeginFetch(request.Query, isFirstAttempt)
		if batches != nil {
			return batches, nil
		}
		if isOwner {
			batches, err := s.fetchBatches(ctx, request)
			if err == nil || ctx.Err() == nil {
				fetch.readResult = readResult{slices.Clone(batches), err}
			}
			s.endFetch(fetch)
			return batches, err
		}
		if !notify.Wait(ctx, fetch.done) {
			return nil, ctx.Err()
		}
		if batches = fetch.selectBatches(request.Query); batches != nil {
			return batches, nil
		}
		// Without the shared error, the readers of a partitioned member would time out one after another.
		if fetch.err != nil && fetch.query.Start == request.Start {
			return nil, fetch.err
		}
	}
}

// findOrBeginFetch returns either batches or a fetch. The owner of a fetch must call endFetch.
func (s *sharedFetcher) findOrBeginFetch(query feedplan.Query, acceptsEarlierStart bool) (batches []event.Batch, fetch *sharedFetch, isOwner bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, fetch = range s.finished {
		if batches = fetch.selectBatches(query); batches != nil {
			return batches, nil, false
		}
	}
	for _, fetch = range s.open {
		if fetch.query.Start == query.Start || acceptsEarlierStart && fetch.mayContain(query.Start) {
			return nil, fetch, false
		}
	}
	fetch = &sharedFetch{query: query, done: make(chan struct{})}
	s.open = append(s.open, fetch)
	return nil, fetch, true
}

func (s *sharedFetcher) endFetch(fetch *sharedFetch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open = slices.DeleteFunc(s.open, func(other *sharedFetch) bool { return other == fetch })
	close(fetch.done)
	if fetch.batches == nil {
		return
	}
	s.finished, s.chargedBytes = append(s.finished, fetch), s.chargedBytes+countChargedBytes(fetch.batches)
	fetch.expiryTimer = time.AfterFunc(sharedFetchLifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removeFinishedLocked(fetch)
	})
	for s.chargedBytes > s.maxBytes {
		s.removeFinishedLocked(s.finished[0])
	}
}

func (s *sharedFetcher) removeFinishedLocked(fetch *sharedFetch) {
	if index := slices.Index(s.finished, fetch); index >= 0 {
		fetch.expiryTimer.Stop()
		s.finished, s.chargedBytes = slices.Delete(s.finished, index, index+1), s.chargedBytes-countChargedBytes(fetch.batches)
	}
}

func countChargedBytes(batches []event.Batch) int {
	return max(feedplan.CountBytes(batches), minChargedBytes)
}

// selectBatches returns the part of the reply that query selects, or nil unless the reply proves
// which batch is the first.
func (f *sharedFetch) selectBatches(query feedplan.Query) []event.Batch {
	batches := f.batches
	if batches == nil || !query.Start.IsReachedBy(feedplan.GetLastLogPosition(batches)) {
		return nil
	}
	// The predecessor's timestamp is unknown, and may equal that of first.
	first := batches[0]
	predecessor := event.LogPosition{Index: first.Index() - 1, EndOffset: first.FirstOffset(), Timestamp: first.Timestamp()}
	if query.Start != f.query.Start && query.Start.IsReachedBy(predecessor) {
		return nil
	}
	startIndex := slices.IndexFunc(batches, func(batch event.Batch) bool { return query.Start.IsReachedBy(batch.LogPosition()) })
	return slices.Clone(query.TrimBatches(batches[startIndex:]))
}
