package loadgen

import (
	"context"
	"crypto/tls"
	"io"
	"net"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

// switchedConn lets a TLS session start on a socket and continue on a polledStream.
type switchedConn struct {
	net.Conn
	stream io.ReadWriter
}

func (c *switchedConn) Read(buffer []byte) (int, error) { return c.stream.Read(buffer) }
func (c *switchedConn) Write(data []byte) (int, error)  { return c.stream.Write(data) }

func (c *httpConn) startTLS(ctx context.Context, socket net.Conn, client *credentials.Client) error {
	config, token := client.PrepareDial()
	switched := &switchedConn{Conn: socket, stream: socket}
	session := tls.Client(switched, config)
	err := session.HandshakeContext(ctx)
	switched.stream, c.plaintext, c.authorizationHeader = &c.stream, session, "Authorization: Bearer "+token+"\r\n"
	return err
}
