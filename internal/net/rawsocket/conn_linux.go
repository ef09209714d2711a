package rawsocket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// conn reads and writes through this package. One goroutine at a time may read, and one may write.
type conn struct {
	net.Conn
	raw                         syscall.RawConn
	readCallback, writeCallback func(descriptor uintptr) (isDone bool)

	// These are the arguments and results of the callbacks, which a closure would allocate for each call.
	readBuffer, writeBuffer []byte
	readCount, writeCount   int
	readError               error
	writeErrno              syscall.Errno
}

// WrapConn keeps a TCP connection from waking the runtime's monitor thread. It returns any other connection as it is.
func WrapConn(original net.Conn) net.Conn {
	if socket, isTCP := original.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			wrapped := &conn{Conn: original, raw: raw}
			wrapped.readCallback, wrapped.writeCallback = wrapped.readDescriptor, wrapped.writeDescriptor
			return wrapped
		}
	}
	return original
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) readDescriptor(descriptor uintptr) (isDone bool) {
	c.readCount, c.readError = ReadStream(descriptor, c.readBuffer)
	return !errors.Is(c.readError, syscall.EAGAIN)
}

func (c *conn) writeDescriptor(descriptor uintptr) (isDone bool) {
	c.writeCount, c.writeErrno = WriteChunk(descriptor, c.writeBuffer)
	return c.writeErrno != syscall.EAGAIN
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.readBuffer = buffer
	err := c.raw.Read(c.readCallback)
	c.readBuffer = nil
	if err != nil {
		return 0, err
	}
	if c.readError == nil || errors.Is(c.readError, io.EOF) {
		return c.readCount, c.readError
	}
	return 0, c.wrapError("read", c.readError)
}

// wrapError gives a failed system call the type that package net does, by which callers recognize a disconnection.
func (c *conn) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Write(data []byte) (int, error) {
	defer func() { c.writeBuffer = nil }()
	for c.writeBuffer = data; len(c.writeBuffer) > 0; c.writeBuffer = c.writeBuffer[c.writeCount:] {
		if err := c.raw.Write(c.writeCallback); err != nil || c.writeErrno != 0 {
			return len(data) - len(c.writeBuffer), cmp.Or(err, c.wrapError("write", os.NewSyscallError("write", c.writeErrno)))
		}
	}
	return len(data), nil
}
