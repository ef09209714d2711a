package kafkaapi

import (
	"context"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A receipt has a log offset. The dense one is in the stored batch, for a duplicate too, and a gateway has no feed. It therefore
// asks the leader, which has recent batches in memory, and reads only older ones itself.

// denseLookup finds the dense offsets of one producer's batch.
type denseLookup struct {
	queries []*service.DenseQuery
	// recordIndexes has the index in that batch of each query's record.
	recordIndexes []int
	// isCalled is closed once the leader has answered or failed.
	isCalled chan struct{}
}

// denseLookupQueue lets the lookups of all connections share calls to the leader. It is safe for concurrent use.
type denseLookupQueue struct {
	finder service.DenseOffsetFinder

	mutex       sync.Mutex
	lookups     []*denseLookup
	callerCount int
}

// startLookup does not block. receipts has one for each of the batch's appends.
func (q *denseLookupQueue) startLookup(pending *pendingBatch, receipts []event.Receipt) *denseLookup {
	lookup, recordIndex := &denseLookup{isCalled: make(chan struct{})}, 0
	for i, receipt := range receipts {
		// The original of a resend may be in another partition. Any other append that directly follows a record of this one has the next dense offset.
		if i == 0 || pending.receipts[i].Count == 0 || receipt.Offset != receipts[i-1].Offset+event.Offset(receipts[i-1].Count) {
			query := &service.DenseQuery{TopicPartition: service.TopicPartition{Topic: pending.topic, Index: event.Partition(pending.partition)}, Offset: receipt.Offset}
			lookup.queries, lookup.recordIndexes = append(lookup.queries, query), append(lookup.recordIndexes, recordIndex)
		}
		recordIndex += receipt.Count
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.lookups = append(q.lookups, lookup); q.callerCount < maxDenseLookupCalls {
		q.callerCount++
		go q.callLeader()
	}
	return lookup
}

// callLeader runs until the queue is empty. Each call has a timeout.
func (q *denseLookupQueue) callLeader() {
	for lookups := q.takeLookups(); lookups != nil; lookups = q.takeLookups() {
		var queries []*service.DenseQuery
		for _, lookup := range lookups {
			queries = append(queries, lookup.queries...)
		}
		_ = q.finder.AnswerRecentQueries(context.Background(), queries) // finishLookup answers the others.
		for _, lookup := range lookups {
			close(lookup.isCalled)
		}
	}
}

// takeLookups ends a caller with nil.
func (q *denseLookupQueue) takeLookups() (taken []*denseLookup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if taken, q.lookups = q.lookups, nil; taken == nil {
		q.callerCount--
	}
	return taken
}

// convertBaseOffsets replaces the log offsets in the results of batches with dense ones, where their topic has those.
func (s *server) convertBaseOffsets(ctx context.Context, batches []*pendingBatch, results []batchResult) {
	var indexes []int
	for i, pending := range batches {
		if pending.denseLookups != nil && results[i].err == nil {
			if indexes = append(indexes, i); pending.denseLookup == nil {
				pending.denseLookup = s.denseLookups.startLookup(pending, pending.listStoredReceipts())
			}
		}
	}
	if indexes == nil {
		return
	}
	// The end of the connection's input cancels ctx, and its responses are still sent.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), denseLookupTimeout)
	defer cancel()
	for _, i := range indexes {
		results[i].baseOffset = s.finishLookup(ctx, batches[i].denseLookup, results[i].baseOffset)
	}
}

// listStoredReceipts returns receipts, with the originals of the resends.
func (p *pendingBatch) listStoredReceipts() []event.Receipt {
	receipts, resends := slices.Clone(p.receipts), p.resends
	for i := range receipts {
		if receipts[i].Count == 0 {
			receipts[i], resends = resends[0].stored, resends[1:]
		}
	}
	return receipts
}

// finishLookup returns unknownBaseOffset instead of an error, after which a producer without idempotence would store its records again.
func (s *server) finishLookup(ctx context.Context, lookup *denseLookup, logBaseOffset int64) int64 {
	select {
	case <-lookup.isCalled:
	case <-ctx.Done():
		return unknownBaseOffset
	}
	first := lookup.queries[0]
	for i, query := range lookup.queries {
		if query.Status == service.DenseUnanswered {
			err := s.inspectBatch(ctx, query.Offset, func(batch event.Batch) error {
				_, err := service.AnswerDenseQueries(lookup.queries[i:], batch)
				return err
			})
			if err != nil {
				s.Logger.Debug("cannot find the dense offset of a stored Kafka batch", "topic", query.Topic, "offset", query.Offset, "error", err)
			}
		}
		isConsecutive := query.Status == service.DenseFound && query.DenseOffset == first.DenseOffset+event.DenseOffset(lookup.recordIndexes[i])
		if query.Status != first.Status || !isConsecutive && query.Status != service.DenseAbsent {
			return unknownBaseOffset
		}
	}
	if first.Status == service.DenseAbsent {
		return logBaseOffset
	}
	return int64(first.DenseOffset)
}
