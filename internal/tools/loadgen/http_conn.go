package loadgen

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// httpProtocol does not pipeline, because an HTTP/1.1 server handles one request at a time.
var httpProtocol = appendProtocol{dial: dialHTTP, maxInFlight: 1, serverTimeout: service.DefaultTimeout}

// httpConn writes each request on the scheduler's goroutine. http.Client passes it through a
// pool and two more goroutines, and runs late at peak load.
type httpConn struct {
	stream polledStream
	// plaintext is stream, or the TLS session on it.
	plaintext                 io.ReadWriter
	host, authorizationHeader string
	request                   []byte
	// received holds the incomplete response.
	received   []byte
	inFlightID clientproto.CorrelationID
}

func dialHTTP(ctx context.Context, dialer *dialer, server service.Member) (appendConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	_, host, _ := strings.Cut(server.HTTPURL, "://")
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", host)
	if err != nil {
		return nil, err
	}
	conn := &httpConn{host: host}
	if dialer.credentials == nil {
		conn.plaintext = &conn.stream
	} else if err := conn.startTLS(ctx, socket, dialer.credentials); err != nil {
		socket.Close()
		return nil, err
	}
	_, err = conn.stream.socket.adoptSocket(socket.(*net.TCPConn))
	return conn, err
}

func (c *httpConn) queueAppend(id clientproto.CorrelationID, requestID string, events []event.Event, _ *connBuffers) {
	c.inFlightID = id
	body := events[0].Data
	c.request = appendQuery(append(c.request[:0], "POST /v1/events"...), &events[0])
	c.request = fmt.Appendf(c.request, " HTTP/1.1\r\nHost: %s\r\n%sIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
		c.host, c.authorizationHeader, requestID, len(body), body)
}

// appendQuery escapes nothing, because neither a topic nor a generated key has a reserved character.
func appendQuery(target []byte, sent *event.Event) []byte {
	separator := byte('?')
	if sent.Topic != "" {
		target, separator = append(append(append(target, separator), "topic="...), sent.Topic...), '&'
	}
	if sent.Key != nil {
		target = append(append(append(target, separator), "key="...), sent.Key...)
	}
	return target
}

// flush leaves a request that may exceed the socket's empty buffer to another goroutine.
func (c *httpConn) flush() {
	if len(c.request) <= minSendBufferBytes {
		c.writeRequest(c.request)
		return
	}
	go c.writeRequest(c.request)
	c.request = nil
}

func (c *httpConn) writeRequest(request []byte) {
	if _, err := c.plaintext.Write(request); err != nil {
		c.getSocket().shutDown()
	}
}

func (c *httpConn) getSocket() *polledSocket { return &c.stream.socket }

func (c *httpConn) receiveReply(buffers *connBuffers) (appendReply, error) {
	for len(c.received) < maxHTTPResponseBytes {
		c.received = slices.Grow(c.received, minHTTPReadBytes)
		count, err := c.plaintext.Read(c.received[len(c.received):cap(c.received)])
		if count == 0 {
			return appendReply{}, err
		}
		if c.received = c.received[:len(c.received)+count]; !bytes.Contains(c.received, []byte("\r\n\r\n")) {
			continue
		}
		buffers.response.Reset(bytes.NewReader(c.received))
		if reply, err := c.parseResponse(&buffers.response); !errors.Is(err, io.ErrUnexpectedEOF) {
			c.received = c.received[:0]
			return reply, err
		}
	}
	return appendReply{}, fmt.Errorf("the response exceeds %d bytes", maxHTTPResponseBytes)
}

func (c *httpConn) parseResponse(reader *bufio.Reader) (appendReply, error) {
	reply := appendReply{id: c.inFlightID}
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return reply, err
	}
	encoded, err := io.ReadAll(response.Body)
	if err != nil {
		return reply, err
	}
	var body struct {
		Offset    event.Offset `json:"offset"`
		Duplicate bool         `json:"duplicate"`
		Code      problem.Code `json:"code"`
		Detail    string       `json:"detail"`
	}
	if err := json.Unmarshal(encoded, &body); err != nil {
		return reply, fmt.Errorf("response with status %d: %w", response.StatusCode, err)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated {
		reply.receipt = event.Receipt{Offset: body.Offset, Count: 1, Duplicate: body.Duplicate}
	} else {
		reply.err = &problem.Error{Code: body.Code, Detail: body.Detail}
	}
	return reply, nil
}
