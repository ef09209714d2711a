package client

import "context"

const (
	maxHedgingCount   = 64
	maxComparingCount = 256
)

// hedgeSlots is shared by all clients of the process. When thousands reconnect at once, their handshakes
// wait for the same CPUs. If each of them hedged, all would reach connectTimeout, and start again.
var hedgeSlots = make(chan struct{}, maxHedgingCount)

// comparisonSlots bounds the comparisons of the process that are dialing. A process that lacks CPU sees late pings
// on all its sessions, and their dials would use up the remaining CPU. A comparison may also wait for one of hedgeSlots.
var comparisonSlots = make(chan struct{}, maxComparingCount)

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
