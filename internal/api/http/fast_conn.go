package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// fastConn answers simple requests without net/http, at about half the CPU time for a gateway.
type fastConn struct {
	net.Conn
	handler *handler
	caller  caller
	// pending and its bound method serve one request after another.
	pending     pendingAppend
	boundFinish service.AppendCallback
	// received holds the unanswered bytes.
	received, response []byte
	// deadline is the read deadline.
	deadline, writeDeadline time.Time
	// allowedHost is the last Host that passed the check for DNS rebinding.
	allowedHost string
	// skippableBytes is how many more CR and LF bytes may precede the next request.
	skippableBytes int
}

// serveSimpleRequests returns what net/http must serve further, or nil if conn is finished.
func serveSimpleRequests(conn net.Conn, h *handler) net.Conn {
	c := &fastConn{Conn: rawsocket.WrapConn(conn), handler: h, caller: newCaller(conn)}
	c.boundFinish = c.pending.finishAppend
	stopInterrupt := context.AfterFunc(h.serving, c.interruptRead)
	err := c.serveRequests()
	// net/http explains a failed TLS handshake to a client that sent plain HTTP.
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case !stopInterrupt() || conn.SetDeadline(time.Time{}) != nil:
		return nil
	case isPlaintext:
		return conn
	case errors.Is(err, errNotSimple):
		return &prefixedConn{Conn: conn, prefix: c.received}
	}
	return nil
}

// serveRequests returns errNotSimple before it has acted on the first request in c.received.
func (c *fastConn) serveRequests() error {
	c.writeDeadline = time.Now().Add(readTimeout) // The first read may write a TLS handshake.
	c.setDeadline(c.writeDeadline)
	for c.handler.serving.Err() == nil {
		request, err := c.readRequest()
		if err != nil {
			return err
		}
		deadline := time.Now().Add(service.DefaultTimeout)
		validated, err := c.validateRequest(request)
		if err != nil {
			return errNotSimple // net/http finds the same error, and reports it.
		}
		c.received = c.received[:copy(c.received, c.received[request.byteCount:])]
		c.skippableBytes = maxTrailingLineEndBytes
		c.pending.done.Add(1)
		c.handler.backend.Append(c.caller.identify(validated), deadline, c.boundFinish)
		if err := c.writeResponse(c.pending.waitForResult()); err != nil {
			return err
		}
	}
	return nil
}

func (c *fastConn) readRequest() (simpleRequest, error) {
	for hasFragment := false; ; {
		for ; c.skippableBytes > 0 && len(c.received) > 0 && (c.received[0] == '\r' || c.received[0] == '\n'); c.skippableBytes-- {
			c.received = slices.Delete(c.received, 0, 1)
		}
		if len(c.received) > 0 {
			c.skippableBytes = 0
			if request, err := parseSimpleRequest(c.received); !errors.Is(err, errIncomplete) {
				return request, err
			}
			if !hasFragment {
				hasFragment = true
				c.setDeadline(time.Now().Add(maxFragmentDelay))
			}
		}
		c.received = slices.Grow(c.received, minReadBytes)
		count, err := c.Read(c.received[len(c.received):cap(c.received)])
		if c.received = c.received[:len(c.received)+count]; err != nil && len(c.received) > 0 {
			return simpleRequest{}, errNotSimple
		} else if err != nil {
			return simpleRequest{}, err
		}
	}
}

func (c *fastConn) validateRequest(request simpleRequest) (event.Append, error) {
	if string(request.host) != c.allowedHost {
		if err := c.handler.checkOrigin(&http.Request{Host: string(request.host)}); err != nil {
			return event.Append{}, err
		}
		c.allowedHost = string(request.host)
	}
	grant, err := authorizeHeader(string(request.authorization), auth.ScopeAppend, c.handler.backend.Authenticator.CheckToken)
	if err != nil {
		return event.Append{}, err
	}
	built, err := buildSimpleAppend(request)
	if err == nil && c.handler.needsVersionCheck(&built) {
		err = errNeedsHistoryCheck
	} else if err == nil {
		err = grant.AuthorizeAppend(&built)
	}
	return built, err
}

func buildSimpleAppend(request simpleRequest) (event.Append, error) {
	requestID, err := parseIdempotencyKey([]string{string(request.idempotencyKey)})
	if err != nil {
		return event.Append{}, err
	}
	query, err := parseQuery(string(request.rawQuery), eventParameters)
	if err != nil {
		return event.Append{}, err
	}
	if query.Has("move_cursor") || query.Has(clusterIDParameter) {
		return event.Append{}, errNeedsHistoryCheck
	}
	posted, err := parseEventParameters(query)
	if err != nil {
		return event.Append{}, err
	}
	posted.Data = request.body
	return newEventAppend(requestID, posted, query)
}

func (c *fastConn) writeResponse(result appendResult) error {
	now, statusCode := time.Now(), result.getStatusCode()
	if c.deadline.Sub(now) < idleTimeout {
		c.setDeadline(now.Add(idleTimeout + deadlineSlack))
	}
	if c.writeDeadline.Sub(now) < writeTimeout-writeDeadlineSlack {
		c.writeDeadline = now.Add(writeTimeout)
		c.setDeadline(c.deadline)
	}
	contentType, body := jsonContentType[0], appendReceipt(c.response[:0], result.receipt, false)
	if result.failure != nil {
		contentType, body = problemContentType, appendProblem(body[:0], statusCode, result.failure)
	}
	// The response follows a temporary copy of its body in one buffer.
	buffer := strconv.AppendInt(append(body, "HTTP/1.1 "...), int64(statusCode), 10)
	buffer = append(append(buffer, ' '), http.StatusText(statusCode)...)
	buffer = append(append(buffer, "\r\nContent-Type: "...), contentType...)
	if name, value := getRemedyField(statusCode, result.failure); name != "" {
		buffer = append(buffer, "\r\n"+name+": "+value...)
	}
	isLast := c.handler.backend.Drain.IsAnnounced() && len(c.received) == 0
	if isLast {
		buffer = append(buffer, "\r\nConnection: close"...)
	}
	buffer = now.UTC().AppendFormat(append(buffer, "\r\nDate: "...), http.TimeFormat)
	buffer = strconv.AppendInt(append(buffer, "\r\nContent-Length: "...), int64(len(body)), 10)
	c.response = append(append(buffer, "\r\n\r\n"...), body...)
	if _, err := c.Write(c.response[len(body):]); err != nil || !isLast {
		return err
	}
	return net.ErrClosed
}

func (c *fastConn) setDeadline(deadline time.Time) {
	c.deadline = deadline
	_ = errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(c.writeDeadline)) // A closed connection fails the next read or write.
	if c.handler.serving.Err() != nil {
		c.interruptRead()
	}
}

// interruptRead ends the wait for a request, and leaves time to answer the one in progress.
func (c *fastConn) interruptRead() {
	writeDeadline := time.Now().Add(service.GetDrainLimits(c.handler.serving).Timeout)
	_ = errors.Join(c.SetReadDeadline(time.Now()), c.SetWriteDeadline(writeDeadline)) // Both fail only on a closed connection.
}

// prefixedConn returns prefix before the unread bytes of Conn.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		c.prefix = nil
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

// CloseWrite lets net/http deliver an error response before it closes a connection with unread bytes.
func (c *prefixedConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}
