package sim

import "time"

const maxHostCount = 14

// network delivers messages with loss, reordering, duplication and one-way cuts. These test
// safety, and are harsher than TCP. The conditions of its links add what a slow network does to TCP.
type network struct {
	cluster *cluster
	// isCut, links and streams are indexed by sender and receiver.
	isCut   [maxHostCount][maxHostCount]bool
	links   [maxHostCount][maxHostCount]link
	streams [maxHostCount][maxHostCount][channelCount]stream
	networkConditions
}

type networkConditions struct {
	maxDelay                  time.Duration
	lossRatio, duplicateRatio float64
	// longDelayRatio is the share of messages that take up to maxLongDelay, and so outlive
	// elections and restarts.
	longDelayRatio float64
	// isOrdered keeps the order of each connection, except for those long delays.
	isOrdered bool
}

const maxLongDelay = 4 * time.Second

var healthyNetwork = networkConditions{maxDelay: time.Millisecond}

func (n *network) isConnected(a, b *host) bool {
	return !n.isCut[a.index][b.index] && !n.isCut[b.index][a.index] && !a.isPoweredOff && !b.isPoweredOff
}

// sendOnce delivers at most once, to whichever process then runs on the receiver.
func (n *network) sendOnce(path route, payloadBytes int, deliver func()) {
	n.transmit(path, payloadBytes, func() { path.to.executeAction(deliver) })
}

// sendToKernel delivers at most once, also while the receiver's process is paused or absent.
func (n *network) sendToKernel(path route, deliver func()) {
	n.transmit(path, 0, func() {
		if !path.to.isPoweredOff {
			deliver()
		}
	})
}

func (n *network) transmit(path route, payloadBytes int, deliver func()) {
	c := n.cluster
	if n.isCut[path.from.index][path.to.index] || c.drawChance(n.lossRatio) {
		return
	}
	if c.drawChance(n.longDelayRatio) {
		c.schedule(c.drawDuration(0, maxLongDelay), deliver)
	} else {
		n.sendOverLinks(path, payloadBytes, c.drawDuration(n.maxDelay/10, n.maxDelay), deliver)
	}
}

// send is sendOnce that may also duplicate.
func (n *network) send(path route, payloadBytes int, deliver func()) {
	n.sendOnce(path, payloadBytes, deliver)
	if n.cluster.drawChance(n.duplicateRatio) {
		n.sendOnce(path, payloadBytes, deliver)
	}
}

// sendRequest runs serve on the receiver, and the action that it returns in the calling process.
func (n *network) sendRequest(from, to *host, serve func() (replyBytes int, receive func())) {
	path, processID := route{from, to, channelFetch}, from.processID
	n.sendOnce(path, 0, func() {
		if replyBytes, receive := serve(); from.processID == processID {
			n.send(path.reverse(), replyBytes, func() {
				if from.processID == processID {
					receive()
				}
			})
		}
	})
}

func (n *network) cutBothWays(a, b *host) {
	n.isCut[a.index][b.index], n.isCut[b.index][a.index] = true, true
}

// isolateHosts cuts the hosts of side from all others.
func (n *network) isolateHosts(side ...*host) {
	var isInside [maxHostCount]bool
	for _, inside := range side {
		isInside[inside.index] = true
	}
	for _, inside := range side {
		for _, other := range n.cluster.hosts {
			if !isInside[other.index] {
				n.cutBothWays(inside, other)
			}
		}
	}
}

func (n *network) healCuts() { n.isCut = [maxHostCount][maxHostCount]bool{} }
