package httpapi

import (
	"net"
	"syscall"

	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// newCloseCheck returns the event.Append.IsCallerGone for requests on conn. HTTP states no timeout, so a closed connection is the only sign of one.
func newCloseCheck(conn net.Conn) func() bool {
	return func() (isClosed bool) {
		inspectSocket(conn, func(descriptor uintptr) { isClosed = rawsocket.HasPeerClosed(descriptor) })
		return isClosed
	}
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
