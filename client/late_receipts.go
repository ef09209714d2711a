package client

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	// lateReceiptRetention bounds the age of a kept receipt. It outlasts the backoff of an application that retries.
	lateReceiptRetention = 30 * time.Second
	// maxLateReceiptCount bounds their memory, at about 200 bytes and a request ID each.
	maxLateReceiptCount = 1 << 17
)

// lateReceipts keeps the receipts that arrive after their calls have ended, for the callers' retries. If a backlog
// saturates the client's CPUs, no reply is read in time, so a retry that needed another one would never succeed.
// It has no mutex, for which the session's receiving goroutine would queue behind all callers.
type lateReceipts struct {
	// current is nil in ordinary use. It is dropped lateReceiptRetention after its creation.
	current atomic.Pointer[lateReceiptTable]
}

type lateReceiptTable struct {
	// byRequestID holds values of the type *lateReceipt.
	byRequestID sync.Map
	count       atomic.Int64
	// expiryTime is checked by each lookup, because a timer can be late.
	expiryTime time.Time
}

type lateReceipt struct {
	receipt       Receipt
	after         string
	payloadDigest [sha256.Size]byte
}

func (r *lateReceipts) storeReceipt(request *event.Append, receipt Receipt) {
	table := r.current.Load()
	if table == nil {
		table = &lateReceiptTable{expiryTime: time.Now().Add(lateReceiptRetention)}
		r.current.Store(table)
		time.AfterFunc(lateReceiptRetention, func() { r.current.Store(nil) })
	}
	if table.count.Load() >= maxLateReceiptCount {
		return
	}
	receipt.Duplicate = true // A server would answer the retry so.
	late := &lateReceipt{receipt: receipt, after: request.After, payloadDigest: sha256.Sum256(request.Payload)}
	if _, exists := table.byRequestID.LoadOrStore(request.RequestID, late); !exists {
		table.count.Add(1)
	}
}

// takeReceipt removes the receipt of the request ID, and returns it only if request repeats that append exactly.
func (r *lateReceipts) takeReceipt(request *event.Append) (receipt Receipt, isFound bool) {
	table := r.current.Load()
	if table == nil || time.Now().After(table.expiryTime) {
		return Receipt{}, false
	}
	value, exists := table.byRequestID.LoadAndDelete(request.RequestID)
	if !exists {
		return Receipt{}, false
	}
	table.count.Add(-1)
	if late := value.(*lateReceipt); late.after == request.After && late.payloadDigest == sha256.Sum256(request.Payload) {
		return late.receipt, true
	}
	return Receipt{}, false
}
