package sim

import (
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/problem"
)

type appendKey struct {
	requestID   string
	contentHash event.ContentHash
}

type appendRecord struct {
	after string
	// unrefusedCount is the number of attempts that may have stored the append.
	unrefusedCount int
}

// observeAttempt returns the function that checks the attempt's outcome.
func (k *checker) observeAttempt(request event.Append) outcomeCallback {
	key := appendKey{requestID: request.RequestID, contentHash: request.HashContent()}
	if k.appends[key] == nil {
		k.appends[key] = &appendRecord{after: request.After}
	}
	record := k.appends[key]
	record.unrefusedCount++
	return func(outcome forward.Outcome) {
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
			if record.unrefusedCount--; record.unrefusedCount == 0 && isStored {
				k.failf("P3: %s is stored, and every attempt was refused", request.RequestID)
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
		if record == nil || record.unrefusedCount == 0 {
			k.failf("P3: %s committed after every attempt was refused", requestID)
			return
		}
		if _, exists := k.stored[record.after]; record.after != "" && !exists {
			k.failf("%s committed before its predecessor %s", requestID, record.after)
		}
		k.stored[requestID] = entry
	}
}
