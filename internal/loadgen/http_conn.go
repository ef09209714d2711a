package loadgen

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	httpReadBufferBytes = 1 << 10
	maxHTTPBodyBytes    = 64 << 10
)

// httpProtocol does not pipeline, because an HTTP/1.1 server handles one request at a time.
var httpProtocol = appendProtocol{dial: dialHTTP, maxInFlight: 1, serverTimeout: service.DefaultTimeout}

// httpConn writes each request on the scheduler's goroutine. http.Client passes it through a
// pool and two more goroutines, and runs late at peak load.
type httpConn struct {
	socket     net.Conn
	host       string
	reader     *bufio.Reader
	request    []byte
	inFlightID atomic.Uint64
}

func dialHTTP(ctx context.Context, server service.Member) (appendConn, error) {
	host := strings.TrimPrefix(server.HTTPURL, "http://")
	dialer := net.Dialer{Timeout: dialTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", host)
	return &httpConn{socket: socket, host: host, reader: bufio.NewReaderSize(socket, httpReadBufferBytes)}, err
}

func (c *httpConn) queueAppend(id native.CorrelationID, requestID string, events []event.Event) {
	c.inFlightID.Store(uint64(id))
	body := events[0].Data
	c.request = fmt.Appendf(c.request[:0], "POST /v1/events HTTP/1.1\r\nHost: %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
		c.host, requestID, len(body), body)
}

// flush does not block, because the one request in flight fits the socket's buffer.
func (c *httpConn) flush() {
	if _, err := c.socket.Write(c.request); err != nil {
		c.close()
	}
}

func (c *httpConn) close() { _ = c.socket.Close() }

func (c *httpConn) receiveReplies(replies []appendReply) ([]appendReply, error) {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return replies, err
	}
	encoded, err := io.ReadAll(io.LimitReader(response.Body, maxHTTPBodyBytes))
	if err != nil {
		return replies, err
	}
	var body struct {
		Offset    event.Offset `json:"offset"`
		Duplicate bool         `json:"duplicate"`
		Code      problem.Code `json:"code"`
		Detail    string       `json:"detail"`
	}
	if err := json.Unmarshal(encoded, &body); err != nil {
		return replies, fmt.Errorf("response with status %d: %w", response.StatusCode, err)
	}
	reply := appendReply{id: native.CorrelationID(c.inFlightID.Load())}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated {
		reply.receipt = event.Receipt{Offset: body.Offset, Count: 1, Duplicate: body.Duplicate}
	} else {
		reply.err = &problem.Error{Code: body.Code, Detail: body.Detail}
	}
	return append(replies, reply), nil
}
