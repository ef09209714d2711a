package httpapi

import (
	"net"
	"net/http"
	"sync/atomic"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// caller tells the member which client an append has, and whether that still waits.
// HTTP states no timeout, so a closed connection is the only sign of one.
type caller struct {
	connectionID uint32
	isGone       func() bool
}

var lastConnectionID atomic.Uint32

func newCaller(conn net.Conn) caller {
	const httpIDBit = 1 << 30 // Native connections have lower IDs, and Kafka's higher ones.
	return caller{connectionID: httpIDBit | lastConnectionID.Add(1)%httpIDBit, isGone: func() (isClosed bool) {
		inspectSocket(conn, func(descriptor uintptr) { isClosed = rawsocket.HasPeerClosed(descriptor) })
		return isClosed
	}}
}

// getCaller gives each request a new ID, which suffices because a connection has one request at a time.
func getCaller(request *http.Request) caller {
	conn, _ := request.Context().Value(connKey{}).(net.Conn)
	return newCaller(conn)
}

func (c caller) identify(request event.Append) event.Append {
	request.ConnectionID, request.IsCallerGone = c.connectionID, c.isGone
	return request
}

// inspectSocket does not call inspect if conn has no TCP socket, or if this process has closed it.
func inspectSocket(conn net.Conn, inspect func(descriptor uintptr)) {
	switch conn := conn.(type) {
	case *prefixedConn:
		inspectSocket(conn.Conn, inspect)
	case interface{ NetConn() net.Conn }:
		inspectSocket(conn.NetConn(), inspect)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(inspect) // It fails only for a closed socket.
		}
	}
}
