package cli

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// outputQueue is a pipe or a socket, whose unread bytes are lost when the consumer exits.
type outputQueue struct {
	descriptor int
	isSocket   bool
}

// findOutputQueue returns nil for any other output.
func findOutputQueue(output io.Writer) *outputQueue {
	if file, mode := inspectFile(output); mode == os.ModeNamedPipe || mode == os.ModeSocket {
		return &outputQueue{descriptor: int(file.Fd()), isSocket: mode == os.ModeSocket}
	}
	return nil
}

// inspectFile returns the type of stream, which is os.ModeIrregular unless it is an open file.
func inspectFile(stream any) (*os.File, os.FileMode) {
	if file, isFile := stream.(*os.File); isFile {
		if info, err := file.Stat(); err == nil {
			return file, info.Mode().Type()
		}
	}
	return nil, os.ModeIrregular
}

// isNetworkSocket reports whether the queue empties when the peer's kernel, and not the consumer, has the bytes.
func (q *outputQueue) isNetworkSocket() bool {
	domain, err := unix.GetsockoptInt(q.descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	return q.isSocket && (err != nil || domain != unix.AF_UNIX)
}

// waitForClose reports whether the consumer has closed its end within timeout.
func (q *outputQueue) waitForClose(timeout time.Duration) bool {
	descriptors := []unix.PollFd{{Fd: int32(q.descriptor)}}
	for deadline := time.Now().Add(timeout); ; {
		remaining := unix.NsecToTimespec(max(time.Until(deadline), 0).Nanoseconds())
		if _, err := unix.Ppoll(descriptors, &remaining, nil); !errors.Is(err, unix.EINTR) {
			return descriptors[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
		}
	}
}

// waitUntilEmpty returns syscall.EPIPE if the consumer closes its end first.
func (q *outputQueue) waitUntilEmpty() error {
	request := uint(unix.TIOCINQ)
	if q.isSocket {
		request = unix.SIOCOUTQ
	}
	for startTime, isClosed := time.Now(), false; ; {
		unreadBytes, err := unix.IoctlGetInt(q.descriptor, request)
		switch {
		case err != nil:
			return os.NewSyscallError("count the unread bytes of the output", err)
		case unreadBytes == 0 && q.isSocket:
			return q.checkSocketError()
		case unreadBytes == 0:
			return nil
		case isClosed:
			return syscall.EPIPE
		}
		isClosed = q.waitForClose(min(max(time.Since(startTime)/8, minQueuePollInterval), maxQueuePollInterval))
	}
}

// checkSocketError detects a peer that closed with unread bytes, which empties the queue too.
func (q *outputQueue) checkSocketError() error {
	if code, err := unix.GetsockoptInt(q.descriptor, unix.SOL_SOCKET, unix.SO_ERROR); err != nil || code != 0 {
		return syscall.EPIPE
	}
	return nil
}
