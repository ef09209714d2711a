package gossip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// The frames of transport.ChannelMembership; package swim defines their payloads. A state
// exchange is one request and its reply. An observer's connection carries no frames.
const (
	kindExchangeRequest transport.Kind = iota + 1
	kindExchangeReply
)

// ServeConn is the handler of transport.ChannelMembership.
func (s *Service) ServeConn(conn *transport.Conn) {
	request, err := conn.Receive()
	if err != nil || request.Kind != kindExchangeRequest {
		return
	}
	var reply []byte
	s.updateNode(func(now clock.Instant) { reply, err = s.node.AnswerExchange(now, request.Payload) })
	if err != nil {
		s.exchangeWarning.logIfDue(s.config.Logger, "ignored a state exchange request", "peer", conn.Peer().Name, "error", err)
		return
	}
	if conn.Send(kindExchangeReply, reply) == nil {
		// Returning before the peer closes would discard the unsent part of the reply.
		conn.SetReceiveDeadline(time.Now().Add(exchangeTimeout))
		_, _ = conn.Receive()
	}
}

func (s *Service) exchangeState(ctx context.Context, request swim.Message) {
	reply, err := s.fetchReply(ctx, request)
	s.updateNode(func(now clock.Instant) {
		if err != nil {
			s.node.FailExchange(now, request.Address)
		} else {
			err = s.node.FinishExchange(now, request.Address, reply)
		}
	})
	if err == nil || ctx.Err() != nil {
		return
	}
	if errors.Is(err, transport.ErrClusterMismatch) || slices.Contains(s.config.SeedAddresses, request.Address) {
		s.exchangeWarning.logIfDue(s.config.Logger, "state exchange failed and will be retried", "address", request.Address, "error", err)
	}
}

func (s *Service) fetchReply(ctx context.Context, request swim.Message) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	conn, err := s.config.Dialer.Dial(ctx, request.Address, transport.ChannelMembership)
	if err != nil {
		return nil, err
	}
	// A reset leaves no TIME_WAIT socket. A mass join on one host would exhaust its ports.
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	if err := conn.Send(kindExchangeRequest, request.Payload); err != nil {
		return nil, err
	}
	reply, err := conn.Receive()
	if err == nil && reply.Kind != kindExchangeReply {
		err = fmt.Errorf("frame kind is %d, expected %d", reply.Kind, kindExchangeReply)
	}
	return reply.Payload, err
}
