package transport

import (
	"bytes"
	"runtime"
	"testing"
	"weak"
)

func TestCopiedFrameDoesNotKeepItsReadInMemory(t *testing.T) {
	for _, isCopied := range []bool{false, true} {
		_, conn := newConnPair(t)
		payload := bytes.Repeat([]byte("x"), 500)
		conn.receiver.pending = bytes.Repeat(encodeFrame(1, payload), 2)
		conn.receiver.allocatedBytes = len(conn.receiver.pending)
		read := weak.Make(&conn.receiver.pending[0])
		if isCopied {
			conn.CopyNextFrames()
		}
		kept, err := conn.Receive()
		requireError(t, err, nil)
		_, err = conn.Receive()
		requireError(t, err, nil)
		runtime.GC()
		if isFreed := read.Value() == nil; isFreed != isCopied {
			t.Errorf("the read is freed: %t, expected %t", isFreed, isCopied)
		}
		if !bytes.Equal(kept.Payload, payload) {
			t.Errorf("the payload is %q, expected %q", kept.Payload, payload)
		}
	}
}
