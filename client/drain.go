package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// drainNotice is a server's statement that it is about to stop. The session's mutex guards it.
type drainNotice struct {
	isReceived bool
	timeout    time.Duration
	// handler runs once on its own goroutine, when both it and the notice are there.
	handler func(drainTimeout time.Duration)
}

func (n *drainNotice) startHandler() {
	if n.isReceived && n.handler != nil {
		go n.handler(n.timeout)
		n.handler = nil
	}
}

func (s *session) recordDrainNotice(drainTimeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drain.isReceived, s.drain.timeout = true, drainTimeout
	s.drain.startHandler()
}

func (s *session) setDrainHandler(handler func(drainTimeout time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drain.handler = handler
	s.drain.startHandler()
}

func (s *session) isDraining() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drain.isReceived
}

// leaveDrainingServer replaces draining at a random time early in drainTimeout. It serves until another session is verified,
// so no call waits for a handshake.
func (p *sessionPool) leaveDrainingServer(draining *session, preferredRole Role, drainTimeout time.Duration) {
	if p.servers.recordDrain(draining.address, drainTimeout); drainTimeout < moveSpreadDivisor {
		return
	}
	delay, limit := rand.N(drainTimeout/moveSpreadDivisor), time.Duration(0)
	for notify.Sleep(p.servers.ctx, delay) && draining.isUsable() {
		// The draining address comes last. It may be that of a load balancer.
		candidates := slices.DeleteFunc(p.servers.listCandidates(preferredRole), func(known server) bool { return !canSubstitute(known.role, preferredRole) })
		deferRepeatedHosts(candidates)
		candidates = candidates[:min(len(candidates), maxDrainCandidates)]
		other, err := p.servers.raceConnections(p.servers.ctx, connectionRace{
			candidates: candidates,
			hedgeDelay: min(max(drainTimeout/drainHedgeDivisor, firstHedgeDelay), maxDrainHedgeDelay),
			open: func(ctx context.Context, address string) (*session, error) {
				return p.openReplacement(ctx, address, preferredRole)
			},
			recordFailure: p.servers.recordFailure,
		})
		switch {
		case err != nil:
			limit = drainRetryDelays.GetDelay(limit)
			delay = backoff.AddJitter(limit, rand.Float64())
		case preferredRole == service.RoleGateway:
			p.moveAppends(draining, other)
			return
		default:
			p.watchSession(other, preferredRole)
			p.replaceSession(draining, other, preferredRole)
			return
		}
	}
}

// openReplacement returns a verified session of a server that follows a leader and is not about to stop.
func (p *sessionPool) openReplacement(ctx context.Context, address string, preferredRole Role) (*session, error) {
	opened, err := p.servers.openDataSession(ctx, address, preferredRole, 0)
	if err != nil {
		return nil, err
	}
	if opened.isLeaderless || opened.isDraining() {
		err = fmt.Errorf("%w: %s follows no leader, or is about to stop", ErrUnreachable, address)
	} else if err = p.verifySession(ctx, opened, preferredRole); err == nil {
		return opened, nil
	}
	opened.close()
	return nil, err
}

// moveAppends sends new appends through next. Those in progress finish on previous.
func (p *sessionPool) moveAppends(previous, next *session) {
	p.watchSession(next, service.RoleGateway)
	if p.adoptAppendSession(next, previous); previous.retire() {
		p.servers.counters.moves.Add(1)
	}
}

func (s *serverSet) recordDrain(address string, drainTimeout time.Duration) {
	s.recordFailure(address)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.findLocked(address); known != nil {
		known.returnTime = time.Now().Add(drainTimeout).Add(time.Duration(rand.Float64() * float64(min(drainTimeout, maxReturnSpread))))
	}
}
