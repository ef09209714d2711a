package cli

import (
	"errors"

	"github.com/quorlog/quorlog/client"
)

// kafkaBatchFinder recognizes exported events of Kafka producers that the cluster already has. An import
// gives those new request IDs, so the cluster would not see them as duplicates.
type kafkaBatchFinder struct {
	findRequest func(requestID string) (client.Receipt, error)
	// countDuplicate gets a receipt for each event that is already stored.
	countDuplicate func(client.Receipt)

	// These fields describe the previous record.
	requestID string
	offset    client.Offset
	isMissing bool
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
		f.countDuplicate(client.Receipt{Offset: record.Offset, Count: 1, Duplicate: true})
	}
	return !f.isMissing, nil
}
