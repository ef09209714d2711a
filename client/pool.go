package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/backoff"
	"github.com/quorlog/quorlog/internal/service"
)

const maxIdleReadSessions = 16

// Without a quorum every server refuses at once, and each move costs a handshake. Successive
// append sessions are therefore kept for moveDelays.
var moveDelays = backoff.Policy{Min: 100 * time.Millisecond, Max: 4 * time.Second}

// sessionPool holds a client's connections. All appends share one. Each read or tail has one to
// itself, so that a large page or a slow consumer delays nothing else.
type sessionPool struct {
	servers          *serverSet
	view             *view
	appendSession    atomic.Pointer[session]
	connecting       singleflight.Group
	idleReadSessions chan *session

	// mutex guards the remaining fields, and the stores to appendSession.
	mutex              sync.Mutex
	lastAppendOpenTime time.Time
	moveDelay          time.Duration
}

func newSessionPool(servers *serverSet, view *view) *sessionPool {
	return &sessionPool{servers: servers, view: view, idleReadSessions: make(chan *session, maxIdleReadSessions)}
}

func (p *sessionPool) loadAppendSession() *session {
	if current := p.appendSession.Load(); current != nil && current.isUsable() {
		return current
	}
	return nil
}

func (p *sessionPool) getAppendSession(ctx context.Context) (*session, error) {
	if current := p.loadAppendSession(); current != nil {
		return current, nil
	}
	// The attempt outlives ctx, because other callers share it.
	results := p.connecting.DoChan("", func() (any, error) {
		if current := p.loadAppendSession(); current != nil {
			return current, nil
		}
		opened, err := p.connectWatched(p.servers.ctx, service.RoleGateway)
		if err != nil {
			return opened, err
		}
		return p.adoptAppendSession(opened, nil), nil
	})
	select {
	case result := <-results:
		return result.Val.(*session), result.Err
	case <-ctx.Done():
		return nil, newConnectTimeoutError(ctx)
	}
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
	p.appendSession.Store(opened)
	return opened
}

// acquireReadSession returns a session for the caller alone, until releaseReadSession.
func (p *sessionPool) acquireReadSession(ctx context.Context) (*session, error) {
	for {
		select {
		case idle := <-p.idleReadSessions:
			// Without the second test, each idle connection to a hung server would cost a silence timeout.
			if idle.isUsable() && !p.servers.hasFailedSince(idle.address, idle.openTime) {
				return idle, nil
			}
			idle.close()
		default:
			return p.connectWatched(ctx, service.RoleFollower)
		}
	}
}

// connectWatched watches the session from before its verification, during which the server may also stall.
func (p *sessionPool) connectWatched(ctx context.Context, preferredRole Role) (*session, error) {
	return p.servers.connectVerified(ctx, preferredRole, func(ctx context.Context, opened *session) error {
		p.watchSession(opened, preferredRole)
		return p.verifySession(ctx, opened, preferredRole)
	})
}

func (p *sessionPool) verifySession(ctx context.Context, opened *session, preferredRole Role) error {
	if preferredRole != service.RoleGateway {
		if err := p.view.verifyHistory(ctx, opened); err != nil {
			return err
		}
		return p.view.verifyLeader(ctx, opened)
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	err := p.view.verifyLeader(ctx, opened)
	if err != nil && ctx.Err() != nil {
		return newConnectTimeoutError(ctx)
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
	isAppendOverload := errors.Is(err, ErrOverloaded) && used == p.appendSession.Load()
	if isServerFailure(err) || isAppendOverload && p.servers.recordOverload(used.address, time.Now()) {
		p.servers.recordFailure(used.address)
		if used.retire() {
			p.servers.counters.moves.Add(1)
		}
	}
}
