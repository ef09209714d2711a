package member

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// documentReply is one member's answer to collectDocuments.
type documentReply[T any] struct {
	// document is nil if the member did not answer in time.
	document     *T
	responseTime time.Duration
}

// collectDocuments asks all endpoints in parallel for at most timeout, and calls getOwn for this member.
func collectDocuments[T any](h *Host, endpoints []service.Endpoint, kind transport.Kind, timeout time.Duration, getOwn func() T) []documentReply[T] {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	replies, startTime := make([]documentReply[T], len(endpoints)), time.Now()
	var group sync.WaitGroup
	for i, endpoint := range endpoints {
		group.Go(func() {
			document := new(T)
			if endpoint.Name == h.Config.Name {
				*document = getOwn()
			} else if _, err := h.fetchDocument(ctx, endpoint.Address, kind, document); err != nil {
				document = nil
			}
			replies[i] = documentReply[T]{document: document, responseTime: time.Since(startTime)}
		})
	}
	group.Wait()
	return replies
}

// fetchDocument also returns the handshake of the member at address.
func (h *Host) fetchDocument(ctx context.Context, address string, kind transport.Kind, document any) (transport.Hello, error) {
	return dialAndFetchDocument(ctx, h.Dialer, address, kind, document)
}

func dialAndFetchDocument(ctx context.Context, dialer transport.Dialer, address string, kind transport.Kind, document any) (transport.Hello, error) {
	return dialAndSendRequest(ctx, dialer, address, clientproto.Request{Kind: kind}, document)
}

func dialAndSendRequest(ctx context.Context, dialer transport.Dialer, address string, request clientproto.Request, document any) (transport.Hello, error) {
	conn, err := dialer.Dial(ctx, address, transport.ChannelClient)
	if err != nil {
		return transport.Hello{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	return conn.Peer(), requestDocument(conn, request, document)
}

func requestDocument(conn *transport.Conn, request clientproto.Request, document any) error {
	request.ID = 1
	if err := conn.Send(request.Kind, request.Encode(nil)); err != nil {
		return err
	}
	frame, err := conn.Receive()
	if err != nil {
		return err
	}
	reply, err := clientproto.DecodeReply(frame)
	if err = errors.Join(err, reply.Err()); err != nil {
		return err
	}
	return json.Unmarshal(reply.Document, document)
}
