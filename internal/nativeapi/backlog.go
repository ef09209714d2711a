package nativeapi

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// markerSpacingBytes keeps the system call of a marker rare.
	markerSpacingBytes = 64 << 10
	// assumedBacklogBytes is what a client is taken to have sent while its socket is not empty.
	// Most of a backlog is in the client's own buffers, where a member cannot measure it.
	assumedBacklogBytes = 2 << 20
	// frameOverheadBytes accounts for the cost of a request that does not depend on its size.
	frameOverheadBytes = 512
	// overloadDelay empties the socket before its buffer fills, where the kernel would drop packets.
	overloadDelay = 20 * time.Millisecond
)

// socketBacklog finds a client that sends faster than its connection is served. A marker finishes
// when the socket is empty, or after assumedBacklogBytes.
type socketBacklog struct {
	budget.QueueDelay
	// bytesToMarker is not positive once the marker has finished.
	bytesToMarker int
}

func (b *socketBacklog) consumeFrame(conn *transport.Conn, frame transport.Frame, now clock.Instant) {
	hasMarker := b.bytesToMarker > 0
	b.bytesToMarker -= len(frame.Payload) + frameOverheadBytes
	if !hasMarker && b.bytesToMarker < -markerSpacingBytes {
		hasMarker, b.bytesToMarker = b.StartMarker(now, overloadDelay), assumedBacklogBytes
	}
	if hasMarker && (b.bytesToMarker <= 0 || !conn.HasBufferedFrame() && countUnreadBytes(conn) == 0) {
		b.FinishMarker(now)
		b.bytesToMarker = 0
	}
}

// countUnreadBytes returns 0 for a closed connection.
func countUnreadBytes(conn *transport.Conn) (byteCount int) {
	_ = conn.SyscallConn().Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return byteCount
}
