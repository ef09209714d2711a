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

// GetSegmentCounts returns how many segments with data the kernel has sent, and how many of them were
// retransmissions that the peer has not reported as duplicates, on all streams. Both are 0 for a closed connection.
func (c *Conn) GetSegmentCounts() (sentCount, lostCount uint32) {
	_ = c.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentCount, lostCount = info.Data_segs_out, info.Total_retrans-info.Dsack_dups
		}
	})
	for _, stripe := range c.stripes.listStripes() {
		stripeSentCount, stripeLostCount := stripe.GetSegmentCounts()
		if sentCount == 0 || stripeSentCount == 0 {
			return 0, 0 // A partial sum would be lower than the previous result.
		}
		sentCount, lostCount = sentCount+stripeSentCount, lostCount+stripeLostCount
	}
	return sentCount, lostCount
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
