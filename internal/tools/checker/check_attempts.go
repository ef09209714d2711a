package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// refusalDelay is how long after the loss of the majority a member may still forward new
// appends: the leader's resignation and about 3 s without a majority, plus slack.
const refusalDelay = 6 * time.Second

func (c *checker) summarizeAttempts() {
	for attempt := range c.record.Attempts.All() {
		if attempt.IsAltered {
			continue
		}
		summary := c.getSummary(attempt.Append)
		summary.firstStart = min(summary.firstStart, attempt.Start)
		if attempt.Outcome != Refused && attempt.Outcome != Conflict {
			summary.mayBeStored = true
		}
		if attempt.Outcome == Acknowledged {
			summary.firstAcknowledgement = min(summary.firstAcknowledgement, attempt.End)
		}
	}
}

func (c *checker) checkAttempts() {
	for attempt := range c.record.Attempts.All() {
		summary := c.getSummary(attempt.Append)
		isAcknowledged := attempt.Outcome == Acknowledged
		switch {
		case attempt.IsAltered && isAcknowledged:
			c.reportf(RuleConflict, "append %d was acknowledged at offset %d with different content", attempt.Append, attempt.Offset)
		case !attempt.IsAltered && attempt.Outcome == Conflict:
			c.reportf(RuleConflict, "append %d got a conflict for its original content", attempt.Append)
		case isAcknowledged && !attempt.IsDuplicate && attempt.Start > summary.firstAcknowledgement:
			c.reportf(RuleDuplicateFlag, "a repeat of append %d was reported as new at offset %d", attempt.Append, attempt.Offset)
		}
		for _, outage := range c.record.Outages {
			if summary.firstStart < outage.Start || attempt.End > outage.End {
				continue
			}
			elapsed := summary.firstStart.Sub(outage.Start)
			if isAcknowledged {
				c.reportf(RuleMajority, "append %d, first sent %v into an outage, was acknowledged during it at offset %d", attempt.Append, elapsed, attempt.Offset)
			} else if outage.RequiresRefusals && attempt.Outcome == Unknown && attempt.Start == summary.firstStart && elapsed > refusalDelay {
				c.reportf(RuleRefusedInOutage, "append %d, first sent %v into an outage, got an unknown outcome", attempt.Append, elapsed)
			}
		}
	}
}

func (c *checker) checkOffsetsAreUnique() {
	type receipt struct {
		offset     event.Offset
		number     AppendNumber
		eventCount uint16
	}
	receipts := make([]receipt, 0, c.record.Attempts.Len())
	for attempt := range c.record.Attempts.All() {
		if attempt.Outcome == Acknowledged {
			receipts = append(receipts, receipt{attempt.Offset, attempt.Append, attempt.EventCount})
		}
	}
	slices.SortFunc(receipts, func(a, b receipt) int { return cmp.Compare(a.offset, b.offset) })
	for i := 1; i < len(receipts); i++ {
		previous, current := receipts[i-1], receipts[i]
		if previous.number != current.number && previous.offset+event.Offset(previous.eventCount) > current.offset {
			c.reportf(RuleSingleLeader, "appends %d and %d were both acknowledged at offset %d", previous.number, current.number, current.offset)
		}
	}
}

func (c *checker) checkLeaderships() {
	leaders := map[event.Term]string{}
	for _, observed := range c.record.Leaderships {
		if leader, isKnown := leaders[observed.Term]; isKnown && leader != observed.Leader {
			c.reportf(RuleSingleLeader, "%q and %q both led term %d", leader, observed.Leader, observed.Term)
		}
		leaders[observed.Term] = observed.Leader
	}
}
