package loadgen

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// poller finds the readable sockets of one shard.
type poller struct {
	descriptor int
	events     [catchUpStepOperations]unix.EpollEvent
}

func (p *poller) open() (err error) {
	p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return os.NewSyscallError("epoll_create1", err)
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

func (p *poller) addSocket(socket *polledSocket, producerIndex int) error {
	registration := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(producerIndex)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, int(socket.file.Fd()), &registration))
}

// removeSocket must precede the socket's close, which a blocked write can delay.
func (p *poller) removeSocket(socket *polledSocket) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, int(socket.file.Fd()), nil) // It cannot fail after addSocket.
}

// listReadable does not block. The Fd of each event is a producer index.
func (p *poller) listReadable(maxCount int) []unix.EpollEvent {
	count, _ := unix.EpollWait(p.descriptor, p.events[:maxCount], 0) // After an interruption, the next call has the events.
	return p.events[:max(count, 0)]
}

// waitUntilReadable takes a timeout of any precision. That of epoll_wait, and of an idle Go
// runtime's timers, is a millisecond, which would count as latency.
func (p *poller) waitUntilReadable(timeout time.Duration) {
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(timeout))), nil) // An early return is harmless.
}
