package rawtimer

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Pacer makes a process with one thread serve its sockets in rounds. Each packet would otherwise wake
// that thread, which costs five times as much as reading it. One goroutine at a time may use a Pacer.
type Pacer struct {
	// file is an eventfd. Each write puts it at the end of the ready list of the runtime's poller.
	file         *os.File
	raw          syscall.RawConn
	isSignalled  bool
	pollCallback func(descriptor uintptr) (isDone bool)
}

// NewPacer returns a Pacer, which the caller must close.
func NewPacer() (*Pacer, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	p := &Pacer{file: os.NewFile(uintptr(descriptor), "eventfd")}
	p.raw, _ = p.file.SyscallConn() // Fails only on a nil file.
	p.pollCallback = p.signalOnce
	return p, nil
}

// RunRoundAfter sleeps for delay without telling the runtime, so that no goroutine runs meanwhile. It then lets the goroutine
// of each readable socket run, and those that they start. It returns the time at which the sleep ended.
//
// runtime.Gosched cannot run such a round: a goroutine that has yielded keeps the runtime from polling, and resumes after at most 61 others.
func (p *Pacer) RunRoundAfter(delay time.Duration) (roundStart clock.Instant) {
	if delay > 0 {
		duration := unix.NsecToTimespec(delay.Nanoseconds())
		_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0) // A signal only ends it early.
	}
	roundStart = clock.Now()
	// The first wait ends with the poll that finds the last of those sockets. The runtime polls again only when nothing is runnable.
	for range 2 {
		p.isSignalled = false
		_ = p.raw.Read(p.pollCallback) // Fails only after Close.
	}
	return roundStart
}

func (p *Pacer) signalOnce(descriptor uintptr) (isDone bool) {
	if isDone, p.isSignalled = p.isSignalled, true; !isDone {
		increment := uint64(1)
		_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
	return isDone
}

// Close releases the descriptor. Later rounds do not wait for other goroutines.
func (p *Pacer) Close() { _ = p.file.Close() }
