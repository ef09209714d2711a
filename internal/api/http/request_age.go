package httpapi

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// maxWriteDelay is how long a write of the replicated state without a condition may have waited in its socket.
const maxWriteDelay = time.Second

// noClientTicket leaves a write's ticket to this member.
var noClientTicket event.IdempotencyToken

// checkWriteDelay refuses a write whose client may have timed out and made a later one through another member. The kernel's receive
// time covers a pause of this process. The check must follow the start of the timeout, so that one of the two covers any pause.
func checkWriteDelay(requestCtx context.Context) error {
	conn, _ := requestCtx.Value(connKey{}).(net.Conn)
	authorizationTime := service.DefaultTimeout - getTimeout(requestCtx)
	if delay := getReceiveIdleTime(conn) - authorizationTime; delay > maxWriteDelay {
		return problem.Errorf(problem.Overloaded, "the write waited %s in this member and could overwrite a later one; repeat it, or give a cursor's version as if_version", delay.Round(time.Millisecond))
	}
	return nil
}

// serveUnconditionalWrite is writeQueryResult for a write of the replicated state that states no version.
func (h *handler) serveUnconditionalWrite(response http.ResponseWriter, request *http.Request, write func(context.Context) (any, error)) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		if err := checkWriteDelay(ctx); err != nil {
			return nil, err
		}
		return write(ctx)
	})
}

// getReceiveIdleTime returns 0 for a connection without a TCP socket.
func getReceiveIdleTime(conn net.Conn) (idleTime time.Duration) {
	inspectSocket(conn, func(descriptor uintptr) { idleTime = rawsocket.GetReceiveIdleTime(descriptor) })
	return idleTime
}
