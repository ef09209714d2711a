package kafkaapi

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A closed connection loses the batches with acks=0 in its sockets, so they wait for the quorum to return.
// But only a closed connection moves their producer, so the wait ends early if another gateway may serve it.

// outagePollInterval separates the checks of a batch with acks=0 that waits.
const outagePollInterval = 100 * time.Millisecond

var errCutOff = problem.Errorf(problem.OutcomeUnknown, "this gateway reaches no leader, and another one may; reconnect and load metadata")

// isCutOff reports whether a batch with acks=0 that has waited since startTime must make its producer move.
func (s *server) isCutOff(startTime time.Time) bool {
	if s.topology.hasOwnLeader() {
		return false
	}
	// The gateways beyond a partition cannot confirm that they have a leader.
	view := s.topology.getTopology()
	if !s.isPartitioned() && len(view.unreachableGateways) < max(len(view.gateways), 1) {
		return false
	}
	// The first wait outlasts an election. A producer that reconnects before it has loaded metadata does not repeat it.
	last := s.cutOffTime.Load()
	if time.Since(startTime) < service.DefaultTimeout && (last == nil || time.Since(*last) >= service.DefaultTimeout) {
		return false
	}
	s.cutOffTime.Store(new(time.Now()))
	return true
}

// awaitOutcome returns the result of the batch's appends. They continue after errCutOff, so a short partition does not lose them.
func (s *server) awaitOutcome(pending *pendingBatch) error {
	if !pending.omitsAnswer || len(pending.outcome) > 0 {
		return <-pending.outcome
	}
	ticker := time.NewTicker(outagePollInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-pending.outcome:
			return err
		case <-ticker.C:
			if s.isCutOff(pending.startTime) {
				return errCutOff
			}
		}
	}
}

// awaitLease repeats check, which needs the lease on the list of tokens, while that has no quorum. All waits of received share overloadTimeout.
func (c *connection) awaitLease(ctx context.Context, received *request, check func() error) error {
	if received.leaseWaitStart.IsZero() {
		received.leaseWaitStart = time.Now()
	}
	c.memory.pin()
	defer c.memory.unpin()
	for {
		err := check()
		if !errors.Is(err, problem.NoQuorum) || time.Since(received.leaseWaitStart) >= overloadTimeout || c.isCutOff(received.leaseWaitStart) || !notify.Sleep(ctx, outagePollInterval) {
			return err
		}
	}
}
