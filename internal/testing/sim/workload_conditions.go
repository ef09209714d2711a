package sim

import (
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/forward"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const (
	// ledgerPrefix starts the topics that the workload tries to create as versioned, while it appends to them.
	ledgerPrefix   = "ledger-"
	ledgerInterval = 2 * time.Second
	fencedWriter   = "billing"
	movedCursor    = "worker"
)

func (w *workload) runConditionOperation() {
	drawElement(w.random, w.raceVersions, w.raceVersions, w.raceVersions, w.appendFenced, w.appendFenced, w.changeConditionState)()
}

func (w *workload) drawLedger() string {
	current := int(time.Duration(w.now) / ledgerInterval)
	return fmt.Sprint(ledgerPrefix, drawElement(w.random, current, current, w.random.IntN(current+1)))
}

func (w *workload) sendConditional(conditions event.Conditions, events ...event.Event) {
	request, err := event.NewAppend(fmt.Sprint("request-", len(w.sent)), "", events...)
	w.checker.requireSuccess(err)
	request.Conditions, err = conditions.Encode()
	w.checker.requireSuccess(err)
	w.sent = append(w.sent, request)
	w.sendAttempt(request, nil)
}

// raceVersions sends appends that mostly expect the committed versions of a few keys. Some go to a deposed leader too.
func (w *workload) raceVersions() {
	topic := w.drawLedger()
	omitsVersions := w.checker.conditions.versionedTopics[topic] && w.drawChance(0.05)
	for range drawElement(w.random, 1, 2, 3) {
		var events []event.Event
		versions := map[string]uint64{}
		for range drawElement(w.random, 1, 1, 1, 3) {
			key := fmt.Sprint("payment-", w.random.IntN(3))
			if versions[key] == 0 {
				versions[key] = w.checker.conditions.versions[ledgerKey{topic, key}].Version + drawElement[uint64](w.random, 0, 0, 0, 0, 0, 1)
			}
			versions[key]++
			events = append(events, event.Event{Topic: topic, Key: []byte(key), Data: fmt.Append(nil, w.random.Uint64())})
			if !omitsVersions {
				events[len(events)-1].Version = versions[key]
			}
		}
		w.sendConditional(event.Conditions{}, events...)
		w.sendToEachLeader(w.sent[len(w.sent)-1])
	}
}

// sendToEachLeader does nothing unless a deposed leader runs beside a later one.
func (w *workload) sendToEachLeader(request event.Append) {
	if w.countVoters(func(v *voter) bool { return v.isRunning && v.summary.Leader == v.id }) < 2 {
		return
	}
	for _, target := range w.machines {
		if target.summary.Leader == target.id {
			target.executeAction(func() {
				target.serveRequest(forward.Request{Operation: forward.Operation{Kind: forward.KindAppend, Append: request}, Timeout: time.Second}, w.checker.observeAttempt(request))
			})
		}
	}
}

// appendFenced sends appends of the latest or an earlier epoch, most of which move the cursor from where it is or will be.
func (w *workload) appendFenced() {
	model, from := &w.checker.conditions, w.checker.conditions.cursorOffset
	for range drawElement(w.random, 1, 2, 3) {
		conditions := event.Conditions{Fence: event.Fence{Name: fencedWriter, Epoch: max(1, drawElement(w.random, model.epoch, model.epoch, model.epoch, model.previousEpoch))}}
		if w.drawChance(0.7) {
			conditions.Cursor = event.CursorMove{Name: movedCursor, From: from, To: event.Offset(w.random.Uint64N(uint64(w.checker.getCommit().EndOffset) + 1))}
			from = drawElement(w.random, from, conditions.Cursor.To)
		}
		w.sendConditional(conditions, w.drawEvent())
	}
}

// changeConditionState writes a control record, and follows it with appends that depend on its result.
func (w *workload) changeConditionState() {
	topic := logstate.TopicPrefix + w.drawLedger()
	write := drawElement(w.random,
		event.StateWrite{Key: topic, Value: logstate.EncodeTopic(service.Topic{PartitionCount: 1, IsVersioned: true}), Condition: event.StateCondition{Key: topic}},
		event.StateWrite{Key: logstate.WriterPrefix + fencedWriter, Value: []byte{1}},
		event.StateWrite{Key: logstate.CursorPrefix + movedCursor, Value: logstate.CursorValue{NextOffset: w.checker.getCommit().EndOffset}.Encode()},
	)
	w.sendStateWrite(func(record *event.ControlRecord) outcomeCallback {
		record.StateWrite = write
		for range 2 {
			w.schedule(w.drawDuration(0, 4*w.maxDiskDelay), func() {
				if w.appendFenced(); write.Key == topic && w.drawChance(0.3) {
					w.sendConditional(event.Conditions{}, event.Event{Topic: topic[len(logstate.TopicPrefix):]})
				}
			})
		}
		return func(forward.Outcome) {}
	})
}

// deliverAfterConfirmation is the function of that name in package sequencing.
func (in *intake) deliverAfterConfirmation(refusals sequencer.Replies) {
	v, term := in.voter, in.logPosition.Term
	v.schedule(0, func() {
		v.serveRequest(forward.Request{Operation: forward.Operation{Kind: forward.KindConfirmCommit}}, func(outcome forward.Outcome) {
			refusals.ApplyConfirmation(term, outcome.Commit, outcome.Err())
			refusals.Deliver(v.getTime())
		})
	})
}
