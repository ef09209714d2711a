package loadgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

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
	for _, text := range [...]string{" HTTP/1.1\r\nHost: ", c.host, "\r\n", c.authorizationHeader, "Idempotency-Key: ", requestID, "\r\nContent-Length: "} {
		c.request = append(c.request, text...)
	}
	c.request = append(append(strconv.AppendInt(c.request, int64(len(body)), 10), "\r\n\r\n"...), body...)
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
	if sent.Version > 0 {
		target = strconv.AppendUint(append(target, "&expected_version="...), sent.Version-1, 10)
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

func (c *httpConn) receiveReply() (appendReply, error) {
	for len(c.received) < maxHTTPResponseBytes {
		c.received = slices.Grow(c.received, minHTTPReadBytes)
		count, err := c.plaintext.Read(c.received[len(c.received):cap(c.received)])
		if count == 0 {
			return appendReply{}, err
		}
		c.received = c.received[:len(c.received)+count]
		if reply, err := parseResponse(c.received); !errors.Is(err, io.ErrUnexpectedEOF) {
			reply.id, c.received = c.inFlightID, c.received[:0]
			return reply, err
		}
	}
	return appendReply{}, fmt.Errorf("the response exceeds %d bytes", maxHTTPResponseBytes)
}

// parseResponse returns io.ErrUnexpectedEOF for an incomplete response. It reads only what members send, and so is several times cheaper than net/http.
func parseResponse(received []byte) (reply appendReply, err error) {
	header, encoded, hasHeader := bytes.Cut(received, []byte("\r\n\r\n"))
	if !hasHeader {
		return reply, io.ErrUnexpectedEOF
	}
	_, lengthField, _ := bytes.Cut(header, []byte("\r\nContent-Length: "))
	lengthField, _, _ = bytes.Cut(lengthField, []byte("\r\n"))
	switch length, err := strconv.Atoi(string(lengthField)); {
	case err != nil || len(encoded) > length:
		return reply, fmt.Errorf("the response %.200q has no Content-Length, or a longer body", header)
	case len(encoded) < length:
		return reply, io.ErrUnexpectedEOF
	}
	var body struct {
		Offset    event.Offset `json:"offset"`
		Duplicate bool         `json:"duplicate"`
		Code      problem.Code `json:"code"`
		Detail    string       `json:"detail"`
	}
	if err := json.Unmarshal(encoded, &body); err != nil {
		return reply, fmt.Errorf("the body of the response %.200q: %s", header, err.Error())
	}
	if bytes.HasPrefix(header, []byte("HTTP/1.1 200 ")) || bytes.HasPrefix(header, []byte("HTTP/1.1 201 ")) {
		reply.receipt = event.Receipt{Offset: body.Offset, Count: 1, Duplicate: body.Duplicate}
	} else {
		reply.err = &problem.Error{Code: body.Code, Detail: body.Detail}
	}
	return reply, nil
}
