package loadgen

import (
	"container/heap"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

type operationKind uint8

const (
	kindOriginal operationKind = iota
	// kindDuplicate resends an append, whether or not it has been acknowledged.
	kindDuplicate
	// kindAltered sends different content under an acknowledged request ID.
	kindAltered
)

// operation is an append that is retried until it has a final outcome.
type operation struct {
	intendedTime clock.Instant
	// attemptStart is when the current attempt started, or when the next one is due.
	attemptStart  clock.Instant
	number        checker.AppendNumber
	producerIndex int32
	attemptCount  int32
	// Until the first attempt, firstServerIndex is the producer's home server.
	firstServerIndex, lastServerIndex uint16
	kind                              operationKind
}

// operationHeap orders operations by attemptStart.
type operationHeap []operation

func (h operationHeap) Len() int           { return len(h) }
func (h operationHeap) Less(i, j int) bool { return h[i].attemptStart < h[j].attemptStart }
func (h operationHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *operationHeap) Push(value any)    { *h = append(*h, value.(operation)) }
func (h *operationHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func drawBackoff(failureCount int) time.Duration {
	return backoff.AddJitter(retryBackoff.GetNthDelay(failureCount), rand.Float64())
}

func classifyOutcome(err error) checker.Outcome {
	if err == nil {
		return checker.Acknowledged
	}
	switch code, isAnswer := errors.AsType[problem.Code](err); {
	case !isAnswer:
		return checker.Unanswered
	case code == problem.OutcomeUnknown:
		return checker.Unknown
	case code == problem.RequestIDConflict:
		return checker.Conflict
	default:
		return checker.Refused
	}
}

// scheduleRepeat opens an operation for the request ID of original, on a random producer.
func (s *shard) scheduleRepeat(original operation, kind operationKind, due clock.Instant) {
	s.openCount++
	heap.Push(&s.delayed, operation{
		intendedTime: due, attemptStart: due, number: original.number, kind: kind,
		producerIndex: s.random.Int32N(int32(len(s.producers))),
	})
}

// recordAttempt also completes the operation, unless the attempt has failed.
func (s *shard) recordAttempt(current operation, attempt checker.Attempt) (hasFailed bool) {
	s.attempts.Add(attempt)
	switch {
	case attempt.Outcome == checker.Acknowledged:
		if s.isMixedOriginal(current) && s.random.Float64() < conflictShare {
			s.scheduleRepeat(current, kindAltered, attempt.End)
		}
		s.completeOperation(current, attempt.End.Sub(current.intendedTime))
	case attempt.Outcome == checker.Conflict && current.kind == kindAltered:
		s.openCount--
	default:
		return true
	}
	return false
}

func (s *shard) isMixedOriginal(current operation) bool {
	return s.generator.config.IsMixed && current.kind == kindOriginal
}

// finishAttempt records an outcome, and then completes the operation or schedules its retry.
func (s *shard) finishAttempt(current operation, reply appendReply, now clock.Instant) {
	outcome := classifyOutcome(reply.err)
	hasFailed := s.recordAttempt(current, checker.Attempt{
		Start: current.attemptStart, End: now, Append: current.number, Outcome: outcome, IsAltered: current.kind == kindAltered,
		Offset: reply.receipt.Offset, EventCount: uint16(reply.receipt.Count), IsDuplicate: reply.receipt.Duplicate,
	})
	if code, isAnswer := errors.AsType[problem.Code](reply.err); isAnswer && outcome == checker.Refused && !slices.Contains(s.refusalCodes, code) {
		s.refusalCodes = append(s.refusalCodes, code)
	}
	switch {
	case !hasFailed:
	case outcome == checker.Refused && s.isMixedOriginal(current) && current.attemptCount == 1 && s.random.Float64() < abandonShare:
		s.openCount--
		s.abandonedCount++
	case s.generator.config.SkipsRetries:
		s.generator.recordError(reply.err)
		s.completeOperation(current, infiniteLatency)
	default:
		s.generator.recordError(reply.err)
		statedDelay := backoff.AddJitter(problem.GetRetryDelay(reply.err), rand.Float64())
		current.attemptStart = now.Add(max(drawBackoff(int(current.attemptCount)-1), statedDelay))
		heap.Push(&s.delayed, current)
	}
}

// completeOperation takes infiniteLatency for an operation that timed out.
func (s *shard) completeOperation(current operation, latency time.Duration) {
	s.openCount--
	if latency == infiniteLatency {
		s.failedCount++
	}
	if current.kind != kindOriginal {
		return
	}
	s.samples.Add(sample{intendedTime: current.intendedTime, latency: latency, serverIndex: current.firstServerIndex})
	if latency != infiniteLatency {
		s.latestAcknowledgedArrival = max(s.latestAcknowledgedArrival, current.intendedTime)
	}
}
