package uplink

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// ServeRelay is a gateway's transport.Handler of transport.ChannelRelay. It sends the appends of
// another gateway on this one's uplink.
func (c *Client) ServeRelay(conn *transport.Conn) {
	for {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		if err := c.handleGatewayFrame(conn, frame); err != nil {
			c.config.Logger.Warn("closing a relay connection after an invalid frame", "member", conn.Peer().Name, "error", err)
			return
		}
	}
}

// relaySender writes on the goroutine that has read the leader's reply. A relay has few gateways, and
// a new goroutine for each write would grow its stack inside TLS.
type relaySender struct{ blockSender }

func (s relaySender) FlushReplies() { s.conn.Flush() }

func (c *Client) handleGatewayFrame(conn *transport.Conn, frame transport.Frame) error {
	switch frame.Kind {
	case kindBlock:
		return decodeBlockFrame(frame.Payload, func(received *block.Block) {
			c.applyInput(func(now clock.Instant) {
				c.forwarder.SubmitPeerBlock(now, conn.Peer().Name, received, relaySender{blockSender{conn}})
			})
		})
	case kindRelayPing:
		pingTime, err := decodeInstant(frame.Payload)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		pong := relayPong{Pong: c.forwarder.AnswerPing(pingTime)}
		// Only members of one wire version can check each other's tags.
		pong.HasRoute = pong.HasRoute && c.slowEvidence == "" && conn.Version() >= wire.Version4 &&
			c.peers[c.forwarder.GetLeadership().Leader].conn.Version() >= wire.Version4
		pong.leaderHash = c.getLeaderHashLocked()
		c.mutex.Unlock()
		queueMessage(conn, kindPong, encodePong, pong)
		conn.Flush()
		return nil
	}
	return fmt.Errorf("unexpected frame kind %d", frame.Kind)
}

// submitPeerBlock takes a block with IsIndirect.
func (c *Client) submitPeerBlock(received *block.Block, sender block.Sender) {
	c.applyInput(func(now clock.Instant) { c.forwarder.SubmitPeerBlock(now, "", received, sender) })
}

// peerCompletion sends the reply to another member's query.
type peerCompletion struct {
	conn *transport.Conn
	id   forward.TransmissionID
}

func (p *peerCompletion) complete(outcome forward.Outcome) { sendReply(p.conn, p.id, outcome) }
