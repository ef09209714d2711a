package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// IsLocal reports whether the peer is on this host.
func (c *Conn) IsLocal() bool {
	remote := c.socket.RemoteAddr().(*net.TCPAddr).IP
	return remote.IsLoopback() || remote.Equal(c.socket.LocalAddr().(*net.TCPAddr).IP)
}

// GetKernelSilence returns how overdue the peer kernel's acknowledgement is, given that the caller
// wrote sinceWrite ago. It is not positive while the peer's process is merely paused: its kernel
// then acknowledges all that is in flight, and closes the window.
func (c *Conn) GetKernelSilence(sinceWrite time.Duration) (silence time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { // Fails only on a closed socket, which Receive reports.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Unacked > 0 {
			silence = min(sinceWrite, time.Duration(info.Last_ack_recv)*time.Millisecond) - 2*time.Duration(info.Rtt)*time.Microsecond
		}
	})
	return silence
}
