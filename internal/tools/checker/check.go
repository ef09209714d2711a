package checker

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// Rule is one property that a record must have.
type Rule string

// The rules. Each starts with the promise that it belongs to.
const (
	RuleDurable         Rule = "P1: an acknowledged append stays at its offset"
	RuleIntact          Rule = "P1: a stored append has exactly the events that were sent"
	RuleSameLog         Rule = "P2: every reader sees the events of the final log"
	RuleCommittedOnly   Rule = "P2: no reader sees beyond the final log"
	RuleContiguous      Rule = "P2: a view has no gaps and never moves backward"
	RuleExactlyOnce     Rule = "P3: a request ID is stored at most once"
	RuleRefusalIsFinal  Rule = "P3: a refused attempt is never stored"
	RuleDuplicateFlag   Rule = "P3: a repeat of an acknowledged append is reported as a duplicate"
	RuleConflict        Rule = "P3: a conflict is reported for different content, and only for that"
	RuleMajority        Rule = "P4: nothing commits without a majority"
	RuleRefusedInOutage Rule = "P4: appends are refused without a majority"
	RuleSingleLeader    Rule = "P4: a term has one leader, and an offset one append"
	RuleLeaderRead      Rule = "P5: a leader read includes every earlier acknowledgement"
	RuleTimestamps      Rule = "order: timestamps never decrease"
	RuleRealTimestamps  Rule = "order: a timestamp is near the real time of its append"
	RulePredecessor     Rule = "order: an append follows the one that it names in after"
	RuleRealTime        Rule = "order: an append follows those acknowledged before it was sent"
)

// Violation reports that a record breaks Rule in Count cases, and describes the first.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%q is violated %d times; first: %s", v.Rule, v.Count, v.Example)
}

// appendSummary combines all that the record holds about one append.
type appendSummary struct {
	firstStart           clock.Instant
	firstAcknowledgement clock.Instant
	storedOffset         event.Offset
	// storedCount is the event count of the first stored copy, or 0 if there is none.
	storedCount uint16
	mayBeStored bool
}

type checker struct {
	record   *Record
	frontier Frontier
	// appends is indexed by AppendNumber.
	appends    []appendSummary
	violations []Violation
}

// Check returns one Violation for each rule that the record breaks.
func (r *Record) Check() []Violation {
	c := &checker{record: r, frontier: r.BuildFrontier(), appends: make([]appendSummary, 0, r.Attempts.Len()+1)}
	c.summarizeAttempts()
	c.checkAttempts()
	c.checkOffsetsAreUnique()
	c.checkLeaderships()
	c.checkViewOrder()
	if r.Log != nil {
		c.checkLog()
		c.checkReceipts()
		c.checkPredecessors()
		c.checkViewContents()
	}
	return c.violations
}

func (c *checker) reportf(rule Rule, format string, arguments ...any) {
	for i := range c.violations {
		if c.violations[i].Rule == rule {
			c.violations[i].Count++
			return
		}
	}
	c.violations = append(c.violations, Violation{Rule: rule, Count: 1, Example: fmt.Sprintf(format, arguments...)})
}

// getSummary returns a pointer that is valid until the next call.
func (c *checker) getSummary(number AppendNumber) *appendSummary {
	for len(c.appends) <= int(number) {
		c.appends = append(c.appends, appendSummary{firstStart: clock.Never, firstAcknowledgement: clock.Never})
	}
	return &c.appends[number]
}
