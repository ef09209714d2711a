package cli

import (
	"bytes"
	"errors"
	"fmt"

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

	// These fields describe the previous record.
	requestID string
	offset    client.Offset
	isMissing bool
	// stored is the last result of readRecords.
	stored []client.Record
}

// skipIfStored reports whether the cluster has record. A cluster has the whole exported log, a prefix of it
// after a restore, or none of it. So the batches after a missing one need no lookup.
func (f *kafkaBatchFinder) skipIfStored(record *client.Record) (isStored bool, err error) {
	if followsMissingBatch := f.isMissing && record.Offset > f.offset; record.RequestID != f.requestID && !followsMissingBatch {
		_, err := f.findRequest(record.RequestID)
		if f.isMissing = errors.Is(err, client.ErrNotFound); err != nil && !f.isMissing {
			return false, err
		}
	}
	if f.requestID, f.offset = record.RequestID, record.Offset; !f.isMissing {
		if err := f.compareWithStored(record); err != nil {
			return false, err
		}
		f.countDuplicate(client.Receipt{Offset: record.Offset, Count: 1, Duplicate: true})
	}
	return !f.isMissing, nil
}

// compareWithStored fails unless the log has record at its offset. Only a copy of the exported log can have its request ID.
func (f *kafkaBatchFinder) compareWithStored(record *client.Record) (err error) {
	if len(f.stored) == 0 || record.Offset < f.stored[0].Offset || record.Offset > f.stored[len(f.stored)-1].Offset {
		if f.stored, err = f.readRecords(record.Offset); err != nil {
			return fmt.Errorf("compare with the stored events of request ID %q: %w", record.RequestID, err)
		}
	}
	if len(f.stored) > 0 {
		stored := f.stored[record.Offset-f.stored[0].Offset]
		// --topic removes the partition, also if it names the same topic.
		if record.ProducerPartition.IsZero() {
			stored.ProducerPartition = record.ProducerPartition
		}
		if stored.RequestID == record.RequestID && bytes.Equal(event.AppendPayload(nil, []client.Event{stored.Event}), event.AppendPayload(nil, []client.Event{record.Event})) {
			return nil
		}
	}
	return fmt.Errorf("%w: request ID %q is stored with another topic or other content at offset %d", client.ErrRequestIDConflict, record.RequestID, record.Offset)
}
