package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/service"
)

const (
	maxIdleReadSessions = 16
	// Without a quorum every server refuses at once, and each move costs a handshake. Successive
	// append sessions are therefore kept for a time that doubles between these bounds.
	minMoveDelay = 100 * time.Millisecond
	maxMoveDelay = 4 * time.Second
)

// sessionPool holds a client's connections. All appends share one. Each read or tail has one to
// itself, so that a large page or a slow consumer delays nothing else.
type sessionPool struct {
	servers          *serverSet
	view             *view
	appendSession    atomic.Pointer[session]
	connecting       singleflight.Group
	idleReadSessions chan *session
	// Only the function that connecting runs uses these fields.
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
		opened, err := p.servers.connectVerified(p.servers.ctx, service.RoleGateway, func(ctx context.Context, opened *session) error {
			ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
			defer cancel()
			err := p.view.verifyLeader(ctx, opened)
			if err != nil && ctx.Err() != nil {
				return newConnectTimeoutError(ctx)
			}
			return err
		})
		if err == nil {
			opened.moveDelay = p.takeMoveDelay(opened.openTime)
		}
		p.appendSession.Store(opened)
		return opened, err
	})
	select {
	case result := <-results:
		return result.Val.(*session), result.Err
	case <-ctx.Done():
		return nil, newConnectTimeoutError(ctx)
	}
}

func (p *sessionPool) takeMoveDelay(openTime time.Time) time.Duration {
	p.moveDelay = min(max(2*p.moveDelay, minMoveDelay), maxMoveDelay)
	if openTime.Sub(p.lastAppendOpenTime) > failurePenalty {
		p.moveDelay = 0
	}
	p.lastAppendOpenTime = openTime
	return p.moveDelay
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
			return p.servers.connectVerified(ctx, service.RoleFollower, func(ctx context.Context, opened *session) error {
				if err := p.view.verifyHistory(ctx, opened); err != nil {
					return err
				}
				return p.view.verifyLeader(ctx, opened)
			})
		}
	}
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
	if errors.Is(err, ErrNoQuorum) && time.Since(used.openTime) < used.moveDelay {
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
