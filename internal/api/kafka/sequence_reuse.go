package kafkaapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// kafkajs builds each attempt anew. After an error it takes its sequences back, so the next batch may have them with
// other boundaries, and it selects the partition of a record without a key again. The checks of this file apply to
// all clients with quirkRebuildsRetries.

// lookupBudget divides maxOverlapRounds among the batches of a Produce.
type lookupBudget struct{ batchCount, usedRoundCount int }

// takeLookups returns how many of requestedCount lookups a batch may make. That is 0 once earlier batches have used all rounds.
func (b *lookupBudget) takeLookups(requestedCount int) int {
	roundCount := min(max(maxOverlapRounds/b.batchCount, 1), maxOverlapRounds-b.usedRoundCount)
	b.usedRoundCount += roundCount
	return min(requestedCount, roundCount*maxConcurrentCalls)
}

// checkOverlap refuses a run's first batch if a stored batch starts at its sequence and ends at another.
// A request ID has only the last sequence, so this looks up each one that such a batch can have, within the request's budget.
// The leader refuses any overlap with a batch that it has seen since its start, so this covers the older ones.
func (c *connection) checkOverlap(ctx context.Context, received *request, pending *pendingBatch) error {
	run, checked := pending.run, pending.plan.Sequences
	if !c.client.quirks.has(quirkRebuildsRetries) || pending.plan.MaxOverlapCount == 0 {
		return nil
	}
	lookupCount := received.overlapBudget.takeLookups(pending.plan.MaxOverlapCount)
	if lookupCount == 0 {
		return nil
	}
	// A lookup sees only committed batches, and the producer may have given up one that is about to commit.
	if !received.hasAwaitedCommit {
		if err := c.waitForOrderedBatches(ctx); err != nil {
			return err
		}
		received.hasAwaitedCommit = true
	}
	lookups, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	callConcurrently(c.listOverlapQueries(run.Identity, checked, lookupCount), func(requestID string) {
		if lookups.Err() != nil {
			return
		}
		if _, err := c.findRequest(lookups, requestID); err == nil {
			fail(errSequenceReused)
		} else if !errors.Is(err, problem.NotFound) {
			fail(err)
		}
	})
	err := context.Cause(lookups)
	if errors.Is(err, errSequenceReused) {
		// The other batch may be this one, or its successor, before which it was then stored.
		if _, err = c.findRequest(ctx, run.FormatRequestID(checked.End)); errors.Is(err, problem.NotFound) {
			return errSequenceReused
		}
	}
	// The append may now miss its deadline, so its retry must not repeat the lookups.
	if err == nil && time.Since(received.arrivalTime) > service.DefaultTimeout/2 {
		run.update(func(run *kafkaproducer.Run) { run.RecordOverlapCheck(checked) })
	}
	return err
}

// listOverlapQueries covers the batches that end within lookupCount sequences after checked.First. Below feature level 5 each needs its own query.
func (s *server) listOverlapQueries(identity kafkaproducer.Identity, checked kafkaproducer.SequenceRange, lookupCount int) (requestIDs []string) {
	hasRanges := s.Store.GetFeatureLevel() >= wire.FeatureLevel5
	for i := range lookupCount {
		switch end := checked.First + kafkastate.Sequence(i+1); {
		case !hasRanges && end != checked.End:
			requestIDs = append(requestIDs, identity.FormatRequestID(end))
		case hasRanges && i%event.MaxKafkaRangeCount == 0:
			requestIDs = append(requestIDs, event.FormatKafkaRange(identity.FormatRequestID(end), min(lookupCount-i, event.MaxKafkaRangeCount)))
		}
	}
	return requestIDs
}

// repartitionDetector recognizes a client that sends the retry of a refused record to another partition. Such a client would
// get kafkaproducer.ErrOrderUnconfirmed for every attempt, and it does not order its retries, so that error gains nothing.
type repartitionDetector struct {
	// refusedPartitions has the partition of one request ID of each refused batch.
	refusedPartitions map[string]runKey
	isDetected        bool
}

// filterRefusal takes the result of checkOrder for pending, and returns nil once the client has repartitioned a retry.
func (d *repartitionDetector) filterRefusal(pending *pendingBatch, refusal error) error {
	current := runKey{pending.topic, pending.partition}
	for i := 0; i < len(pending.appends) && len(d.refusedPartitions) > 0; i++ {
		if refused, exists := d.refusedPartitions[pending.appends[i].RequestID]; exists {
			delete(d.refusedPartitions, pending.appends[i].RequestID)
			d.isDetected = d.isDetected || refused.topic == current.topic && refused.index != current.index
		}
	}
	if refusal == nil || d.isDetected {
		return nil
	}
	if d.refusedPartitions == nil || len(d.refusedPartitions) >= maxPartitionsPerConnection {
		d.refusedPartitions = map[string]runKey{}
	}
	index := slices.IndexFunc(pending.appends, func(named event.Append) bool { return !strings.HasPrefix(named.RequestID, event.KafkaIDPrefix) })
	if index >= 0 {
		d.refusedPartitions[pending.appends[index].RequestID] = current
	}
	return refusal
}

var errDelayedByPause = fmt.Errorf("this gateway was paused, and the producer may have given the batch up meanwhile; send it again: %w", kerr.NotLeaderForPartition)

// checkPausedProduce refuses what may have waited in the socket until its client gave it up. A client with quirkRebuildsRetries gives
// the sequences of a failed record to the next one and keeps its epoch, so no entry can fence that record.
//
// A refusal makes kafkajs reorder and repartition its records, so err needs a pause of the request's own timeout. kafkajs may give up
// earlier, and the leader then finds the reused sequences. It cannot for a split batch, which isSplitDelayed refuses after a shorter pause.
func (c *connection) checkPausedProduce(received *request, body *produceRequest) (isSplitDelayed bool, err error) {
	if body.acks == 0 || !received.quirks.has(quirkRebuildsRetries) {
		return false, nil
	}
	pauseEnd, pauseDuration := c.pauses.getLastPause(time.Now())
	if received.arrivalTime.Sub(pauseEnd) >= pauseRefusalDuration {
		return false, nil
	}
	if pauseDuration >= max(body.timeout, service.DefaultTimeout) {
		return true, errDelayedByPause
	}
	return pauseDuration >= min(body.timeout, minClientTimeout), nil
}
