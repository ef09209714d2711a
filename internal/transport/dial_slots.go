package transport

import (
	"context"
	"sync"
	"time"
)

const (
	// dialSlotCount is the number of Raft connections that a voter opens to another.
	dialSlotCount = 2
	// dialSlotTimeout keeps a handshake whose packets were lost from delaying the next one.
	dialSlotTimeout = 200 * time.Millisecond
)

// acquireDialSlot limits the concurrent TLS handshakes to address. A voter starts another dial every
// 25 ms until one succeeds. On a busy host each handshake then slows the others, and none ever finishes.
func (s *Security) acquireDialSlot(ctx context.Context, address string) (release func(), err error) {
	stored, _ := s.dialSlots.LoadOrStore(address, make(chan struct{}, dialSlotCount))
	slots := stored.(chan struct{})
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	release = sync.OnceFunc(func() { <-slots })
	time.AfterFunc(dialSlotTimeout, release)
	return release, nil
}
