package kafkaapi

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// refreshStreamEnds asks the leader for the ends of the streams for which isStale is true, and then calls skipIdleRanges.
// Records are also served if that fails.
func (f *fetcher) refreshStreamEnds(ctx context.Context, streams []*stream, isStale func(*stream) bool) {
	if f.isEndConfirmed && time.Since(f.refreshFailureTime) > maxHighWatermarkAge {
		topics := topicEndsSet{}
		for _, current := range streams {
			if !current.isWholeLog() && isStale(current) {
				topics.addTopic(current.ends)
			}
		}
		ctx, cancel := context.WithTimeout(ctx, maxEndConfirmationDuration)
		defer cancel()
		if f.partitionEnds.refreshEnds(ctx, topics) != nil {
			f.refreshFailureTime = time.Now()
		}
	}
	f.skipIdleRanges(streams)
}

// skipIdleRanges spares the streams that have passed their partition's last record the scan of the log after it.
func (f *fetcher) skipIdleRanges(streams []*stream) {
	for _, current := range streams {
		if current.scanOffset >= f.endOffset {
			continue
		}
		if known := current.getKnownEnd(); max(known.offset, known.searchEnd) <= current.scanOffset && current.scanOffset < known.logEnd {
			current.scanOffset, current.scanNumber = min(known.logEnd, f.endOffset), max(current.scanNumber, 1)
		}
	}
}

// isEndUnknown reports whether only the leader can tell if the partition has a record between the consumer's position and endOffset.
func (f *fetcher) isEndUnknown(current *stream) bool {
	if current.getNextOffset() >= f.endOffset {
		return false
	}
	known := current.getKnownEnd()
	return known.offset <= current.getPosition() && known.logEnd < f.endOffset
}

// findHighWatermark equals the consumer's position only if the partition has no further record before a confirmed end of the log.
func (c *connection) findHighWatermark(ctx context.Context, current *stream) (_ event.Offset, isGuess bool) {
	position, logEnd, known := current.getPosition(), c.fetcher.endOffset, current.getKnownEnd()
	isBehind := current.getNextOffset() < logEnd
	if current.isWholeLog() {
		known = knownEnd{offset: logEnd, logEnd: logEnd}
	} else if isBehind && known.searchEnd > position {
		known.offset = c.searchHighWatermark(ctx, current, known)
	}
	if len(current.batches) > 0 {
		known.offset = max(known.offset, current.batches[len(current.batches)-1].NextOffset)
	}
	if known.offset <= position && (!c.fetcher.isEndConfirmed || isBehind && known.logEnd < logEnd) {
		return position + 1, true
	}
	return max(known.offset, position), false
}

// setHighWatermarks reports whether it has waited for an election. A guess would fall by 1 once the next leader confirms the end.
// After a wait in vain, the connection guesses at once until a leader answers again, so that an outage delays its records only once.
func (c *connection) setHighWatermarks(ctx context.Context, streams []*stream, results []*fetchResult) (hasWaited bool) {
	f := &c.fetcher
	for waitEnd := time.Now().Add(maxElectionWait); ; hasWaited = true {
		f.refreshStreamEnds(ctx, streams, f.isEndUnknown)
		hasGuess := false
		for i, current := range streams {
			if result := results[i]; !current.isOutOfRange {
				offset, isGuess := c.findHighWatermark(ctx, current)
				result.HighWatermark, result.LastStableOffset, hasGuess = int64(offset), int64(offset), hasGuess || isGuess
				result.LogStartOffset = int64(current.ends.getStartOffset(current.partition.index))
			}
		}
		if !hasGuess {
			f.isInOutage = f.isInOutage && !f.isEndConfirmed
			return hasWaited
		}
		if f.isInOutage || time.Now().After(waitEnd) || !notify.Sleep(ctx, confirmationRetryInterval) {
			f.isInOutage = true
			return hasWaited
		}
		f.refreshFailureTime = time.Time{}
		f.confirmEndOffset(ctx)
	}
}

// searchHighWatermark returns known.searchEnd if the search fails.
func (c *connection) searchHighWatermark(ctx context.Context, current *stream, known knownEnd) event.Offset {
	if known.offset > current.getPosition() && current.ends.search.isRecent() {
		return known.offset
	}
	if time.Since(c.fetcher.searchFailureTime) <= maxHighWatermarkAge {
		return known.searchEnd
	}
	ctx, cancel := context.WithTimeout(ctx, maxSearchDuration)
	defer cancel()
	defer time.AfterFunc(memoryPollInterval, func() { c.cancelOnMemoryWait(ctx, cancel) }).Stop()
	endOffset, err := c.searchEndOffset(ctx, current.ends, current.partition.index, known.searchEnd)
	if err != nil {
		c.fetcher.searchFailureTime = time.Now()
		return known.searchEnd
	}
	return endOffset
}

// cancelOnMemoryWait ends the search of a Fetch once any reader waits for memory. The Fetch holds its page meanwhile,
// so the search could wait for that very memory, until the budget evicts the connection with its unsent records.
func (s *server) cancelOnMemoryWait(ctx context.Context, cancel context.CancelFunc) {
	for ctx.Err() == nil && !s.Backend.Resources.ClientMemory.HasWaiters() {
		notify.Sleep(ctx, memoryPollInterval)
	}
	cancel()
}
