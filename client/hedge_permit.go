package client

import "context"

const maxHedgingCount = 64

// hedgeSlots is shared by all clients of the process. When thousands reconnect at once, their handshakes
// wait for the same CPUs. If each of them hedged, all would reach connectTimeout, and start again.
var hedgeSlots = make(chan struct{}, maxHedgingCount)

// requestHedgePermit returns a channel that is closed once the caller holds one of slots, which it does until ctx ends.
func requestHedgePermit(ctx context.Context, slots chan struct{}) <-chan struct{} {
	permit := make(chan struct{})
	go func() {
		select {
		case slots <- struct{}{}:
			close(permit)
			<-ctx.Done()
			<-slots
		case <-ctx.Done():
		}
	}()
	return permit
}
