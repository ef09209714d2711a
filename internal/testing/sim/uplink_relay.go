package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// relayConnection is a gateway's connection to another gateway.
type relayConnection struct {
	// relay is nil on a member that never uses one. It survives restarts, as does isRelayNeeded.
	relay           *uplink
	isRelayNeeded   bool
	standbyInterval time.Duration
	// relayProcessID names the process at the other end, or is 0.
	relayProcessID int
	receiptKey     block.ReceiptKey
}

// startRelayChanges makes each gateway the relay of another for random periods. The assignments
// form a cycle, as they can while member lists differ.
func (c *cluster) startRelayChanges() {
	for index, gateway := range c.gateways {
		gateway.relay, gateway.isRelayNeeded = c.gateways[(index+1)%len(c.gateways)], c.drawChance(0.5)
		gateway.standbyInterval = time.Duration(index%2) * forward.GetStandbyInterval(600)
	}
	c.schedule(c.drawDuration(0, 4*time.Second), c.startRelayChanges)
}

func (u *uplink) maintainRelayConnection(now clock.Instant) {
	if !u.isRelayNeeded {
		u.forwarder.SetRelay("")
		return
	}
	relay := u.relay
	u.forwarder.SetRelay(relay.name)
	u.forwarder.SetStandbyInterval(u.standbyInterval)
	switch {
	case !u.cluster.network.isConnected(u.host, relay.host):
	case u.relayProcessID != 0 && (u.relayProcessID != relay.processID || !relay.isRunning):
		u.relayProcessID = 0
		u.forwarder.DisconnectRelay(now)
	case u.relayProcessID == 0 && relay.isRunning && !relay.isPaused:
		u.relayProcessID = relay.processID
		u.forwarder.ConnectRelay(now, relay.name)
	}
}

func (u *uplink) sendToRelay(sent *block.Block) {
	relay, reply := u.relay, u.newReceiver(u.relay.host)
	sender := &replySender{func(received *block.Reply) {
		reply(func(now clock.Instant) { u.forwarder.ReceiveRelayReply(now, received) })
	}}
	u.cluster.network.sendOnce(route{u.host, relay.host, channelUplink}, getBlockBytes(sent), func() {
		relay.applyUplinkInput(func(now clock.Instant) { relay.forwarder.SubmitPeerBlock(now, u.name, sent, sender) })
	})
}

func (u *uplink) performRelayEffects(effects *forward.Effects[outcomeCallback]) {
	if pingTime := u.getTime(); effects.PingsRelay {
		relay, reply := u.relay, u.newReceiver(u.relay.host)
		u.cluster.network.sendOnce(route{u.host, relay.host, channelUplink}, 0, func() {
			pong := relay.forwarder.AnswerPing(pingTime)
			reply(func(now clock.Instant) { u.forwarder.ReceivePong(now, pong) })
		})
	}
	if effects.ClosesRelay {
		u.relayProcessID = 0
	}
}
