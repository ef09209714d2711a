package uplink

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// flushPacer spaces the writes to the route, so that requests share packets.
type flushPacer struct {
	// conn has queued requests that await a flush, or is nil.
	conn        *transport.Conn
	nextFlushAt clock.Instant
}

func (p *flushPacer) addRequest(conn *transport.Conn, work *deferredWork) {
	if p.conn != nil && p.conn != conn {
		work.addFlush(p.conn)
	}
	p.conn = conn
}

func (p *flushPacer) flushIfDue(now clock.Instant, interval time.Duration, work *deferredWork) {
	if p.conn != nil && (now >= p.nextFlushAt || p.conn.QueuedBytes() >= maxPacedBytes) {
		work.addFlush(p.conn)
		p.conn, p.nextFlushAt = nil, now.Add(interval)
	}
}

func (p *flushPacer) getDeadline() clock.Instant {
	if p.conn == nil {
		return clock.Never
	}
	return p.nextFlushAt
}
