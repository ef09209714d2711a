package httpapi

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawSyscallConn reads and writes with RawSyscall, which is safe on a non-blocking socket.
// One goroutine at a time may use it.
type rawSyscallConn struct {
	net.Conn
	raw      syscall.RawConn
	callback func(descriptor uintptr) (isDone bool)

	// These are the arguments and results of callback, which a closure would allocate for each call.
	number uintptr
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

// bypassMonitorThread keeps a TCP connection from waking the runtime's monitor thread, which takes
// a sixth of the CPU time of a process that handles one packet at a time.
func bypassMonitorThread(conn net.Conn) net.Conn {
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			wrapped := &rawSyscallConn{Conn: conn, raw: raw}
			wrapped.callback = wrapped.makeSyscall
			return wrapped
		}
	}
	return conn
}

func (c *rawSyscallConn) makeSyscall(descriptor uintptr) (isDone bool) {
	c.count, _, c.errno = syscall.RawSyscall(c.number, descriptor, uintptr(unsafe.Pointer(&c.buffer[0])), uintptr(len(c.buffer)))
	return c.errno != syscall.EAGAIN
}

func (c *rawSyscallConn) Read(buffer []byte) (int, error) {
	c.number, c.buffer = syscall.SYS_READ, buffer
	if err := c.raw.Read(c.callback); err != nil || c.errno != 0 {
		return 0, cmp.Or(err, os.NewSyscallError("read", c.errno))
	}
	if c.count == 0 {
		return 0, io.EOF
	}
	return int(c.count), nil
}

func (c *rawSyscallConn) Write(data []byte) (int, error) {
	for c.number, c.buffer = syscall.SYS_WRITE, data; len(c.buffer) > 0; c.buffer = c.buffer[c.count:] {
		if err := c.raw.Write(c.callback); err != nil || c.errno != 0 {
			return len(data) - len(c.buffer), cmp.Or(err, os.NewSyscallError("write", c.errno))
		}
	}
	return len(data), nil
}
