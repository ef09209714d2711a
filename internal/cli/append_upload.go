package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
)

// deriveRequestID names an input's event by its number, from 1. Each event is its own append,
// because any grouping would depend on when the lines arrive, and differ in a second run.
func deriveRequestID(baseID string, eventNumber int) string {
	if eventNumber == 1 {
		return baseID
	}
	return baseID + "#" + strconv.Itoa(eventNumber)
}

// appendSummary is the output of `quorlog append`. It covers the acknowledged events.
type appendSummary struct {
	// RequestID is empty if the input has the request IDs.
	RequestID      string `json:"request_id,omitempty"`
	Count          int    `json:"count"`
	DuplicateCount int    `json:"duplicate_count"`
	// FirstOffset and LastOffset are the lowest and the highest. They are nil while Count is 0.
	FirstOffset *client.Offset `json:"first_offset"`
	LastOffset  *client.Offset `json:"last_offset"`
}

func (s *appendSummary) addReceipt(receipt client.Receipt) {
	if s.Count == 0 {
		s.FirstOffset, s.LastOffset = new(receipt.Offset), new(receipt.Offset)
	}
	*s.FirstOffset, *s.LastOffset = min(*s.FirstOffset, receipt.Offset), max(*s.LastOffset, receipt.Offset+client.Offset(receipt.Count)-1)
	s.addEvents(receipt.Count, receipt.Duplicate)
}

func (s *appendSummary) addEvents(eventCount int, areDuplicates bool) {
	if s.Count += eventCount; areDuplicates {
		s.DuplicateCount += eventCount
	}
}

func (s *appendSummary) String() string {
	text := formatCount(s.Count, "event") + " stored"
	if s.Count == 1 {
		text += fmt.Sprintf(" at offset %d", *s.FirstOffset)
	} else if s.Count > 1 {
		text += fmt.Sprintf(" at offsets %d to %d", *s.FirstOffset, *s.LastOffset)
	}
	if s.DuplicateCount > 0 {
		text += fmt.Sprintf(" (%d new, %s)", s.Count-s.DuplicateCount, formatCount(s.DuplicateCount, "duplicate"))
	}
	return text
}

// sendFunc sends one append, whose events need to be valid only during the call. An empty requestID
// selects deriveRequestID.
type sendFunc func(lineNumber int, requestID string, events ...event.Event) error

// upload appends the events of one input, pipelined and in order.
type upload struct {
	producer   *client.Producer
	conditions client.Conditions
	// storedCount is how many events earlier runs stored under the same request ID.
	storedCount int
	sentCount   int

	// last is the newest append that was sent.
	last *sentAppend
	// lastPayload holds its events, if the input gave its request ID.
	lastPayload []byte

	// mutex guards the following fields, and those of each sentAppend that change.
	mutex   sync.Mutex
	summary appendSummary
	failure error
}

// sentAppend stands also for the identical appends that follow it directly, which a Producer does not accept.
type sentAppend struct {
	requestID      string
	isAcknowledged bool
	// repeatCount is the number of repeats before the acknowledgement.
	repeatCount int
}

// run returns the summary once every append that readInput sent has a result.
func (u *upload) run(ctx context.Context, readInput func(sendFunc) error) (appendSummary, error) {
	inputCtx, stopInput := context.WithCancel(ctx)
	defer stopInput()
	// A read from a pipe cannot be interrupted, so nothing waits for this goroutine after a failure.
	inputResult := make(chan error, 1)
	go func() {
		inputResult <- readInput(func(lineNumber int, requestID string, events ...event.Event) error {
			return addLineNumber(lineNumber, u.sendAppend(inputCtx, lineNumber, requestID, events, stopInput))
		})
	}()
	var inputErr error
	select {
	case inputErr = <-inputResult:
	case <-inputCtx.Done():
		inputErr = context.Cause(inputCtx)
	}

	closeCtx, cancelClose := context.WithCancel(context.Background())
	defer cancelClose()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(interruptGracePeriod, cancelClose) })()
	closeErr := u.producer.Close(closeCtx)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.summary, cmp.Or(u.failure, inputErr, closeErr)
}

func (u *upload) sendAppend(ctx context.Context, lineNumber int, requestID string, events []event.Event, stopInput func()) error {
	// With another input under a used request ID, the events beyond the earlier input's end
	// would otherwise be stored while the conflicts before them are still in flight.
	if u.sentCount == u.storedCount {
		if err := u.producer.Flush(ctx); err != nil {
			return err
		}
	}
	switch u.sentCount++; {
	case requestID == "":
		requestID = deriveRequestID(u.summary.RequestID, u.sentCount)
	case u.last != nil && requestID == u.last.requestID:
		return u.repeatLastAppend(events)
	default:
		u.lastPayload = event.AppendPayload(u.lastPayload[:0], events)
	}
	sent := &sentAppend{requestID: requestID}
	u.last = sent
	return u.producer.AppendIf(ctx, requestID, u.conditions, func(receipt client.Receipt, err error) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if err == nil {
			sent.isAcknowledged = true
			u.summary.addReceipt(receipt)
			u.summary.addEvents(sent.repeatCount*receipt.Count, true)
		} else if u.failure == nil {
			u.failure = addLineNumber(lineNumber, err)
			stopInput()
		}
	}, clientconvert.ExportEvents(events)...)
}

// addReceipt counts events that are stored and were not sent.
func (u *upload) addReceipt(receipt client.Receipt) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.summary.addReceipt(receipt)
}

func (u *upload) repeatLastAppend(events []event.Event) error {
	if !bytes.Equal(event.AppendPayload(nil, events), u.lastPayload) {
		return fmt.Errorf("%w: the preceding line has the same request ID %q and other content", client.ErrRequestIDConflict, u.last.requestID)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.last.isAcknowledged {
		u.summary.addEvents(len(events), true)
	} else {
		u.last.repeatCount++
	}
	return nil
}

// countStoredEvents finds, by exponential and then binary search, how many events are stored
// under baseID. They form a prefix, because each names the one before it as its predecessor.
func countStoredEvents(ctx context.Context, cluster *client.Client, baseID string) (int, error) {
	highestFound, lowestMissing := 0, 0
	for highestFound+1 != lowestMissing {
		eventNumber := 2*highestFound + 1
		if lowestMissing > 0 {
			eventNumber = (highestFound + lowestMissing) / 2
		}
		switch _, err := cluster.FindRequest(ctx, deriveRequestID(baseID, eventNumber)); {
		case err == nil:
			highestFound = eventNumber
		// A derived ID is invalid only if it is too long, and so was never stored.
		case errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalidRequest):
			lowestMissing = eventNumber
		default:
			return 0, err
		}
	}
	return highestFound, nil
}
