package sim

import "time"

const maxHostCount = 14

// network delivers messages with loss, reordering, duplication and one-way cuts.
type network struct {
	cluster *cluster
	// isCut is indexed by sender and receiver.
	isCut [maxHostCount][maxHostCount]bool
	networkConditions
}

type networkConditions struct {
	maxDelay                  time.Duration
	lossRatio, duplicateRatio float64
	// longDelayRatio is the share of messages that take up to maxLongDelay, and so outlive
	// elections and restarts.
	longDelayRatio float64
}

const maxLongDelay = 4 * time.Second

var healthyNetwork = networkConditions{maxDelay: time.Millisecond}

func (n *network) isConnected(a, b *host) bool {
	return !n.isCut[a.index][b.index] && !n.isCut[b.index][a.index]
}

// sendOnce delivers at most once, to whichever process then runs on the receiver.
func (n *network) sendOnce(from, to *host, deliver func()) {
	n.transmit(from, to, func() { to.executeAction(deliver) })
}

// sendToKernel delivers at most once, also while the receiver's process is paused or absent.
func (n *network) sendToKernel(from, to *host, deliver func()) {
	n.transmit(from, to, func() {
		if !to.isPoweredOff {
			deliver()
		}
	})
}

func (n *network) transmit(from, to *host, deliver func()) {
	c := n.cluster
	if n.isCut[from.index][to.index] || c.drawChance(n.lossRatio) {
		return
	}
	delay := c.drawDuration(n.maxDelay/10, n.maxDelay)
	if c.drawChance(n.longDelayRatio) {
		delay = c.drawDuration(0, maxLongDelay)
	}
	c.schedule(delay, deliver)
}

// send is sendOnce that may also duplicate.
func (n *network) send(from, to *host, deliver func()) {
	n.sendOnce(from, to, deliver)
	if n.cluster.drawChance(n.duplicateRatio) {
		n.sendOnce(from, to, deliver)
	}
}

// sendRequest runs serve on the receiver, and the action that it returns in the calling process.
func (n *network) sendRequest(from, to *host, serve func() (receive func())) {
	processID := from.processID
	n.sendOnce(from, to, func() {
		if receive := serve(); from.processID == processID {
			n.send(to, from, from.bindToProcess(receive))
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
