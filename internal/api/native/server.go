// Package nativeapi serves the native client protocol from a service.Backend.
package nativeapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Server serves connections of transport.ChannelClient.
type Server struct {
	backend          service.Backend
	logger           *slog.Logger
	discovery        discoveryCache
	cpu              budget.CPUSaturation
	readSlots        chan struct{}
	flusher          replyFlusher
	lateAppends      lateAppendBudget
	isDraining       atomic.Bool
	lastConnectionID atomic.Uint32

	mutex               sync.Mutex
	connections         map[*connection]struct{}
	peakConnectionCount int
}

// NewServer returns a Server. It starts no goroutine.
func NewServer(backend service.Backend, logger *slog.Logger) *Server {
	readSlots := make(chan struct{}, readSlotCount)
	server := &Server{backend: backend, logger: logger, readSlots: readSlots, cpu: budget.CPUSaturation{Slots: readSlots}, connections: make(map[*connection]struct{})}
	backend.Drain.Subscribe(server.sendDrainNotices)
	return server
}

// ServeConn is the transport.Handler of transport.ChannelClient.
func (s *Server) ServeConn(conn *transport.Conn) {
	conn.SetReceiveLimit(transport.MaxPayloadBytes)
	conn.SetReceiveBudget(s.backend.Resources.ClientMemory)
	current := &connection{server: s, conn: conn, id: s.lastConnectionID.Add(1)}
	s.mutex.Lock()
	s.connections[current] = struct{}{}
	s.peakConnectionCount = max(s.peakConnectionCount, len(s.connections))
	s.mutex.Unlock()

	if err := current.serveRequests(); errors.Is(err, io.EOF) {
		// A client that has closed only its sending side still gets its receipts.
		current.waitUntilAnswered(context.Background())
	} else {
		s.logger.Debug("closing a client connection", "error", err)
	}

	s.mutex.Lock()
	delete(s.connections, current)
	s.connections = capacity.TrimMap(s.connections, &s.peakConnectionCount)
	s.mutex.Unlock()
}

// Drain refuses new appends from now on, and waits until the accepted ones are answered and
// their replies are flushed, or until ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.isDraining.Store(true)
	for _, current := range s.listConnections() {
		current.waitUntilAnswered(ctx)
	}
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}
