package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// workload is the producers and readers of a cluster.
type workload struct {
	*cluster
	isStopped bool
	sent      []event.Append
	// seenEndOffset is what one reader, which changes follower at random, has been shown.
	seenEndOffset event.Offset
}

func (c *cluster) startWorkload(meanInterval time.Duration) *workload {
	w := &workload{cluster: c}
	var runOperation func()
	runOperation = func() {
		if w.isStopped {
			return
		}
		drawElement(c.random, w.appendNew, w.appendNew, w.appendChain, w.resend, w.resend, w.sendConflict, w.readLeader, w.readFollower)()
		if c.drawChance(0.1) {
			c.writeState()
		}
		if c.hasConditions {
			w.runConditionOperation()
		}
		c.schedule(c.drawDuration(0, 2*meanInterval), runOperation)
	}
	runOperation()
	return w
}

func (c *cluster) buildAppend(requestID, after string) event.Append {
	events := make([]event.Event, drawElement(c.random, 1, 1, 1, 3))
	for i := range events {
		events[i] = c.drawEvent()
	}
	request, err := event.NewAppend(requestID, after, events...)
	c.checker.requireSuccess(err)
	return request
}

// drawEvent gives half of the events a key, and half a topic. New topics appear throughout the faults.
func (c *cluster) drawEvent() event.Event {
	const newTopicInterval, newTopicCount = 250 * time.Millisecond, 64
	paddingBytes, value := c.random.IntN(100), c.random.Uint64()
	newTopic := fmt.Sprint("topic-", int(time.Duration(c.now)/newTopicInterval)%newTopicCount)
	drawn := event.Event{Data: fmt.Append(make([]byte, paddingBytes), value), Topic: [...]string{"", "", "scans", newTopic}[value%4]}
	if value&4 != 0 {
		drawn.Key = fmt.Append(nil, "parcel-", value>>60)
	}
	if value&8 != 0 {
		drawn.ProducerPartition = event.NewProducerPartition(int32(value >> 62))
	}
	return drawn
}

func (w *workload) appendNew() { w.appendAfter("") }

func (w *workload) appendAfter(after string) string {
	request := w.buildAppend(fmt.Sprint("request-", len(w.sent)), after)
	w.sent = append(w.sent, request)
	w.sendAttempt(request, nil)
	return request.RequestID
}

func (w *workload) appendChain() { w.appendAfter(w.appendAfter(w.appendAfter(""))) }

// drawSent prefers recent appends, which may still be in flight.
func (w *workload) drawSent() event.Append {
	if len(w.sent) == 0 {
		w.appendNew()
	}
	return drawElement(w.random, w.sent[max(0, len(w.sent)-drawElement(w.random, 1, 20, len(w.sent))):]...)
}

func (w *workload) resend() { w.sendAttempt(w.drawSent(), nil) }

func (w *workload) sendConflict() { w.sendAttempt(w.buildAppend(w.drawSent().RequestID, ""), nil) }

// sendAttempt sends request through a random gateway or voter. onAcknowledged may be nil.
func (c *cluster) sendAttempt(request event.Append, onAcknowledged func()) {
	gateway := drawElement(c.random, c.gateways...)
	receiver, serveAppend := gateway.host, gateway.serveAppend
	if c.hasLocalClients && c.drawChance(0.7) {
		v := drawElement(c.random, cmp.Or(c.findLeader(), c.voters[0]), drawElement(c.random, c.voters...))
		receiver, serveAppend = v.host, v.serveLocalAppend
	}
	receiver.executeAction(func() {
		// The attempts of one append have different writers, as after a change of its client's token.
		request.Writer = [...]string{"", "depot", "billing"}[c.stepCount%3]
		observeOutcome := c.checker.observeAttempt(request)
		timeout := drawElement(c.random, 100*time.Millisecond, time.Second, 5*time.Second)
		serveAppend(request, timeout, func(outcome forward.Outcome) {
			if observeOutcome(outcome); outcome.Problem == nil && onAcknowledged != nil {
				onAcknowledged()
			}
		})
	})
}

// readLeader queries every voter in the leader role, because a deposed one could return a stale result.
func (c *cluster) readLeader() {
	for _, target := range c.machines {
		if target.summary.Leader == target.id {
			c.readVoter(target, func(event.LogPosition) {})
		}
	}
}

func (c *cluster) readVoter(target *voter, onConfirmed func(event.LogPosition)) {
	expected := c.checker.getCommit()
	target.executeAction(func() {
		target.serveRequest(forward.Request{Operation: forward.Operation{Kind: forward.KindConfirmCommit}}, func(outcome forward.Outcome) {
			if outcome.Problem == nil {
				c.checker.observeLeaderRead(expected, outcome.Commit)
				onConfirmed(outcome.Commit)
			}
		})
	})
}

func (w *workload) readFollower() {
	target, commit := drawElement(w.random, w.followers...), w.checker.getCommit()
	from := drawElement(w.random, 0, w.seenEndOffset, event.Offset(w.random.Uint64N(uint64(commit.EndOffset)+1)))
	read := feedplan.Read{Start: feedplan.AtOffset(from), MinEndOffset: drawElement(w.random, 0, w.seenEndOffset), IsLeaderRead: w.drawChance(0.2)}
	target.executeAction(func() {
		target.serveRead(read, 40, func(logPosition event.LogPosition) {
			w.checker.requireCommitted(target.name, logPosition)
			if minimum := max(read.MinEndOffset, target.shownEndOffset); logPosition.EndOffset < minimum {
				w.checker.failf("P2: %s showed end offset %d after %d was shown", target.name, logPosition.EndOffset, minimum)
			}
			if isEmpty := logPosition.EndOffset <= from; (isEmpty || read.IsLeaderRead) && logPosition.EndOffset < commit.EndOffset && from < commit.EndOffset {
				w.checker.failf("P5: %s reported %d as the end of the log, which had reached %d", target.name, logPosition.EndOffset, commit.EndOffset)
			}
			target.shownEndOffset, w.seenEndOffset = logPosition.EndOffset, max(w.seenEndOffset, logPosition.EndOffset)
		})
	})
}
