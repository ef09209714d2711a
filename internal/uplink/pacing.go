package uplink

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// maxPacedBytes fills the largest packet, so waiting for more requests would save none.
	maxPacedBytes = 56 << 10
	// A write with more than maxSmallWriteRequestCount requests is not small. A few gateways with
	// most of the load therefore do not wait for the shares of idle ones.
	maxSmallWriteRequestCount = 7
)

// flushPacer spaces the writes to the route, so that requests share packets.
type flushPacer struct {
	// conn has queued requests that await a flush, or is nil.
	conn         *transport.Conn
	requestCount int
	// Invariant: nextSmallFlushAt >= nextFlushAt.
	nextFlushAt, nextSmallFlushAt clock.Instant
}

func (p *flushPacer) addRequest(conn *transport.Conn, work *deferredWork) {
	if p.conn != nil && p.conn != conn {
		work.addFlush(p.conn)
	}
	p.conn = conn
	p.requestCount++
}

func (p *flushPacer) flushIfDue(now clock.Instant, interval, smallWriteInterval time.Duration, work *deferredWork) {
	if p.conn != nil && (now >= p.getDeadline() || p.conn.QueuedBytes() >= maxPacedBytes) {
		work.addFlush(p.conn)
		*p = flushPacer{nextFlushAt: now.Add(interval), nextSmallFlushAt: now.Add(max(interval, smallWriteInterval))}
	}
}

func (p *flushPacer) getDeadline() clock.Instant {
	if p.conn == nil {
		return clock.Never
	}
	if p.requestCount <= maxSmallWriteRequestCount {
		return p.nextSmallFlushAt
	}
	return p.nextFlushAt
}
