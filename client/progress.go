package client

import (
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/transport"
)

// streamProgress holds the kernel's byte counters of a TCP connection.
type streamProgress struct {
	writtenBytes, acknowledgedBytes, receivedBytes uint64
}

// getStreamProgress returns zeros for a closed connection.
func getStreamProgress(conn *transport.Conn) (progress streamProgress) {
	_ = conn.SyscallConn().Control(func(descriptor uintptr) {
		unacknowledgedBytes, queueError := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		info, infoError := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if queueError == nil && infoError == nil {
			progress = streamProgress{
				writtenBytes:      info.Bytes_acked + uint64(unacknowledgedBytes),
				acknowledgedBytes: info.Bytes_acked,
				receivedBytes:     info.Bytes_received,
			}
		}
	})
	return progress
}
