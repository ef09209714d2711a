package nativeapi

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

var encodedStaleRefusal = func() []byte {
	var encoder wire.Encoder
	(&problem.Error{Code: problem.Overloaded, Detail: "this member's CPU is saturated; retry later or through another member"}).Encode(&encoder)
	return encoder.Buffer
}()

// queueDelayMeter derives from a client's send times how long its requests were queued, in the
// buffers of either side. The unknown difference between the two clocks cancels out.
type queueDelayMeter struct{ minTransit clock.RecentMinimum }

func (m *queueDelayMeter) measureDelay(sendTime, now clock.Instant) time.Duration {
	transit := now.Sub(sendTime)
	return transit - m.minTransit.ObserveSample(now, transit, transitWindow)
}

// refuseIfStale refuses an append that has waited too long, without decoding its events. A member
// that falls behind would otherwise serve only requests whose clients have timed out.
//
// The last frame of a read is always served. Refusing it saves no system call, and so every
// connection makes progress whatever its clock says.
func (c *connection) refuseIfStale(frame transport.Frame) (isRefused bool) {
	isOnlyFrame := c.bufferedFrameCount == 0 && !c.hasBufferedRequest.Load()
	if c.bufferedFrameCount++; !c.hasBufferedRequest.Load() {
		c.bufferedFrameCount = 0
		c.flushRefusals()
	}
	header, hasSendTime := clientproto.PeekAppend(frame)
	if !hasSendTime {
		return false
	}
	now := clock.Now()
	delay := c.delayMeter.measureDelay(header.SendTime, now)
	if delay > maxQueueDelay {
		c.conn.CopyNextFrames() // This append may be served while the others of its read are refused.
	}
	if isOnlyFrame && delay > max(maxQueueDelay, header.Timeout/2) && !c.server.cpu.IsSaturated(now) {
		// No queue explains this delay, so the client's clock has stopped, as it does in a suspended
		// machine. Without the reset, the client's bursts would be refused for up to two transitWindows.
		c.delayMeter = queueDelayMeter{}
	}
	isFlooded := c.bufferedFrameCount >= floodFrameCount && delay > header.Timeout/2
	if delay <= maxQueueDelay || c.bufferedFrameCount == 0 || !isFlooded && !c.server.cpu.IsSaturated(now) {
		return false
	}
	if delay <= header.Timeout && c.server.lateAppends.admitAppend(now) {
		return false
	}
	c.recordChainGap(header.PeekChainPosition())
	c.submitAppends()
	c.server.backend.Resources.CPURefusalCount.Add(1)
	encoder := wire.Encoder{Buffer: c.idBuffer[:0]}
	if encoder.PutUvarint(uint64(header.ID)); c.conn.Queue(clientproto.KindProblem, encoder.Buffer, encodedStaleRefusal) != nil {
		c.conn.Close()
	}
	c.hasQueuedRefusal = true
	if c.conn.QueuedBytes() >= budget.UnreservedBytes {
		c.flushRefusals() // serveRequests would otherwise wait for a queue that nothing writes.
	}
	return true
}

// flushRefusals writes all refusals of one read together. A flush for each would cost more than the refusal.
func (c *connection) flushRefusals() {
	if c.hasQueuedRefusal {
		c.hasQueuedRefusal = false
		c.conn.Flush()
	}
}
