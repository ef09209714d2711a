package cli

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

// kafkaBatchFinder recognizes exported events of Kafka producers that the cluster already has. An import
// gives those new request IDs, so the cluster would not see them as duplicates.
type kafkaBatchFinder struct {
	findRequest func(requestID string) (client.Receipt, error)
	// readRecords returns consecutive events of the log.
	readRecords func(from client.Offset) ([]client.Record, error)
	// countDuplicate gets a receipt for each event that is already stored.
	countDuplicate func(client.Receipt)

	// These fields describe the batch of the previous record. firstOffset is that of its first line in the export.
	requestID   string
	firstOffset client.Offset
	receipt     client.Receipt
	isMissing   bool
	// stored is the last result of readRecords.
	stored []client.Record
}

// skipIfStored reports whether the cluster has record. Each batch needs a lookup, because a producer
// that retries across a restore stores any batch again, at another offset.
func (f *kafkaBatchFinder) skipIfStored(record *event.Record) (isStored bool, err error) {
	if record.RequestID != f.requestID || record.Offset < f.firstOffset {
		f.receipt, err = f.findRequest(record.RequestID)
		if f.isMissing = errors.Is(err, client.ErrNotFound); err != nil && !f.isMissing {
			return false, err
		}
		f.requestID, f.firstOffset = record.RequestID, record.Offset
	}
	if f.isMissing {
		return false, nil
	}
	// Without a position, the export has the start of the batch, or else its offsets must be this cluster's.
	offsets := []client.Offset{f.receipt.Offset + record.Offset - f.firstOffset, record.Offset}
	if position := record.AppendPosition; position.Count > 0 {
		offsets = []client.Offset{f.receipt.Offset + client.Offset(position.Index)}
	}
	// Each other offset would replace the cached page, which has the next records too.
	if f.isCached(offsets[len(offsets)-1]) && !f.isCached(offsets[0]) {
		slices.Reverse(offsets)
	}
	for _, offset := range offsets {
		if isEqual, err := f.compareWithStored(record, offset); err != nil {
			return false, fmt.Errorf("compare with the stored events of request ID %q: %w", record.RequestID, err)
		} else if isEqual {
			f.countDuplicate(client.Receipt{Offset: offset, Count: 1, Duplicate: true})
			return true, nil
		}
	}
	return false, fmt.Errorf("%w: request ID %q is stored with another topic or other content at offset %d", client.ErrRequestIDConflict, record.RequestID, f.receipt.Offset)
}

// skipIfOriginalIsStored reports whether record is the copy of an event of a Kafka batch that the cluster has.
func (f *kafkaBatchFinder) skipIfOriginalIsStored(record event.Record) (isStored bool, err error) {
	parts := copiedKafkaID.FindStringSubmatch(record.RequestID)
	if parts == nil || record.AppendPosition.Count > 1 {
		return false, nil
	}
	number, _ := strconv.ParseUint(parts[3], 10, 64) // It has at most 18 digits.
	original := event.Record{RequestID: event.KafkaIDPrefix + parts[1], Offset: client.Offset(number), Event: record.Event}
	if parts[2] == "#" {
		original.AppendPosition = event.AppendPosition{Index: uint32(min(number, math.MaxUint32)), Count: math.MaxUint32}
	}
	isStored, err = f.skipIfStored(&original)
	if errors.Is(err, client.ErrRequestIDConflict) || errors.Is(err, client.ErrForbidden) {
		// An import by v0.2.0 may have stored the copy beside the batch. The cluster then compares the append with that copy.
		if _, findErr := f.findRequest(record.RequestID); findErr == nil {
			return false, nil
		}
	}
	return isStored, err
}

func (f *kafkaBatchFinder) isCached(offset client.Offset) bool {
	return len(f.stored) > 0 && offset >= f.stored[0].Offset && offset <= f.stored[len(f.stored)-1].Offset
}

// compareWithStored reports whether the batch has the event of record at offset.
func (f *kafkaBatchFinder) compareWithStored(record *event.Record, offset client.Offset) (isEqual bool, err error) {
	if offset < f.receipt.Offset || offset >= f.receipt.Offset+client.Offset(f.receipt.Count) {
		return false, nil
	}
	if !f.isCached(offset) {
		if f.stored, err = f.readRecords(offset); err != nil || len(f.stored) == 0 {
			return false, err
		}
	}
	stored := f.stored[offset-f.stored[0].Offset].Event
	// --topic removes the partition, also if it names the same topic.
	if record.ProducerPartition.IsZero() {
		stored.ProducerPartition = record.ProducerPartition
	}
	return bytes.Equal(event.AppendPayload(nil, []event.Event{event.Event(stored)}), event.AppendPayload(nil, []event.Event{record.Event})), nil
}
