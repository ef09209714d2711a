package uplink

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// queueRequest sends a peer of wire version 1 neither a writer nor a topic. It would close the
// connection, which all other appends of this member share.
func (c *Client) queueRequest(conn *transport.Conn, request forward.Request) {
	if conn.Version() < wire.Version2 {
		if request.Kind == forward.KindAppend && request.Append.HasTopic() {
			c.unsupportedCopies = append(c.unsupportedCopies, request.ID)
			return
		}
		request.Append.Writer = ""
	}
	if request.Kind == forward.KindFindRequestAt && conn.Version() < wire.Version3 {
		request.Kind = forward.KindFindRequest
	}
	queueMessage(conn, kindRequest, encodeRequest, request)
}

// refuseUnsupportedCopies ends the attempts that queueRequest did not send. That may admit further ones.
func (c *Client) refuseUnsupportedCopies(now clock.Instant, work *deferredWork) {
	for len(c.unsupportedCopies) > 0 {
		for _, id := range c.unsupportedCopies {
			c.forwarder.RefuseUnsentCopy(now, id, problem.Convert(event.ErrTopicsUnsupported, problem.InvalidRequest))
		}
		c.unsupportedCopies = nil
		c.queueEffects(now, work)
	}
}
