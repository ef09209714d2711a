package transport

import (
	"net"
	"syscall"
)

// DetachSocket is for callers that poll their connections themselves. detach closes the socket,
// and returns its replacement for all further reads and writes, which the caller must close.
// Receive may be repeated after the replacement's Read has returned syscall.EAGAIN.
// The connection must be dialed and idle, and has no deadlines afterwards.
func (c *Conn) DetachSocket(detach func(*net.TCPConn) (syscall.RawConn, error)) error {
	if err := c.WaitForQueue(c.ctx, 0); err != nil {
		return err
	}
	replacement, err := detach(c.socket.(*net.TCPConn))
	if err == nil {
		c.raw = replacement
	}
	return err
}
