package checker

import "github.com/quorlog/quorlog/internal/base/event"

func (c *checker) checkViewOrder() {
	for _, view := range c.record.Views {
		var previous *Read
		var knownEndOffset event.Offset
		for read := range view.Reads.All() {
			if previous != nil && read.From != max(previous.NextOffset, previous.EndOffset) {
				c.reportf(RuleContiguous, "%s got offset %d, expected %d", view.Reader, read.From, max(previous.NextOffset, previous.EndOffset))
			}
			if endOffset, isStated := read.getStatedEndOffset(); isStated {
				if endOffset < knownEndOffset {
					c.reportf(RuleContiguous, "%s saw the log end at offset %d after it had reached %d", view.Reader, endOffset, knownEndOffset)
				}
				// A follower confirms an empty page with the leader, so the rule covers it too.
				if acknowledged := c.frontier.GetEndOffsetBefore(read.Start); endOffset < acknowledged {
					c.reportf(RuleLeaderRead, "%s saw the log end at offset %d after offset %d was acknowledged", view.Reader, endOffset, acknowledged-1)
				}
				knownEndOffset = max(knownEndOffset, endOffset)
			}
			previous, knownEndOffset = read, max(knownEndOffset, read.NextOffset)
		}
	}
}

// getStatedEndOffset returns where the page says that the log ends, if it says so.
func (r *Read) getStatedEndOffset() (endOffset event.Offset, isStated bool) {
	switch isEmpty := r.NextOffset <= r.From; {
	case isEmpty && r.IsLeaderRead:
		return min(r.NextOffset, r.EndOffset), true
	case isEmpty:
		return r.NextOffset, true
	default:
		return r.EndOffset, r.IsLeaderRead
	}
}

func (c *checker) checkViewContents() {
	log := c.record.Log
	logEndOffset := log.FirstOffset + event.Offset(log.Events.Len())
	prefixDigests := make([]Digest, 1, log.Events.Len()+1)
	for stored := range log.Events.All() {
		prefixDigests = append(prefixDigests, prefixDigests[len(prefixDigests)-1]+stored.Digest)
	}
	for _, view := range c.record.Views {
		for read := range view.Reads.All() {
			switch endOffset := max(read.From, read.NextOffset, read.EndOffset); {
			case endOffset > logEndOffset:
				c.reportf(RuleCommittedOnly, "%s saw the log reach offset %d, and the final log ends at %d", view.Reader, endOffset, logEndOffset)
			case min(read.From, read.NextOffset) < log.FirstOffset:
				c.reportf(RuleContiguous, "%s got offset %d, expected at least %d", view.Reader, read.From, log.FirstOffset)
			case read.Digest != prefixDigests[read.NextOffset-log.FirstOffset]-prefixDigests[read.From-log.FirstOffset]:
				c.reportf(RuleSameLog, "%s saw different events in offsets [%d, %d)", view.Reader, read.From, read.NextOffset)
			}
		}
	}
}
