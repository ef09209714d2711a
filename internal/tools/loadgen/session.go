package loadgen

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// dialer holds what all connections of a Generator share.
type dialer struct {
	// credentials is nil without TLS.
	credentials *credentials.Client
	clusterID   event.ClusterID
	resolver    transport.Resolver
	// currentAddresses maps the first address of each voter slot to its present one.
	currentAddresses sync.Map
}

func (d *dialer) dialNative(ctx context.Context, address string) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if current, isKnown := d.currentAddresses.Load(address); isKnown {
		address = current.(string)
	}
	identity := &transport.Identity{Security: transport.Security{Client: d.credentials}}
	if err := identity.AdoptClusterID(d.clusterID); err != nil {
		return nil, err
	}
	return transport.Dialer{Identity: identity, Resolver: &d.resolver}.Dial(ctx, address, transport.ChannelClient)
}

// session sends one native request at a time, and moves to its next address after any error.
// Unlike the Go client it neither hides nor corrects a wrong reply, which has to be recorded.
type session struct {
	dialer       *dialer
	addresses    []string
	addressIndex int
	timeout      time.Duration
	conn         *transport.Conn
	// buffer, unless nil, holds each reply until the next is received.
	buffer []byte
}

func (s *session) close() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

func (s *session) selectAddress(index int) {
	s.close()
	s.addressIndex = index % len(s.addresses)
}

// sendRequest returns the first reply. A problem reply is an error.
func (s *session) sendRequest(ctx context.Context, request clientproto.Request) (reply clientproto.Reply, err error) {
	if s.conn == nil {
		s.conn, err = s.dialer.dialNative(ctx, s.addresses[s.addressIndex])
	}
	if err == nil {
		request.Timeout = s.timeout
		err = s.conn.Send(request.Kind, request.Encode(nil))
	}
	if err != nil {
		s.selectAddress(s.addressIndex + 1)
		return reply, err
	}
	defer context.AfterFunc(ctx, s.conn.Close)()
	return s.receiveReply()
}

func (s *session) receiveReply() (reply clientproto.Reply, err error) {
	s.conn.SetReceiveDeadline(time.Now().Add(s.timeout + replyGrace))
	frame, err := s.conn.ReceiveInto(s.buffer)
	if err == nil {
		reply, err = clientproto.DecodeReply(frame)
	}
	if err == nil {
		err = reply.Err()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", s.addresses[s.addressIndex], err)
		s.selectAddress(s.addressIndex + 1)
	}
	return reply, err
}

// retryRequest repeats sendRequest until it succeeds or timeout has passed.
func (s *session) retryRequest(ctx context.Context, request clientproto.Request, timeout time.Duration) (clientproto.Reply, error) {
	deadline := time.Now().Add(timeout)
	for {
		reply, err := s.sendRequest(ctx, request)
		if err == nil || time.Now().After(deadline) || !notify.Sleep(ctx, redialDelay) {
			return reply, err
		}
	}
}

func (s *session) fetchDocument(ctx context.Context, kind transport.Kind, document any) error {
	reply, err := s.sendRequest(ctx, clientproto.Request{Kind: kind})
	if err != nil {
		return err
	}
	return json.Unmarshal(reply.Document, document)
}
