package transport

import (
	"runtime"
	"testing"
)

func measureLiveHeapBytes() int64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func queueCopiedBytes(t *testing.T, conn *Conn, byteCount int) {
	payload := make([]byte, 1000-frameHeaderBytes)
	for range byteCount / 1000 {
		requireError(t, conn.Queue(1, payload), nil)
	}
}

// acceptBytes acts as a kernel that accepts byteCount queued bytes.
func acceptBytes(conn *Conn, byteCount int) {
	conn.sender.takeQueue()
	conn.sender.finishWrite(byteCount)
}

func TestStalledConnectionsHoldLittleMoreThanTheirQueuedBytes(t *testing.T) {
	const connCount, burstBytes, stalledBytes, maxBytesPerConn = 100, 800_000, 1000, 2*nextBlockBytes + 8<<10
	for name, stallConn := range map[string]func(stalled, busy *Conn){
		"after the burst of another connection": func(stalled, busy *Conn) {
			queueCopiedBytes(t, busy, burstBytes)
			acceptBytes(busy, burstBytes)
			queueCopiedBytes(t, stalled, stalledBytes)
		},
		"at the end of its own burst": func(stalled, _ *Conn) {
			queueCopiedBytes(t, stalled, burstBytes)
			acceptBytes(stalled, burstBytes-stalledBytes)
		},
	} {
		conns := make([]*Conn, connCount+1)
		for i := range conns {
			conns[i], _ = newConnPair(t)
		}
		previousBytes := measureLiveHeapBytes()
		for _, conn := range conns[1:] {
			stallConn(conn, conns[0])
		}
		if heldBytes := (measureLiveHeapBytes() - previousBytes) / connCount; heldBytes > maxBytesPerConn {
			t.Errorf("a connection that stalls %s holds %d bytes for %d queued bytes, expected at most %d", name, heldBytes, stalledBytes, maxBytesPerConn)
		}
		runtime.KeepAlive(conns)
	}
}
