package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/net/transport"
)

// connectToFirst is raceConnections for a client that has no measured round trips to go by.
func (s *serverSet) connectToFirst(ctx context.Context, candidates []server, open func(context.Context, string) (*session, error)) (*session, error) {
	return s.raceConnections(ctx, connectionRace{candidates: candidates, open: open, hedgeDelay: firstHedgeDelay, recordFailure: s.recordFailure})
}

type connectionRace struct {
	candidates []server
	open       func(ctx context.Context, address string) (*session, error)
	// hedgeDelay has the meaning of firstHedgeDelay.
	hedgeDelay time.Duration
	// maxWidth bounds the attempts that run at once because earlier ones timed out. From the second
	// timeout on, each starts two attempts: if zones are unknown, ten candidates in a row may be silent.
	maxWidth int
	// recordFailure gets each candidate that fails or exceeds its hedge delay.
	recordFailure func(address string)
}

// raceConnections tries the candidates in order, overlapping slow attempts, and returns the first
// session that opens.
func (s *serverSet) raceConnections(ctx context.Context, race connectionRace) (*session, error) {
	type result struct {
		server
		session *session
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	connect := func(candidate server) {
		opened, err := s.attemptConnection(ctx, candidate.address, race.open)
		select {
		case results <- result{candidate, opened, err}:
		case <-ctx.Done():
			if err == nil {
				opened.close()
			}
		}
	}
	var failure error
	candidates, hedgeDelay := race.candidates, race.hedgeDelay
	// permit is not nil while the next attempt is due and has yet to start.
	permit := s.busyBackoff.requestPermit()
	for startedCount, failedCount, timeoutCount := 0, 0, 0; failedCount < len(candidates); {
		var hedge <-chan time.Time
		if permit == nil && startedCount < len(candidates) {
			go connect(candidates[startedCount])
			startedCount++
			delay := max(hedgeDelay, s.busyBackoff.getHedgeDelay())
			if startedCount < len(candidates) {
				minDelay := candidates[startedCount].minHedgeDelay
				if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
					// The preceding candidate may be silent, so the next one needs time to answer. So may several more.
					minDelay, delay = min(minDelay, time.Until(deadline)/2), min(delay, max(time.Until(deadline)/deadlineShareCount, minHedgeDelayNearDeadline))
				}
				delay = max(delay, minDelay)
			}
			hedge = time.After(delay)
		}
		select {
		case received := <-results:
			if s.busyBackoff.recordResult(received.err); received.err == nil {
				return received.session, nil
			}
			if errors.Is(received.err, syscall.EMFILE) || errors.Is(received.err, syscall.ENFILE) {
				// The descriptor limit is no failure of this server, and would fail every other candidate too.
				candidates = candidates[:startedCount]
			} else if !errors.Is(received.err, errFollower) {
				race.recordFailure(received.address)
			}
			failedCount, permit = failedCount+1, s.busyBackoff.requestPermit()
			if errors.Is(received.err, os.ErrDeadlineExceeded) {
				deferZone(candidates[startedCount:], received.zone)
				if timeoutCount++; timeoutCount > 1 && startedCount < min(len(candidates), failedCount+race.maxWidth-1) {
					go connect(candidates[startedCount])
					startedCount++
				}
			}
			// The answer of a server explains more than a failed connection.
			if failure == nil || !errors.Is(received.err, ErrUnreachable) || errors.Is(failure, ErrUnreachable) && isTemporaryRefusal(received.err) {
				failure = received.err
			}
		case <-hedge:
			race.recordFailure(candidates[startedCount-1].address)
			deferZone(candidates[startedCount:], candidates[startedCount-1].zone)
			if startedCount < len(candidates) {
				permit = requestHedgePermit(ctx, hedgeDelay, s.measureSchedulingDelay)
			}
		case <-permit:
			hedgeDelay, permit = 2*hedgeDelay, nil
		case <-ctx.Done():
			return nil, newConnectTimeoutError(ctx)
		case <-s.ctx.Done():
			return nil, ErrClosed
		}
	}
	if len(candidates) > 1 {
		failure = fmt.Errorf("%w (tried %d addresses)", failure, len(candidates))
	}
	if errors.Is(failure, ErrUnreachable) && !isTemporaryRefusal(failure) && !s.hasEverConnected() {
		failure = fmt.Errorf("%w; %w", failure, errNeverConnected)
	}
	return nil, failure
}

// isTemporaryRefusal reports whether err is from a member that cannot check the token yet or has no time for the handshake, so that its address is right.
func isTemporaryRefusal(err error) bool {
	return errors.Is(err, ErrNoQuorum) || errors.Is(err, transport.ErrServerBusy)
}

// attemptConnection keeps the first lookup out of connectTimeout, which is shorter than the system
// resolver's wait for a dead name server.
func (s *serverSet) attemptConnection(ctx context.Context, address string, open func(context.Context, string) (*session, error)) (*session, error) {
	if err := s.resolver.WaitUntilResolved(ctx, address); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	ctx, cancel := context.WithTimeout(ctx, max(connectTimeout, s.silenceTimeout))
	defer cancel()
	return open(ctx, address)
}
