package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
)

type outcome string

const (
	outcomeStored  outcome = "stored"
	outcomeRefused outcome = "refused"
	outcomeUnknown outcome = "unknown"
	// outcomeConflict is a refusal for a condition, and outcomePermanent one that also covers all other attempts.
	outcomeConflict  outcome = "conflict"
	outcomePermanent outcome = "permanent"
)

// attempt is one call that appends. The data of each of its events is id.
type attempt struct {
	id, source, detail string
	events             []client.Event
	conditions         client.Conditions
	startTime, endTime time.Time
	outcome            outcome
	// offset is that of the receipt, or -1.
	offset int64
}

// observation is a successful read of a key's version or of the cursor, or a started epoch.
type observation struct {
	subject            string
	value              uint64
	startTime, endTime time.Time
	// endOffset is that of a leader read after the start of an epoch, or 0.
	endOffset client.Offset
}

var record struct {
	sync.Mutex
	attempts                             []*attempt
	versions, epochs, cursorReads, saves []observation
	// unknownSaves has the offsets from which a cursor's save may have advanced it.
	unknownSaves []observation
}

var lastID atomic.Int64

func newID(prefix string) string { return fmt.Sprintf("%s-%09d", prefix, lastID.Add(1)) }

func beginAttempt(source, id string, conditions client.Conditions, events ...client.Event) *attempt {
	begun := &attempt{id: id, source: source, events: events, conditions: conditions, startTime: time.Now(), outcome: outcomeUnknown, offset: -1}
	record.Lock()
	defer record.Unlock()
	record.attempts = append(record.attempts, begun)
	return begun
}

func (a *attempt) finishWithOutcome(result outcome, offset int64, detail string) {
	record.Lock()
	defer record.Unlock()
	if result == outcomeConflict && strings.Contains(detail, "the append can never be stored") {
		result = outcomePermanent
	}
	a.endTime, a.outcome, a.offset, a.detail = time.Now(), result, offset, detail
}

func (a *attempt) finishCall(receipt client.Receipt, err error) {
	switch {
	case err == nil:
		a.finishWithOutcome(outcomeStored, int64(receipt.Offset), "")
	case !errors.Is(err, client.ErrRefused):
		a.finishWithOutcome(outcomeUnknown, -1, err.Error())
	case errors.Is(err, client.ErrVersionConflict) || errors.Is(err, client.ErrFenced):
		a.finishWithOutcome(outcomeConflict, -1, err.Error())
	default:
		a.finishWithOutcome(outcomeRefused, -1, err.Error())
	}
}

func addObservation(list *[]observation, added observation) {
	if added.endTime.IsZero() {
		added.endTime = time.Now()
	}
	record.Lock()
	defer record.Unlock()
	*list = append(*list, added)
}

func formatSubject(event client.Event) string { return event.Topic + "/" + string(event.Key) }
