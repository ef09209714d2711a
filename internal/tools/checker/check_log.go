package checker

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// maxTimestampError is how far a timestamp may lie outside the time from an append's first
// transmission to its acknowledgement. It exceeds the length of any injected clock step.
const maxTimestampError = 20 * time.Second

// checkLog checks the final log by itself, and notes in the summaries where each append is.
func (c *checker) checkLog() {
	offset := c.record.Log.FirstOffset
	var previous StoredEvent
	isFirstCopy := false
	for stored := range c.record.Log.Events.All() {
		if stored.Timestamp < previous.Timestamp {
			c.reportf(RuleTimestamps, "offset %d has timestamp %d after %d", offset, stored.Timestamp, previous.Timestamp)
		}
		isContinuation := stored.Append == previous.Append && !previous.IsLast
		if !isContinuation {
			c.checkAppendEndsWith(previous)
		}
		if stored.Append != Foreign {
			summary := c.getSummary(stored.Append)
			if !isContinuation {
				isFirstCopy = summary.storedCount == 0
				c.checkAppendStartsAt(stored.Append, offset)
				c.checkTimestamp(stored, offset)
			}
			if isFirstCopy {
				summary.storedCount++
			}
			if !stored.IsIntact {
				c.reportf(RuleIntact, "the event of append %d at offset %d differs from the one sent", stored.Append, offset)
			}
		}
		previous = *stored
		offset++
	}
	c.checkAppendEndsWith(previous)
}

func (c *checker) checkAppendStartsAt(number AppendNumber, offset event.Offset) {
	summary := c.getSummary(number)
	if summary.storedCount > 0 {
		c.reportf(RuleExactlyOnce, "append %d is at offsets %d and %d", number, summary.storedOffset, offset)
		return
	}
	summary.storedOffset = offset
	if !summary.mayBeStored {
		c.reportf(RuleRefusalIsFinal, "append %d is at offset %d, but all its attempts were refused", number, offset)
	} else if acknowledged := c.frontier.GetEndOffsetBefore(summary.firstStart); offset < acknowledged {
		c.reportf(RuleRealTime, "append %d is at offset %d, but was first sent after offset %d was acknowledged", number, offset, acknowledged-1)
	}
}

func (c *checker) checkTimestamp(stored *StoredEvent, offset event.Offset) {
	if c.record.ClockOrigin == 0 {
		return
	}
	summary, instant := c.getSummary(stored.Append), clock.Instant(stored.Timestamp-c.record.ClockOrigin)
	if summary.mayBeStored && instant.Add(maxTimestampError) < summary.firstStart {
		c.reportf(RuleRealTimestamps, "offset %d has a timestamp %v before its append was sent", offset, summary.firstStart.Sub(instant))
	} else if instant.Add(-maxTimestampError) > summary.firstAcknowledgement {
		c.reportf(RuleRealTimestamps, "offset %d has a timestamp %v after its append was acknowledged", offset, instant.Sub(summary.firstAcknowledgement))
	}
}

func (c *checker) checkAppendEndsWith(stored StoredEvent) {
	if stored.Append != Foreign && !stored.IsLast {
		c.reportf(RuleIntact, "append %d at offset %d lacks its last event", stored.Append, c.getSummary(stored.Append).storedOffset)
	}
}

func (c *checker) checkReceipts() {
	for attempt := range c.record.Attempts.All() {
		if attempt.Outcome != Acknowledged {
			continue
		}
		summary := c.getSummary(attempt.Append)
		if summary.storedCount == 0 {
			c.reportf(RuleDurable, "append %d was acknowledged at offset %d and is not in the log", attempt.Append, attempt.Offset)
		} else if summary.storedOffset != attempt.Offset || summary.storedCount != attempt.EventCount {
			c.reportf(RuleDurable, "append %d was acknowledged with %d events at offset %d, and has %d at offset %d",
				attempt.Append, attempt.EventCount, attempt.Offset, summary.storedCount, summary.storedOffset)
		}
	}
}

func (c *checker) checkPredecessors() {
	for number, predecessorNumber := range c.record.Predecessors {
		summary := *c.getSummary(number)
		predecessor := c.getSummary(predecessorNumber)
		if summary.storedCount > 0 && (predecessor.storedCount == 0 || predecessor.storedOffset > summary.storedOffset) {
			c.reportf(RulePredecessor, "append %d is at offset %d without append %d before it", number, summary.storedOffset, predecessorNumber)
		}
	}
}
