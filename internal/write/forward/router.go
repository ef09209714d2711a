package forward

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// route is a path to the leader of term. The zero value means that there is none.
type route struct {
	term  event.Term
	voter string
	// isIndirect is true if voter is an intermediary and not the leader.
	isIndirect bool
}

func (r route) exists() bool { return r.voter != "" }

func (r route) isDirect() bool { return r.exists() && !r.isIndirect }

// voterConn is an open connection to a voter.
type voterConn struct {
	voter string
	// view is the voter's latest announcement on this connection.
	view          Announcement
	lastMessageAt clock.Instant
	roundTrip     time.Duration
	// stallAt is when the connection is closed unless the voter sends a message, or clock.Never.
	stallAt clock.Instant
	// pingedAt is when the oldest unanswered ping was sent. probeAt is when the connection's TCP
	// state is next examined, or clock.Never.
	pingedAt, probeAt clock.Instant
}

// router chooses a route from the voters' announcements.
type router struct {
	seed  uint64
	conns []*voterConn
	// term is the highest that was announced with a leader. A term without one does not count:
	// its only candidate may fail, and the previous leader then continues.
	term   event.Term
	leader string
	// indirectStart is the end of a running indirectDelay, or clock.Never.
	indirectStart clock.Instant
}

func (r *router) findConn(voter string) *voterConn {
	for _, conn := range r.conns {
		if conn.voter == voter {
			return conn
		}
	}
	return nil
}

func (r *router) removeConn(voter string, failedAt clock.Instant) {
	if conn := r.findConn(voter); conn != nil && voter == r.leader && conn.view.Term >= r.term {
		r.indirectStart = failedAt.Add(indirectDelay)
	}
	r.conns = slices.DeleteFunc(r.conns, func(conn *voterConn) bool { return conn.voter == voter })
}

func (r *router) setView(now clock.Instant, conn *voterConn, view Announcement) {
	conn.view = view
	if view.Leader != "" && view.Term > r.term {
		if r.indirectStart = now.Add(successorDelay); r.term == 0 {
			r.indirectStart = now.Add(indirectDelay) // The first dial of the leader may still run.
		}
		r.term, r.leader = view.Term, view.Leader
	}
}

// excludeIntermediary avoids a connected voter until its next announcement.
func (r *router) excludeIntermediary(voter string) { r.findConn(voter).view.HasQuorum = false }

func (r *router) reportsLeader(conn *voterConn) bool {
	return conn != nil && conn.view.HasQuorum && conn.view.Leader != "" && conn.view.Term == r.term
}

// selectRoute prefers the leader, then current, then any voter that reports the leader.
func (r *router) selectRoute(now clock.Instant, current route) route {
	if now >= r.indirectStart {
		r.indirectStart = clock.Never
	}
	if direct := r.findConn(r.leader); direct != nil && direct.view.Term >= r.term {
		// The leader's own statement overrides what others report of it.
		if r.reportsLeader(direct) {
			return route{term: r.term, voter: r.leader}
		}
		return route{}
	}
	if r.indirectStart != clock.Never {
		return route{}
	}
	if current.term == r.term && r.reportsLeader(r.findConn(current.voter)) {
		return current
	}
	// If the leader is partitioned from all members, copies in the other voters would only double its backlog.
	candidates := slices.DeleteFunc(slices.Clone(r.conns), func(conn *voterConn) bool { return !r.reportsLeader(conn) || conn.view.IsLeaderSilent })
	if len(candidates) == 0 {
		return route{}
	}
	return route{term: r.term, voter: candidates[r.seed%uint64(len(candidates))].voter, isIndirect: true}
}

func (r *router) getDeadline() clock.Instant {
	deadline := r.indirectStart
	for _, conn := range r.conns {
		deadline = min(deadline, conn.stallAt, conn.probeAt)
	}
	return deadline
}
