// Package rawtimer is a timer that the Go runtime does not know, for deadlines that are mostly postponed.
//
// The runtime wakes at the original time of a postponed timer, and each of its timers wakes the monitor
// thread twice. That was two thirds of an idle gateway's wake-ups; see journal/decisions/gossip-cost.md.
package rawtimer

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// Timer is a timerfd in the runtime's network poller. It is safe for concurrent use.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// New returns a Timer that is not set. A goroutine calls callback after each expiry, until Close.
func New(callback func()) (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Timer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.raw, _ = t.file.SyscallConn() // Fails only on a nil file.
	go func() {
		var expiryCount [8]byte
		hasExpired := func(descriptor uintptr) bool {
			_, errno := rawsocket.ReadPacket(descriptor, expiryCount[:])
			return errno == 0
		}
		for t.raw.Read(hasExpired) == nil {
			callback()
		}
	}()
	return t, nil
}

// Reset replaces the expiry time. A callback for the previous one may still follow. After Close it has no effect.
func (t *Timer) Reset(delay time.Duration) {
	_ = t.raw.Control(func(descriptor uintptr) {
		// A delay of 0 would disarm the timer.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))}
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Close does not wait for a callback that has started.
func (t *Timer) Close() { _ = t.file.Close() }
