package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/event"
)

// recordImporter converts the lines of `read --format jsonl` to appends.
type recordImporter struct {
	// topic, unless empty, replaces that of each event.
	topic string
	// keepsRequestIDs is false if each event is an append with a derived request ID.
	keepsRequestIDs bool
	// allowsPartialAppends accepts exported lines without append_count.
	allowsPartialAppends bool
	send                 sendFunc
	kafkaIDs             kafkaIDSelector
	// kafkaBatches is nil if the events are stored again in any case.
	kafkaBatches *kafkaBatchFinder
	decoder      eventjson.RecordDecoder
	// minOffset is the start of a restored cluster's log. The lines below it may be events that it has trimmed.
	minOffset client.Offset
	// conditions, unless nil, adapts or omits each append. checkVersion, unless nil, guards the versions of events with derived request IDs.
	conditions   *conditionMapper
	checkVersion func(expectedVersion uint64) error

	// These fields describe the append that the next line may extend.
	requestID             string
	events                []event.Event
	lastOffset            client.Offset
	lineNumber, byteCount int
	// expectedCount is 0 unless a line has stated the append's number of events.
	expectedCount int
	movesCursor   bool
	awaitStored   storedAppendLookup
}

const (
	// maxReadAheadLines bounds the lookups in flight, and maxReadAheadBytes the memory of their lines.
	maxReadAheadLines = 512
	maxReadAheadBytes = 16 << 20
)

// importedLine is a decoded line. awaitCopyID is set if it belongs to a Kafka batch.
type importedLine struct {
	number      int
	byteCount   int64
	record      event.Record
	hasOffset   bool
	awaitCopyID func() (string, error)
	awaitStored storedAppendLookup
}

