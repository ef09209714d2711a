package sim

import (
	"bytes"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/forward"
)

type appendKey struct {
	requestID   string
	contentHash event.ContentHash
}

type appendRecord struct {
	after      string
	payload    []byte
	conditions event.EncodedConditions
	// unrefusedWriters has the writer of each attempt that may have stored the append.
	unrefusedWriters []string
	storedWriter     string
}

// observeAttempt returns the function that checks the attempt's outcome.
func (k *checker) observeAttempt(request event.Append) outcomeCallback {
	key := appendKey{requestID: request.RequestID, contentHash: request.HashContent()}
	if k.appends[key] == nil {
		k.appends[key] = &appendRecord{after: request.After, payload: request.Payload, conditions: request.Conditions}
	}
	record := k.appends[key]
	record.unrefusedWriters = append(record.unrefusedWriters, request.Writer)
	checkFailure := k.observeConditions(request)
	return func(outcome forward.Outcome) {
		checkFailure(outcome.Problem)
		entry, exists := k.stored[request.RequestID]
		isStored := exists && entry.ContentHash == key.contentHash
		switch {
		case outcome.Problem == nil:
			if !isStored || entry.Offset != outcome.Receipt.Offset || entry.EventCount != outcome.Receipt.Count {
				k.failf("P1: %s was acknowledged with %+v, and the committed log does not have it there", request.RequestID, outcome.Receipt)
			}
		case outcome.Problem.Code == problem.RequestIDConflict && (!exists || isStored):
			k.failf("P3: %s got a conflict, and no different append has committed under that ID", request.RequestID)
		case outcome.Problem.Code != problem.OutcomeUnknown:
			index := slices.Index(record.unrefusedWriters, request.Writer)
			record.unrefusedWriters = slices.Delete(record.unrefusedWriters, index, index+1)
			if isStored && !slices.Contains(record.unrefusedWriters, record.storedWriter) {
				k.failf("P3: %s is stored with writer %q, and every attempt of that writer was refused", request.RequestID, record.storedWriter)
			}
		}
	}
}

func (k *checker) recordAppends(batch event.Batch) {
	for entry := range batch.Directory() {
		requestID := string(entry.RequestID)
		if original, exists := k.stored[requestID]; exists {
			k.failf("P3: %s is stored at offsets %d and %d", requestID, original.Offset, entry.Offset)
		}
		record := k.appends[appendKey{requestID: requestID, contentHash: entry.ContentHash}]
		if record == nil || len(record.unrefusedWriters) == 0 {
			k.failf("P3: %s committed after every attempt was refused", requestID)
			return
		}
		if _, exists := k.stored[record.after]; record.after != "" && !exists {
			k.failf("%s committed before its predecessor %s", requestID, record.after)
		}
		k.stored[requestID] = entry
	}
}

// recordEvents compares the decoded events of batch with those that were sent. It must follow recordAppends.
func (k *checker) recordEvents(batch event.Batch) {
	decoded, err := batch.AppendRecords(nil, batch.FirstOffset(), batch.EndOffset())
	k.requireSuccess(err)
	for entry := range batch.Directory() {
		sent := k.appends[appendKey{requestID: string(entry.RequestID), contentHash: entry.ContentHash}]
		records := decoded[entry.Offset-batch.FirstOffset():][:entry.EventCount]
		sent.storedWriter = records[0].Writer
		var events []event.Event
		for _, record := range records {
			if record.Writer != sent.storedWriter || !slices.Contains(sent.unrefusedWriters, record.Writer) {
				k.failf("P1: offset %d has writer %q, expected the same one of %q for all events of %s", record.Offset, record.Writer, sent.unrefusedWriters, record.RequestID)
			}
			events = append(events, record.Event)
			k.recordTopic(record.Topic, batch)
		}
		if !bytes.Equal(event.AppendPayload(nil, events), sent.payload) {
			k.failf("P1: the events of %s at offset %d differ from those that were sent", entry.RequestID, entry.Offset)
		}
	}
}
