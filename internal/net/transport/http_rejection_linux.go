package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"regexp"
)

const httpRejection = "HTTP/1.0 400 Bad Request\r\nContent-Type: text/plain\r\n\r\n" +
	"This port serves quorlog's native protocol. The HTTP API is at --http-listen, by default the next port.\n"

// No handshake matches httpRequestPattern: as a frame's length, these bytes exceed every limit.
var httpRequestPattern = regexp.MustCompile(`^(GET |PUT |HEAD|POST|DELE)`)

// rejectHTTPRequest answers in HTTP, and returns true, if a failed handshake was an HTTP request.
func (c *Conn) rejectHTTPRequest(handshakeError error) bool {
	var received []byte
	if header, isPlaintext := errors.AsType[tls.RecordHeaderError](handshakeError); isPlaintext {
		received = header.RecordHeader[:]
	} else if c.tls == nil {
		received = c.receiver.pending
	}
	if !httpRequestPattern.Match(received) {
		return false
	}
	_, _ = io.WriteString(c.socket, httpRejection) // The connection ends in either case.
	return true
}
