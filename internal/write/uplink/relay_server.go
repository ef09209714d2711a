package uplink

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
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

func (c *Client) handleGatewayFrame(conn *transport.Conn, frame transport.Frame) error {
	switch frame.Kind {
	case kindRequest:
		request, err := decodeRequest(frame.Payload)
		if err != nil {
			return err
		}
		if request.Kind != forward.KindAppend {
			return fmt.Errorf("operation %d is not an append", request.Kind)
		}
		receiver := &peerCompletion{conn: conn, id: request.ID}
		c.applyInput(func(now clock.Instant) {
			c.forwarder.SubmitForGateway(now, conn.Peer().Name, request, receiver)
		})
		return nil
	case kindRelayPing:
		pingTime, err := decodeInstant(frame.Payload)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		pong := relayPong{Pong: c.forwarder.AnswerPing(pingTime)}
		pong.HasRoute = pong.HasRoute && c.slowEvidence == ""
		pong.leaderHash = c.getLeaderHashLocked()
		c.mutex.Unlock()
		queueMessage(conn, kindPong, encodePong, pong)
		conn.Flush()
		return nil
	}
	return fmt.Errorf("unexpected frame kind %d", frame.Kind)
}

// peerCompletion queues the reply to another member's request. deferredWork flushes conn once for
// all results of one input.
type peerCompletion struct {
	conn     *transport.Conn
	id       forward.TransmissionID
	isMarked bool
}

func (p *peerCompletion) complete(outcome forward.Outcome) {
	if outcome.Problem != nil {
		p.conn.CopyNextFrames()
	}
	kind := kindReply
	if p.isMarked && p.conn.Version() >= wire.Version4 {
		kind = kindMarkedReply
	}
	queueMessage(p.conn, kind, encodeReply, forward.Reply{ID: p.id, Outcome: outcome})
}
