package client

import (
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// errSessionReplaced ends the wait for a call, but not the call: its real result may follow.
var errSessionReplaced = fmt.Errorf("%w: the server was silent or slow, and the client moved to another", ErrUnreachable)

// appendCopies combines the results of all copies of one append. Its owner serializes the calls.
type appendCopies struct {
	// lastNumber counts the attempts, sentCount those that had a session, and unansweredCount those without a result.
	lastNumber, sentCount, unansweredCount int
	// isAwaited is true while the last copy is unanswered on a session that is not replaced.
	isAwaited bool
	// err is what ended the wait for the last copy.
	err error
	// hasUnknownResult is true if a copy ended with neither a receipt nor a refusal.
	hasUnknownResult bool
	isStored         bool
	receipt          Receipt
}

// startCopy returns the number of a new copy. If that hasSession, it counts it in counts.
func (c *appendCopies) startCopy(counts *counters, hasSession bool) (number int) {
	switch {
	case !hasSession:
	case c.unansweredCount > 0:
		counts.hedges.Add(1)
	case c.lastNumber > 0:
		counts.retries.Add(1)
	}
	if hasSession {
		c.sentCount++
	}
	c.lastNumber++
	c.unansweredCount++
	c.isAwaited = true
	return c.lastNumber
}

// recordResult takes any result of a copy's replyHandler. isSent is false if the copy never left the process.
func (c *appendCopies) recordResult(number int, receipt Receipt, err error, isSent bool) {
	if c.isAwaited && number == c.lastNumber {
		c.isAwaited, c.err = false, err
	}
	if isSent && errors.Is(err, errSessionReplaced) {
		return
	}
	c.unansweredCount--
	if err != nil {
		c.hasUnknownResult = c.hasUnknownResult || isSent && !isRefusal(err)
	} else if !c.isStored || !receipt.Duplicate {
		c.isStored, c.receipt = true, receipt
	}
}

// isAcknowledged holds back the duplicate receipt of an earlier copy, because the awaited copy may be what stored the append.
func (c *appendCopies) isAcknowledged() bool {
	return c.isStored && (!c.receipt.Duplicate || !c.isAwaited)
}

// getOutcome returns the caller's result if the append ends now, for cause unless it is stored.
func (c *appendCopies) getOutcome(requestID string, cause error) (Receipt, error) {
	if c.isStored {
		return c.receipt, nil
	}
	return Receipt{}, newAppendError(requestID, c.mayBeStored() && !problem.IsDefeatedCondition(cause), cause)
}

func (c *appendCopies) mayBeStored() bool { return c.hasUnknownResult || c.unansweredCount > 0 }

// isFinalRefusal reports whether err ends an append with Config.FailFast.
func (c *appendCopies) isFinalRefusal(err error) bool {
	return !c.mayBeStored() && (errors.Is(err, ErrNoQuorum) || isExcess(err))
}
