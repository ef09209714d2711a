package httpapi

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"

	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// rawSyscallConn reads and writes through package rawsocket. One goroutine at a time may use it.
type rawSyscallConn struct {
	net.Conn
	raw                         syscall.RawConn
	readCallback, writeCallback func(descriptor uintptr) (isDone bool)

	// These are the arguments and results of the callbacks, which a closure would allocate for each call.
	buffer     []byte
	count      int
	readError  error
	writeErrno syscall.Errno
}

// bypassMonitorThread keeps a TCP connection from waking the runtime's monitor thread.
func bypassMonitorThread(conn net.Conn) net.Conn {
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			wrapped := &rawSyscallConn{Conn: conn, raw: raw}
			wrapped.readCallback, wrapped.writeCallback = wrapped.readDescriptor, wrapped.writeDescriptor
			return wrapped
		}
	}
	return conn
}

func (c *rawSyscallConn) readDescriptor(descriptor uintptr) (isDone bool) {
	c.count, c.readError = rawsocket.ReadStream(descriptor, c.buffer)
	return !errors.Is(c.readError, syscall.EAGAIN)
}

func (c *rawSyscallConn) writeDescriptor(descriptor uintptr) (isDone bool) {
	c.count, c.writeErrno = rawsocket.WriteChunk(descriptor, c.buffer)
	return c.writeErrno != syscall.EAGAIN
}

func (c *rawSyscallConn) Read(buffer []byte) (int, error) {
	c.buffer = buffer
	if err := c.raw.Read(c.readCallback); err != nil {
		return 0, err
	}
	return c.count, c.readError
}

func (c *rawSyscallConn) Write(data []byte) (int, error) {
	for c.buffer = data; len(c.buffer) > 0; c.buffer = c.buffer[c.count:] {
		if err := c.raw.Write(c.writeCallback); err != nil || c.writeErrno != 0 {
			return len(data) - len(c.buffer), cmp.Or(err, os.NewSyscallError("write", c.writeErrno))
		}
	}
	return len(data), nil
}