// importRecords drops the last append before an error, because the failed line may be part of it.
// It decodes ahead of the appends, so that the lookups of many Kafka batches overlap.
func (i *recordImporter) importRecords(input io.Reader) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	lines, memory := make(chan importedLine, maxReadAheadLines), semaphore.NewWeighted(maxReadAheadBytes)
	var readError error
	go func() {
		defer close(lines)
		readError = readLongLines(input, eventjson.MaxLineBytes, func(lineNumber int, text []byte) error {
			byteCount := int64(min(len(text), maxReadAheadBytes))
			if err := memory.Acquire(ctx, byteCount); err != nil {
				return err
			}
			line, err := i.decodeLine(text)
			if line.number, line.byteCount = lineNumber, byteCount; err != nil {
				return addLineNumber(lineNumber, err)
			}
			select {
			case lines <- line:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	}()
	for line := range lines {
		if err := i.addLine(line); err != nil {
			return err
		}
		memory.Release(line.byteCount)
	}
	if readError != nil {
		return readError
	}
	return i.sendAppend()
}

func (i *recordImporter) decodeLine(text []byte) (line importedLine, err error) {
	record, err := i.decoder.DecodeRecord(text)
	if err != nil {
		return line, err
	}
	if record.Topic = cmp.Or(i.topic, record.Topic); i.topic != "" {
		record.ProducerPartition = event.ProducerPartition{}
	}
	record.Event = cloneEvent(record.Event)
	line.record, line.hasOffset = record, i.decoder.HasOffset()
	if line.hasOffset && record.Offset < i.minOffset {
		return line, newTrimmedOffsetError(record.Offset, i.minOffset)
	}
	if i.conditions != nil {
		line.awaitStored = i.conditions.startLookups(&record)
	}
	if batchName, isReserved := strings.CutPrefix(record.RequestID, event.KafkaIDPrefix); !isReserved {
		i.kafkaIDs.recordCopy(record.RequestID)
	} else if i.keepsRequestIDs {
		line.awaitCopyID = i.kafkaIDs.selectRequestID(batchName, &record)
	}
	return line, nil
}

func (i *recordImporter) addLine(line importedLine) (err error) {
	lineNumber, record := line.number, line.record
	if !i.keepsRequestIDs {
		if record.Version > 1 && i.checkVersion != nil {
			if err := i.checkVersion(record.Version - 1); err != nil {
				return addLineNumber(lineNumber, err)
			}
			i.checkVersion = nil
		}
		return i.send(lineNumber, "", record.Event)
	}
	if record.AppendPosition.Count == 0 && line.hasOffset && !i.allowsPartialAppends {
		return fmt.Errorf("line %d: the event at offset %d has no append_count, so it may be only a part of the append %q, which would block the whole append for ever; "+
			"export again with this release's `quorlog read`, or pass --allow-partial-appends if no --from, --limit, filter or failure has cut an append", lineNumber, record.Offset, record.RequestID)
	}
	// Clients cannot use a Kafka batch's ID, and such a batch may exceed the limits of an append.
	if line.awaitCopyID != nil {
		if i.kafkaBatches != nil {
			if isStored, err := i.kafkaBatches.skipIfStored(&record); isStored || err != nil {
				return addLineNumber(lineNumber, err)
			}
		}
		if record.RequestID, err = line.awaitCopyID(); err != nil {
			return addLineNumber(lineNumber, err)
		}
		record.AppendPosition = event.AppendPosition{Count: 1}
	} else if i.kafkaBatches != nil {
		if isStored, err := i.kafkaBatches.skipIfOriginalIsStored(record); isStored || err != nil {
			return addLineNumber(lineNumber, err)
		}
	}
	if err := event.ValidateRequestID("request_id", record.RequestID); err != nil {
		return addLineNumber(lineNumber, err)
	}
	// Files whose ranges overlap repeat an append, which is a duplicate and not a continuation.
	if isRepeat := record.Offset <= i.lastOffset; record.RequestID != i.requestID || isRepeat || len(i.events) == 0 {
		if err := i.sendAppend(); err != nil {
			return err
		}
		i.requestID, i.lineNumber, i.movesCursor, i.awaitStored = record.RequestID, lineNumber, record.MovesCursor, line.awaitStored
	} else if record.Offset != i.lastOffset+1 {
		return newPartialAppendError(lineNumber, i.requestID, fmt.Sprintf("between the offsets %d and %d", i.lastOffset, record.Offset))
	}
	if position := record.AppendPosition; position.Count > 0 {
		if i.expectedCount = int(position.Count); int(position.Index) != len(i.events) {
			return newPartialAppendError(lineNumber, i.requestID, fmt.Sprint("before offset ", record.Offset))
		}
	}
	i.events, i.lastOffset = append(i.events, record.Event), record.Offset
	if i.byteCount += record.Size(); i.byteCount > event.MaxAppendBytes || len(i.events) > event.MaxAppendEvents {
		i.expectedCount = 0
		return i.sendAppend() // It fails, and names the limit.
	}
	if len(i.events) == i.expectedCount {
		return i.sendAppend()
	}
	return nil
}

func (i *recordImporter) sendAppend() error {
	events := i.events
	if len(events) < i.expectedCount {
		return newPartialAppendError(i.lineNumber, i.requestID, fmt.Sprint("after offset ", i.lastOffset))
	}
	if i.events, i.byteCount, i.expectedCount = i.events[:0], 0, 0; len(events) == 0 {
		return nil
	}
	if i.conditions != nil {
		if isOmitted, err := i.conditions.mapAppend(i.lineNumber, i.requestID, events, i.movesCursor, i.awaitStored); isOmitted || err != nil {
			return addLineNumber(i.lineNumber, err)
		}
	}
	return i.send(i.lineNumber, i.requestID, events...)
}

// newPartialAppendError refuses a part of an append, which would block the whole append for ever under its request ID.
func newPartialAppendError(lineNumber int, requestID, missingRange string) error {
	return fmt.Errorf("line %d: request ID %q lacks its events %s; export the whole append, or pass --request-id to store a selection of events under new IDs",
		lineNumber, requestID, missingRange)
}

func cloneEvent(original event.Event) event.Event {
	clone := original
	clone.Data, clone.Key, clone.Headers = bytes.Clone(original.Data), bytes.Clone(original.Key), slices.Clone(original.Headers)
	for i, header := range original.Headers {
		clone.Headers[i].Value = bytes.Clone(header.Value)
	}
	return clone
}
