package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/detect/failover"
)

// channel selects one of the connections between two hosts.
type channel int

const (
	channelControl channel = iota
	channelData
	channelUplink
	channelFetch
	// channelDatagram has no retransmission and no order.
	channelDatagram
	// channelLeaderProbe is the first of failover.ConnectionCount channels.
	channelLeaderProbe
	channelCount = channelLeaderProbe + failover.ConnectionCount
)

const (
	// headerBytes is added to each message's payload.
	headerBytes = 150
	// maxSharedQueueDelay bounds the wait behind other connections at a full link. The rest of a bulk
	// connection's backlog waits in its sender, and delays only that connection.
	maxSharedQueueDelay = 50 * time.Millisecond
)

// linkConditions apply to one direction of a host's interface, or of the path between two hosts.
// The zero value adds nothing.
type linkConditions struct {
	// Each message takes delay, plus a uniform extra of up to jitter.
	delay, jitter time.Duration
	// packetLossRatio drops datagrams. On a connection it causes retransmissions, behind which later messages wait.
	packetLossRatio float64
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond int64
}

type link struct {
	linkConditions
	// idleAt is when the link has sent all that it was given.
	idleAt clock.Instant
}

// route is the way of one message.
type route struct {
	from, to *host
	channel  channel
}

func (r route) reverse() route { return route{r.to, r.from, r.channel} }

func (n *network) listLinks(from, to *host) [3]*link {
	return [3]*link{&from.egress, &n.links[from.index][to.index], &to.ingress}
}

// sendOverLinks adds the links' conditions to baseDelay. A connection over a link with any condition keeps its order.
func (n *network) sendOverLinks(path route, payloadBytes int, baseDelay time.Duration, deliver func()) {
	c := n.cluster
	transitTime, isOrdered, deliveryRatio := baseDelay, n.isOrdered, 1.0
	for _, crossed := range n.listLinks(path.from, path.to) {
		if crossed.linkConditions != (linkConditions{}) && path.from != path.to {
			transitTime += crossed.addToQueue(c.now, path.channel, headerBytes+payloadBytes) + crossed.delay + c.drawDuration(0, crossed.jitter)
			isOrdered, deliveryRatio = true, deliveryRatio*(1-crossed.packetLossRatio)
		}
	}
	if isOrdered && path.channel != channelDatagram {
		n.sendOnStream(path, payloadBytes, transitTime, deliveryRatio, deliver)
	} else if deliveryRatio == 1 || c.drawChance(deliveryRatio) {
		c.schedule(transitTime, deliver)
	}
}

func (n *network) getMeanDelay(path route) time.Duration {
	delay := n.maxDelay / 2
	for _, crossed := range n.listLinks(path.from, path.to) {
		delay += crossed.delay + crossed.jitter/2
	}
	return delay
}

// addToQueue returns the time until the link has sent byteCount more bytes.
func (l *link) addToQueue(now clock.Instant, used channel, byteCount int) time.Duration {
	if l.bytesPerSecond == 0 {
		return 0
	}
	l.idleAt = max(l.idleAt, now).Add(time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond))
	if used == channelData || used == channelFetch {
		return l.idleAt.Sub(now)
	}
	return min(l.idleAt.Sub(now), maxSharedQueueDelay)
}
