package client

import "time"

// sendWindow bounds the bytes that are on their way to the server. It stays at maxWindowBytes until callers
// stop waiting for sent appends. A backlog then waits in the sender, which can drop it, and not in sockets.
type sendWindow struct{ byteCount int64 }

// recordAbandonment takes an attempt that was not answered in time. Its reply makes room for no other.
func (w *sendWindow) recordAbandonment(attemptBytes int, unconfirmedBytes int64) {
	w.byteCount = max(min(w.byteCount, unconfirmedBytes)-int64(attemptBytes), minWindowBytes)
}

// recordReceipt doubles the window in each round trip while that is far below the timeout, and otherwise adds an eighth.
func (w *sendWindow) recordReceipt(attemptBytes int, latency, timeout time.Duration) {
	if latency > timeout/4 {
		attemptBytes /= 8
	}
	w.byteCount = min(w.byteCount+int64(attemptBytes), maxWindowBytes)
}
