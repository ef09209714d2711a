package loadgen

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// polledSocket is a syscall.RawConn that the Go runtime does not poll, so that a reply wakes no
// goroutine and no thread other than its shard's.
type polledSocket struct {
	file *os.File
	raw  syscall.RawConn
	// isReadable permits one read. The poller is level-triggered, so no read has to find the socket empty.
	isReadable bool
	// write is the argument of Write, and writeCallback is repeatWrite. A closure would be allocated for each write.
	write         func(descriptor uintptr) (isDone bool)
	writeCallback func(descriptor uintptr)
}

// adoptSocket moves the connection of socket to s, and closes socket.
func (s *polledSocket) adoptSocket(socket *net.TCPConn) (syscall.RawConn, error) {
	defer socket.Close()
	original, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlErr := original.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("duplicate a socket", err)); err != nil {
		return nil, err
	}
	// os.NewFile gives the runtime any descriptor that is non-blocking at that moment.
	blockingErr := unix.SetNonblock(duplicate, false)
	s.file, s.writeCallback = os.NewFile(uintptr(duplicate), "socket"), s.repeatWrite
	s.raw, err = s.file.SyscallConn()
	if err = errors.Join(err, blockingErr, unix.SetNonblock(duplicate, true)); err != nil {
		s.file.Close()
	}
	return s, err
}

// Control implements syscall.RawConn.
func (s *polledSocket) Control(control func(descriptor uintptr)) error { return s.raw.Control(control) }

// Read implements syscall.RawConn, but returns syscall.EAGAIN instead of waiting.
func (s *polledSocket) Read(read func(descriptor uintptr) (isDone bool)) error {
	// Only the reading goroutine closes the socket, so the descriptor needs no reference count here.
	wasReadable := s.isReadable
	if s.isReadable = false; !wasReadable || !read(s.file.Fd()) {
		return syscall.EAGAIN
	}
	return nil
}

// Write implements syscall.RawConn. One goroutine at a time may call it.
func (s *polledSocket) Write(write func(descriptor uintptr) (isDone bool)) error {
	s.write = write
	return s.Control(s.writeCallback)
}

func (s *polledSocket) repeatWrite(descriptor uintptr) {
	for !s.write(descriptor) {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, -1) // The next write reports any error.
	}
}

// shutDown interrupts Write, and makes the poller report the end of the stream.
func (s *polledSocket) shutDown() {
	_ = s.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) }) // It fails only if the connection has ended.
}

func (s *polledSocket) close() {
	s.shutDown()
	s.file.Close()
}

// polledStream reads and writes the bytes of a polledSocket.
type polledStream struct {
	socket polledSocket
}

func (s *polledStream) Read(buffer []byte) (count int, err error) {
	if pollErr := s.socket.Read(func(descriptor uintptr) bool {
		count, err = unix.Read(int(descriptor), buffer)
		return true
	}); pollErr != nil {
		return 0, pollErr
	}
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return max(count, 0), err
}

func (s *polledStream) Write(data []byte) (writtenBytes int, err error) {
	closedErr := s.socket.Write(func(descriptor uintptr) bool {
		var count int
		if count, err = unix.Write(int(descriptor), data[writtenBytes:]); err != nil {
			return !errors.Is(err, syscall.EAGAIN)
		}
		writtenBytes += count
		return writtenBytes == len(data)
	})
	return writtenBytes, errors.Join(closedErr, err)
}
