package kafkaapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// No chain ties the first batch of a run to its producer's earlier ones. The checks of this file apply to such a batch without request IDs,
// if it starts a later epoch, or if a trim may have removed its predecessor.

// errRenumberedBatch has the code that states no outcome. A receipt would lose a second record that equals the first in every byte.
var errRenumberedBatch = fmt.Errorf("the producer has taken a new epoch, and this batch's first record equals a stored one, also in its timestamp, whose acknowledgement may be lost; "+
	"give records the header %s to get their results: %w", kafkarecord.RequestIDHeader, kerr.UnknownServerError)

// recordFingerprint is equal for all attempts of a record, unless its client has quirkRebuildsRetries.
type recordFingerprint struct {
	time   event.ProducerTime
	digest kafkarecord.Digest
}

func newRecordFingerprint(record *event.RecordView) recordFingerprint {
	fingerprint := recordFingerprint{time: record.ProducerTime}
	fingerprint.digest.AddRecord(record)
	return fingerprint
}

// inspectFirstBatch returns the first record of a batch that needs checkFirstBatch, or else nil. prepareAppends reports an invalid batch.
func (c *connection) inspectFirstBatch(pending *pendingBatch, header kafkastate.BatchHeader) *recordFingerprint {
	startsLaterEpoch := header.First == 0 && (header.Epoch > 0 || pending.run.producer.wrapCount > 0)
	mayFollowTrim := header.First > 0 && c.Backend.GetStartOffset() > 0 && applyStep(pending.run, (*kafkaproducer.Run).NamesPredecessor)
	if header.IsUnwrapped || !startsLaterEpoch && !mayFollowTrim {
		return nil
	}
	appends, err := pending.batch.ConvertToAppends(pending.topic, pending.partition, c.Backend.Resources.KafkaDecoders)
	if err != nil || len(appends) > 1 || appends[0].RequestID != "" {
		return nil
	}
	appends[0].RequestID = pending.run.IDPrefix
	for record, err := range iterateRecords(appends[0]) {
		if err == nil {
			return new(newRecordFingerprint(record))
		}
	}
	return nil
}

// checkFirstBatch follows the LocateBatch of header, which has not fenced it.
func (s *server) checkFirstBatch(ctx context.Context, pending *pendingBatch, header kafkastate.BatchHeader, first kafkastate.Sequence, record recordFingerprint) error {
	if first == 0 {
		return s.checkRenumbering(ctx, pending, record)
	}
	if !s.isPredecessorTrimmed(ctx, pending, first) {
		return nil
	}
	if !pending.quirks.has(quirkRebuildsRetries) {
		pending.run.update(func(run *kafkaproducer.Run) { run.RecordUnknownPredecessor(first) })
		return kafkaproducer.ErrPredecessorTrimmed
	}
	// After an error, kafkajs would send the request's stored batches again to other partitions. So the fence does not wait for a retry.
	header.ClosesEarlierSequences = true
	if _, err := s.updateEntry(ctx, pending, header); err != nil {
		return newEntryError(err)
	}
	pending.run.update(func(run *kafkaproducer.Run) { run.RecordUnknownPredecessor(first) })
	return nil
}

// isPredecessorTrimmed is also true for one that is in flight, unless the leader knows an earlier batch. After a failed lookup the leader decides.
func (s *server) isPredecessorTrimmed(ctx context.Context, pending *pendingBatch, first kafkastate.Sequence) bool {
	ctx, cancel := context.WithTimeout(ctx, predecessorLookupTimeout)
	defer cancel()
	if _, err := s.findRequest(ctx, pending.run.FormatRequestID(first)); !errors.Is(err, problem.NotFound) {
		return false
	}
	_, err := s.findBatchBeforeGap(ctx, pending.run.Identity, first)
	return errors.Is(err, problem.NotFound)
}

// findBatchBeforeGap returns the producer's last stored batch if that ends before first, and the leader remembers it.
func (s *server) findBatchBeforeGap(ctx context.Context, identity kafkaproducer.Identity, first kafkastate.Sequence) (event.Receipt, error) {
	return s.findRequest(ctx, event.FormatKafkaBatchStart(identity.IDPrefix, int64(first)))
}

// checkRenumbering refuses the first batch of an epoch if it may repeat a stored one. librdkafka takes a new epoch after any failed record,
// and then numbers the pending records of all partitions from 0, also those whose response it has missed.
func (s *server) checkRenumbering(ctx context.Context, pending *pendingBatch, record recordFingerprint) error {
	// The client has reported the refused record as failed, so this is the application's own resend.
	if record.time.IsZero() || record == pending.run.renumberedRecord {
		return nil
	}
	// The entry fences the earlier epochs, but a batch of theirs may be about to commit.
	if err := s.waitForOrderedBatches(ctx); err != nil {
		return err
	}
	stored, err := s.findBatchBeforeGap(ctx, pending.run.Identity, 0)
	if previous, hasWrapped := pending.getIdentityBeforeWrap(); hasWrapped && errors.Is(err, problem.NotFound) {
		stored, err = s.findBatchBeforeGap(ctx, previous, kafkastate.EpochEnd)
	}
	// A client that continues on a connection has got its earlier responses.
	for count := 0; err == nil && count < maxInflightBatches && uint64(stored.Offset) >= pending.run.acknowledgedEnd.Load(); count++ {
		isEqual, predecessorID := false, ""
		err = s.scanRecords(ctx, s.comparisonMemory, stored.Offset, stored.Offset+event.Offset(stored.Count), event.Filter{}, func(current *event.RecordView) {
			isEqual = isEqual || current.ProducerTime == record.time && newRecordFingerprint(current) == record
			if current.Offset == stored.Offset {
				predecessorID = event.GetKafkaPredecessorID(current.RequestID, stored.Count)
			}
		})
		if isEqual {
			pending.run.renumberedRecord = record
			return errRenumberedBatch
		}
		if err != nil || predecessorID == "" {
			break
		}
		stored, err = s.findRequest(ctx, predecessorID)
	}
	if err != nil && !errors.Is(err, problem.NotFound) {
		return fmt.Errorf("cannot compare the batch with those of the producer's previous epoch (%w): %w", err, kerr.NotLeaderForPartition)
	}
	return nil
}
