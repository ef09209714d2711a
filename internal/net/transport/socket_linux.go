package transport

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// platformState lets readSocket and writeSocket run without an allocation.
type platformState struct {
	readCallback func(descriptor uintptr) bool
	readError    error

	writeCallback func(descriptor uintptr) bool
	write         socketWrite
}

// socketWrite holds the arguments and results of writeDescriptor. The flushing goroutine owns it.
type socketWrite struct {
	chunks                [][]byte
	mayBlock, hasDeadline bool
	count                 int
	errno                 syscall.Errno
}

func (c *Conn) initializePlatform() {
	c.platform.readCallback, c.platform.writeCallback = c.readDescriptor, c.writeDescriptor
}

// readSocket waits for data, and extends the pending bytes with one read.
func (c *Conn) readSocket() error {
	if c.readBufferedPlaintext() {
		return nil
	}
	if err := c.raw.Read(c.platform.readCallback); err != nil {
		return err
	}
	return c.platform.readError
}

// readDescriptor returns false if the socket has no data.
func (c *Conn) readDescriptor(descriptor uintptr) (isDone bool) {
	// A TLS session that has failed returns its error without a read, and no poll event would follow.
	isDone = true
	c.platform.readError = c.extendPending(func(target []byte) (int, error) {
		count, err := rawsocket.ReadStream(descriptor, target)
		isDone = !errors.Is(err, syscall.EAGAIN)
		return count, err
	})
	return isDone
}

// writeSocket writes a prefix of chunks. Unless mayBlock is true, that prefix may be empty.
func (c *Conn) writeSocket(chunks [][]byte, mayBlock bool) (int, error) {
	write := &c.platform.write
	*write = socketWrite{chunks: chunks, mayBlock: mayBlock}
	err := c.raw.Write(c.platform.writeCallback)
	if err == nil && write.hasDeadline {
		err = c.socket.SetWriteDeadline(time.Time{})
	}
	if write.errno != 0 && write.errno != syscall.EAGAIN {
		return 0, os.NewSyscallError("writev", write.errno)
	}
	c.sentBytes.Add(uint64(max(write.count, 0)))
	return write.count, err
}

// writeDescriptor returns false to wait until the socket is writable.
func (c *Conn) writeDescriptor(descriptor uintptr) (isDone bool) {
	write := &c.platform.write
	if len(write.chunks) == 1 {
		write.count, write.errno = rawsocket.WriteChunk(descriptor, write.chunks[0])
	} else {
		write.count, write.errno = rawsocket.WriteChunks(descriptor, write.chunks)
	}
	if write.errno != syscall.EAGAIN || !write.mayBlock {
		return true
	}
	if !write.hasDeadline {
		write.hasDeadline = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) == nil
	}
	return false
}

// GetStreamProgress returns the kernel's counters, or zeros for a closed connection.
func (c *Conn) GetStreamProgress() (progress StreamProgress) {
	_ = c.raw.Control(func(descriptor uintptr) {
		unacknowledgedBytes, queueError := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		unreadBytes, unreadError := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
		info, infoError := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if queueError == nil && unreadError == nil && infoError == nil {
			progress = StreamProgress{
				WrittenBytes:      info.Bytes_acked + uint64(unacknowledgedBytes),
				AcknowledgedBytes: info.Bytes_acked,
				ReceivedBytes:     info.Bytes_received,
				UnreadBytes:       unreadBytes,
				ReceiveIdleTime:   time.Duration(info.Last_data_recv) * time.Millisecond,
			}
		}
	})
	return progress
}

// isConnected reports whether the kernel has completed the connect of raw.
func isConnected(raw syscall.RawConn) (hasPeer bool) {
	_ = raw.Control(func(descriptor uintptr) { // Fails only on a closed socket.
		_, err := unix.Getpeername(int(descriptor))
		hasPeer = err == nil
	})
	return hasPeer
}

// deferPortSelection lets connect choose the local port. A plain bind reserves a port for all
// destinations, and thousands of connections from one address would exhaust the ephemeral range.
func deferPortSelection(_, _ string, raw syscall.RawConn) error {
	return SetSocketOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// SetSocketOption sets an integer socket option.
func SetSocketOption(raw syscall.RawConn, level, option, value int) error {
	var optionError error
	if err := raw.Control(func(descriptor uintptr) { optionError = unix.SetsockoptInt(int(descriptor), level, option, value) }); err != nil {
		return err
	}
	return os.NewSyscallError("setsockopt", optionError)
}

// copyUserTimeout gives target the TCP_USER_TIMEOUT of source.
func copyUserTimeout(target, source syscall.RawConn) error {
	const level, option = unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT
	var value int
	var optionError error
	if err := source.Control(func(descriptor uintptr) { value, optionError = unix.GetsockoptInt(int(descriptor), level, option) }); err != nil || optionError != nil {
		return errors.Join(err, optionError)
	}
	return SetSocketOption(target, level, option, value)
}
