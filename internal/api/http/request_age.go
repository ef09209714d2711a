package httpapi

import (
	"context"
	"net"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// maxCursorWriteDelay is how long a cursor write without a condition may have waited in its socket.
const maxCursorWriteDelay = time.Second

// checkCursorWriteDelay refuses a write whose client may have timed out and written a later position
// through another member. The kernel's receive time covers a pause of this process.
func checkCursorWriteDelay(requestCtx context.Context) error {
	conn, _ := requestCtx.Value(connKey{}).(net.Conn)
	authorizationTime := service.DefaultTimeout - getTimeout(requestCtx)
	if delay := getReceiveIdleTime(conn) - authorizationTime; delay > maxCursorWriteDelay {
		return problem.Errorf(problem.Overloaded, "the write waited %s in this member and could overwrite a later one; repeat it, or give its version as if_version", delay.Round(time.Millisecond))
	}
	return nil
}

// getReceiveIdleTime returns 0 for a connection without a TCP socket.
func getReceiveIdleTime(conn net.Conn) (idleTime time.Duration) {
	inspectSocket(conn, func(descriptor uintptr) { idleTime = rawsocket.GetReceiveIdleTime(descriptor) })
	return idleTime
}
