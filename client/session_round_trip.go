package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// roundTrip sends request with a timeout derived from the deadline of ctx, and waits for the
// reply.
func (s *session) roundTrip(ctx context.Context, request clientproto.Request) (clientproto.Reply, error) {
	return s.roundTripWithTransfer(ctx, ctx, request)
}

// roundTripWithTransfer is roundTrip that awaits a reply which is partly received when ctx ends, until transferCtx ends.
// The watchdog ends a transfer that stalls. If the contexts differ, the session must have no other call.
func (s *session) roundTripWithTransfer(ctx, transferCtx context.Context, request clientproto.Request) (clientproto.Reply, error) {
	// A Timeout in request is an upper bound for the server.
	type result struct {
		reply clientproto.Reply
		err   error
	}
	results := make(chan result, 2) // The handler may also get errSessionReplaced.
	deadline, _ := ctx.Deadline()
	request.Timeout = min(getAttemptTimeout(time.Until(deadline)-request.Read.Wait), cmp.Or(request.Timeout, service.DefaultTimeout))
	var startBytes uint64
	if transferCtx != ctx {
		startBytes = s.conn.GetStreamProgress().ReceivedBytes
	}
	if err := s.startCall(&request, func(reply clientproto.Reply, err error) { results <- result{reply, err} }); err != nil {
		return clientproto.Reply{}, err
	}
	for {
		select {
		case received := <-results:
			return received.reply, received.err
		case <-ctx.Done():
			if transferCtx == ctx || s.conn.GetStreamProgress().ReceivedBytes < startBytes+minTransferBytes {
				return clientproto.Reply{}, ctx.Err()
			}
			ctx = transferCtx
		}
	}
}

// answersWithin sends request, and reports whether any reply, also a Problem, arrives within limit.
func (s *session) answersWithin(request clientproto.Request, limit time.Duration) bool {
	results := make(chan error, 2) // The handler may also get errSessionReplaced.
	request.Timeout = service.DefaultTimeout
	if s.startCall(&request, func(_ clientproto.Reply, err error) { results <- err }) != nil {
		return false
	}
	select {
	case err := <-results:
		return !errors.Is(err, ErrUnreachable)
	case <-time.After(limit):
		return false
	}
}

func (s *session) fetchDocument(ctx context.Context, kind transport.Kind, document any) error {
	return s.requestDocument(ctx, clientproto.Request{Kind: kind}, document)
}

func (s *session) requestDocument(ctx context.Context, request clientproto.Request, document any) error {
	reply, err := s.roundTrip(ctx, request)
	if err != nil {
		return err
	}
	return json.Unmarshal(reply.Document, document)
}
