package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/client"
)

// interruptGracePeriod is how long in-flight appends may take to finish after a signal.
const interruptGracePeriod = time.Second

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
	RequestID      string `json:"request_id"`
	Count          int    `json:"count"`
	DuplicateCount int    `json:"duplicate_count"`
	// FirstOffset and LastOffset are nil while Count is 0.
	FirstOffset *client.Offset `json:"first_offset"`
	LastOffset  *client.Offset `json:"last_offset"`
}

func (s *appendSummary) addReceipt(receipt client.Receipt) {
	if s.Count++; s.Count == 1 {
		s.FirstOffset, s.LastOffset = new(receipt.Offset), new(receipt.Offset)
	}
	*s.LastOffset = receipt.Offset
	if receipt.Duplicate {
		s.DuplicateCount++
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

// upload appends the events of one input, pipelined and in order.
type upload struct {
	producer *client.Producer
	// template holds the key and the headers of every event.
	template client.Event
	// storedCount is how many events earlier runs stored under the same request ID.
	storedCount int
	sentCount   int

	// The producer's callbacks write these two.
	summary appendSummary
	failure error
}

// run returns once every event that readInput emitted has a result.
func (u *upload) run(ctx context.Context, readInput func(emitFunc) error) error {
	inputCtx, stopInput := context.WithCancel(ctx)
	defer stopInput()
	// A read from a pipe cannot be interrupted, so nothing waits for this goroutine after a failure.
	inputResult := make(chan error, 1)
	go func() {
		inputResult <- readInput(func(lineNumber int, data []byte) error { return u.sendEvent(inputCtx, lineNumber, data, stopInput) })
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
	return cmp.Or(u.failure, inputErr, closeErr)
}

func (u *upload) sendEvent(ctx context.Context, lineNumber int, data []byte, stopInput func()) error {
	// With another input under a used request ID, the events beyond the earlier input's end
	// would otherwise be stored while the conflicts before them are still in flight.
	if u.sentCount == u.storedCount {
		if err := u.producer.Flush(ctx); err != nil {
			return err
		}
	}
	recordResult := func(receipt client.Receipt, err error) {
		if err == nil {
			u.summary.addReceipt(receipt)
		} else if u.failure == nil {
			u.failure = addLineNumber(lineNumber, err)
			stopInput()
		}
	}
	u.sentCount++
	event := u.template
	event.Data = data
	return addLineNumber(lineNumber, u.producer.Append(ctx, deriveRequestID(u.summary.RequestID, u.sentCount), recordResult, event))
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
