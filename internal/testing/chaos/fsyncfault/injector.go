// Package fsyncfault stalls or fails the fsync and fdatasync calls of an unmodified child
// process, through seccomp user notifications. It needs no privilege, and intercepts no other
// system call.
package fsyncfault

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Mode is what happens to an intercepted call.
type Mode uint8

// The modes.
const (
	// Pass lets the call proceed.
	Pass Mode = iota
	// Stall blocks the call until the mode changes.
	Stall
	// Fail makes the call return EIO.
	Fail
)

// notification is struct seccomp_notif.
type notification struct {
	id uint64
	_  [72]byte
}

// response is struct seccomp_notif_resp.
type response struct {
	id           uint64
	_            int64
	negatedErrno int32
	flags        uint32
}

// Injector controls the processes that run its wrapped commands. It is safe for concurrent use.
type Injector struct {
	socket     *net.UnixConn
	executable string

	mutex sync.Mutex
	mode  Mode
	// stalledIDs holds the unanswered notifications of each listener.
	stalledIDs map[int][]uint64
	faultCount int
}

// NewInjector returns an Injector in mode Pass.
func NewInjector() (*Injector, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "@quorlog-chaos-" + rand.Text()})
	if err != nil {
		return nil, err
	}
	injector := &Injector{socket: socket, executable: executable, stalledIDs: map[int][]uint64{}}
	go injector.receiveListeners()
	return injector, nil
}

// WrapCommand returns a command that runs command under the injector, in the same process.
// command[0] must be a path. See IsWrapper.
func (i *Injector) WrapCommand(command []string) []string {
	return append([]string{i.executable, wrapperArgument, i.socket.LocalAddr().String()}, command...)
}

// Close makes later wrapped commands fail. Running ones are served until they exit.
func (i *Injector) Close() error { return i.socket.Close() }

// SetMode applies mode to the stalled calls and to all later ones.
func (i *Injector) SetMode(mode Mode) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.mode = mode
	i.handleStalledCalls(mode)
}

// ContinueStalledCalls lets the calls that are stalled now proceed, and keeps the mode for later ones.
func (i *Injector) ContinueStalledCalls() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.handleStalledCalls(Pass)
}

func (i *Injector) handleStalledCalls(mode Mode) {
	stalledIDs := i.stalledIDs
	i.stalledIDs = map[int][]uint64{}
	for listener, ids := range stalledIDs {
		for _, id := range ids {
			i.handleCall(listener, id, mode)
		}
	}
}

// HasStalledCall reports whether a call is stalled now.
func (i *Injector) HasStalledCall() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.stalledIDs) > 0
}

// CountFaults returns how many calls were stalled or failed.
func (i *Injector) CountFaults() int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.faultCount
}

func (i *Injector) receiveListeners() {
	control := make([]byte, unix.CmsgSpace(4))
	for {
		_, controlLength, _, _, err := i.socket.ReadMsgUnix(make([]byte, 1), control)
		if err != nil {
			return
		}
		// A message that does not parse has no listener to serve.
		messages, _ := unix.ParseSocketControlMessage(control[:controlLength])
		for _, message := range messages {
			listeners, _ := unix.ParseUnixRights(&message)
			for _, listener := range listeners {
				go i.serveListener(listener)
			}
		}
	}
}

// serveListener returns when the listener's process has exited.
func (i *Injector) serveListener(listener int) {
	for {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(descriptors, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || descriptors[0].Revents&unix.POLLHUP != 0 {
			break
		}
		var received notification
		if callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&received)) == 0 {
			i.mutex.Lock()
			i.handleCall(listener, received.id, i.mode)
			i.mutex.Unlock()
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.stalledIDs, listener)
	unix.Close(listener)
}

func (i *Injector) handleCall(listener int, id uint64, mode Mode) {
	answer := response{id: id}
	switch mode {
	case Pass:
		answer.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	case Fail:
		i.faultCount++
		answer.negatedErrno = -int32(unix.EIO)
	case Stall:
		i.faultCount++
		i.stalledIDs[listener] = append(i.stalledIDs[listener], id)
		return
	}
	// This fails if a signal has killed the caller, or has restarted the call under a new ID.
	_ = callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
}

func callIoctl(listener int, request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}
