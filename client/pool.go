package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// sessionPool holds a client's connections. All appends share one. Each read or tail has one to
// itself, so that a large page or a slow consumer delays nothing else.
type sessionPool struct {
	servers          *serverSet
	view             *view
	appendSession    atomic.Pointer[session]
	idleReadSessions chan *session

	// mutex guards the remaining fields, and the stores to appendSession.
	mutex              sync.Mutex
	lastAppendOpenTime time.Time
	moveDelay          time.Duration
	// remainingVoterSkips is how many voters without a leader may still be left without moveDelay. A gateway's session renews it.
	remainingVoterSkips int
}

func newSessionPool(servers *serverSet, view *view) *sessionPool {
	return &sessionPool{servers: servers, view: view, idleReadSessions: make(chan *session, maxIdleReadSessions)}
}

func (p *sessionPool) loadAppendSession() *session {
	if current := p.appendSession.Load(); current != nil && current.isLeaderVerified.Load() && current.isUsable() {
		return current
	}
	return nil
}

// openAppendSession returns a verified session. If the server refuses the verification as it would
// an append, its session stays in the pool unverified, so that a retry costs no handshake. Only the sender calls it.
func (p *sessionPool) openAppendSession() (*session, error) {
	var refusal error
	verify := func(ctx context.Context, opened *session) error {
		err := p.verifySession(ctx, opened, service.RoleGateway)
		if errors.Is(err, ErrNoQuorum) || errors.Is(err, ErrOverloaded) {
			refusal = err
			return nil
		}
		return err
	}
	current := p.appendSession.Load()
	if current != nil && current.isUsable() && verify(p.servers.ctx, current) != nil {
		p.servers.recordFailure(current.address)
		current.close()
	}
	if current == nil || refusal == nil && !current.isUsable() {
		if replacement := p.loadAppendSession(); replacement != nil {
			return replacement, nil
		}
		opened, err := p.connectWatched(p.servers.ctx, service.RoleGateway, verify)
		if err != nil {
			return nil, err
		}
		current = p.adoptAppendSession(opened, nil)
	}
	if !current.isLeaderVerified.Load() {
		p.reportError(current, refusal)
		return nil, refusal
	}
	return current, nil
}

// adoptAppendSession returns the session for appends, which is opened unless a usable one differs from replaced.
func (p *sessionPool) adoptAppendSession(opened, replaced *session) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.loadAppendSession(); current != nil && current != replaced {
		opened.close()
		return current
	}
	p.moveDelay = moveDelays.GetDelay(p.moveDelay)
	if opened.openTime.Sub(p.lastAppendOpenTime) > failurePenalty {
		p.moveDelay = 0
	}
	opened.moveDelay, p.lastAppendOpenTime = p.moveDelay, opened.openTime
	// A long search passes the voters. Clients that waited there would stay on them when the quorum returns.
	if opened.role != service.RoleVoter {
		p.remainingVoterSkips = maxVoterSkips
	} else if opened.isLeaderless && p.moveDelay == moveDelays.Max && p.remainingVoterSkips > 0 {
		opened.moveDelay = 0
		p.remainingVoterSkips--
	}
	if previous := p.appendSession.Swap(opened); previous != nil && previous != replaced {
		previous.retire() // An unverified session may still be usable.
	}
	p.startReturn(opened)
	return opened
}

// acquireReadSession returns a session that passes verify, for the caller alone, until releaseReadSession.
func (p *sessionPool) acquireReadSession(ctx context.Context, verify verifier) (*session, error) {
	for {
		select {
		case idle := <-p.idleReadSessions:
			// Without the second test, each idle connection to a hung server would cost a silence timeout.
			if !idle.isUsable() || p.servers.hasFailedSince(idle.address, idle.openTime) {
				idle.close()
				continue
			}
			err := verify(ctx, idle)
			if err == nil {
				return idle, nil
			}
			if p.releaseReadSession(idle, err); !errors.Is(err, ErrHistoryMismatch) {
				return nil, err
			}
			p.servers.recordFailure(idle.address)
		default:
			return p.connectWatched(ctx, service.RoleFollower, func(ctx context.Context, opened *session) error {
				if err := p.view.verifyReadSession(ctx, opened); err != nil {
					return err
				}
				return verify(ctx, opened)
			})
		}
	}
}

// connectWatched watches the session from before its verification, during which the server may also stall.
func (p *sessionPool) connectWatched(ctx context.Context, preferredRole Role, verify verifier) (*session, error) {
	return p.servers.connectVerified(ctx, preferredRole, func(ctx context.Context, opened *session) error {
		p.watchSession(opened, preferredRole)
		return verify(ctx, opened)
	})
}

func (p *sessionPool) verifySession(ctx context.Context, opened *session, preferredRole Role) error {
	if preferredRole != service.RoleGateway {
		return p.view.verifyReadSession(ctx, opened)
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	err := p.view.verifyLeader(ctx, opened)
	switch {
	case err != nil && ctx.Err() != nil:
		return newConnectTimeoutError(ctx)
	case errors.Is(err, ErrLagging) && opened.leader == (service.Endpoint{}):
		return fmt.Errorf("%w: %s follows no leader: %w", ErrNoQuorum, opened.address, err)
	}
	return err
}

// releaseReadSession takes back a session whose last call returned err.
func (p *sessionPool) releaseReadSession(used *session, err error) {
	p.reportError(used, err)
	// A call that ended without the server's answer may still occupy the connection.
	if (err == nil || isRefusal(err)) && used.isUsable() {
		select {
		case p.idleReadSessions <- used:
			return
		default:
		}
	}
	used.close()
}

// reportError directs later calls to another server if err is a failure of the one behind used.
func (p *sessionPool) reportError(used *session, err error) {
	if err == nil || errors.Is(err, ErrNoQuorum) && time.Since(used.openTime) < used.moveDelay {
		return
	}
	shouldMove := isServerFailure(err)
	switch isCurrent := used == p.appendSession.Load(); {
	case errors.Is(err, ErrOverloaded):
		shouldMove = isCurrent && p.servers.recordOverload(used.address, time.Now(), problem.GetRetryDelay(err))
	case errors.Is(err, ErrOutcomeUnknown) && used.role == service.RoleGateway:
		// In an overload every gateway gives this answer. One that has lost the leader answers the retry with ErrNoQuorum.
		shouldMove = isCurrent && p.servers.leaveOverloadedServer(used.address, time.Now())
	}
	if shouldMove {
		p.leaveServer(used, err)
	}
}

func (p *sessionPool) leaveServer(used *session, err error) {
	p.servers.recordError(used.address, err)
	if used.retire() {
		p.servers.counters.moves.Add(1)
	}
}
