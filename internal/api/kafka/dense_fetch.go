package kafkaapi

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// densePosition has the dense offsets of a stream's fetchOffset and sentOffset. Its scans count the records from there.
type densePosition struct {
	fetch, sent event.DenseOffset
	isKnown     bool
	// isSearched means that no record was sent since a search for the next one.
	isSearched bool
}

func (s *stream) hasDenseOffsets() bool { return s.partition.topic.HasDenseOffsets }

// getNextDenseOffset returns that of the first record at or after scanOffset.
func (s *stream) getNextDenseOffset() event.DenseOffset {
	if len(s.batches) > 0 {
		return event.DenseOffset(s.batches[len(s.batches)-1].ClientEnd)
	}
	return s.dense.sent
}

// getDenseEnd returns a lower bound on the partition's end.
func (s *stream) getDenseEnd() event.DenseOffset {
	return max(event.DenseOffset(s.ends.counted.Load().GetPartition(s.partition.index).EventCount), s.getNextDenseOffset())
}

// isNextRecordDistant reports whether a search probably finds the first record after scanOffset sooner than a scan.
func (s *stream) isNextRecordDistant() bool {
	end, next := s.ends.counted.Load().GetPartition(s.partition.index), uint64(s.getNextDenseOffset())
	if !s.hasDenseOffsets() || end.EndOffset <= s.scanOffset+minDenseJumpEvents || end.EventCount <= next {
		return false
	}
	meanDistance := uint64(end.EndOffset-s.scanOffset) / (end.EventCount - next)
	return meanDistance > minDenseJumpEvents || len(s.batches) == 0 && s.scanOffset > s.sentOffset+minDenseJumpEvents
}

// isReplayingBusyPartition reports whether the log is scanned anyway. A stream that jumped ahead would then need scans of its own.
func (f *fetcher) isReplayingBusyPartition() bool {
	oldestRequestTime := time.Now().Add(-streamActivityTimeout)
	for _, current := range f.streams {
		if current.requestTime.After(oldestRequestTime) && current.getKnownEnd().offset > current.scanOffset+minDenseJumpEvents && !current.isNextRecordDistant() {
			return true
		}
	}
	return false
}

// convertFetchOffsets sets the offset or the error of each target with dense offsets. A sequential consumer needs no search.
func (c *connection) convertFetchOffsets(ctx context.Context, targets []fetchTarget) {
	var searches, jumps []denseSearch
	for i := range targets {
		switch target, current, requested := &targets[i], targets[i].stream, event.DenseOffset(targets[i].requested.FetchOffset); {
		case !current.hasDenseOffsets():
		case !current.dense.isKnown || requested != current.dense.sent && requested != current.dense.fetch:
			searches = append(searches, newDenseSeek(target, func(err error) { target.err = err }))
		case requested != current.dense.sent:
			target.offset = current.fetchOffset
		default:
			if target.offset = current.sentOffset; !current.dense.isSearched && len(current.batches) == 0 && current.isNextRecordDistant() {
				jumps = append(jumps, newDenseSeek(target, func(error) { current.dense.isSearched = true })) // The scan then finds the record.
			}
		}
	}
	if len(jumps) > 0 && c.fetcher.isEndConfirmed && !c.fetcher.isReplayingBusyPartition() {
		searches = append(searches, jumps...)
	}
	c.runDenseSeeks(ctx, searches)
}

func (c *connection) runDenseSeeks(ctx context.Context, searches []denseSearch) {
	if len(searches) > 0 {
		ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
		defer cancel()
		c.runDenseSearches(ctx, searches)
	}
}

func newDenseSeek(target *fetchTarget, fail func(error)) denseSearch {
	return denseSearch{target.stream.partition, func(ctx context.Context, searcher denseSearcher) error {
		offset, isTrimmed, err := searcher.findLogOffset(ctx, event.DenseOffset(target.requested.FetchOffset))
		if err == nil && !isTrimmed {
			isAtEnd := event.DenseOffset(target.requested.FetchOffset) == searcher.getEnd()
			if target.offset, target.stream.dense.isSearched = offset, !isAtEnd; isAtEnd {
				target.offset = searcher.LogEnd
			}
			return nil
		} else if err != nil && !errors.Is(err, kerr.OffsetOutOfRange) {
			return err
		}
		// Without the start, a consumer on a follower takes its offset to be beyond the end.
		start, err := searcher.findStart(ctx)
		if err != nil {
			return err
		}
		target.result.LogStartOffset = int64(start)
		return kerr.OffsetOutOfRange
	}, fail}
}

// recheckDenseRanges answers the streams with dense offsets that a trim has passed, or else moves them to their next record.
// The log offsets cannot tell whether that trim has removed one of their records.
func (c *connection) recheckDenseRanges(ctx context.Context, received *request, streams []*stream, results []*fetchResult) {
	var targets []*fetchTarget
	for i, current := range streams {
		if current.isOutOfRange && current.hasDenseOffsets() {
			targets = append(targets, &fetchTarget{stream: current, requested: kmsg.FetchRequestTopicPartition{FetchOffset: int64(current.dense.fetch)}, result: results[i]})
		}
	}
	c.runDenseSeeks(ctx, mapSlice(targets, func(target *fetchTarget) denseSearch {
		return newDenseSeek(target, func(err error) { target.err = err })
	}))
	for _, target := range targets {
		if target.err != nil {
			c.failFetch(received, target.err, target.result)
		} else {
			target.stream.seekTo(target.offset, target.stream.maxBatchBytes)
		}
	}
}

// convertToDenseBounds replaces the log offsets in the result of a stream with dense offsets. isGuess is from findHighWatermark.
func (c *connection) convertToDenseBounds(current *stream, result *fetchResult, isGuess bool) {
	end := current.getDenseEnd()
	if isGuess {
		end = max(end, current.dense.sent+1)
	}
	result.HighWatermark, result.LastStableOffset, result.LogStartOffset = int64(end), int64(end), -1
	if start, isKnown := c.denseCache.findStart(current.partition, current.ends.counted.Load().LogStart); isKnown {
		result.LogStartOffset = int64(start)
	}
}
