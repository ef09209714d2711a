package client

import (
	"context"
	"runtime"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// measureSchedulingDelay returns how long a runnable goroutine of this process now waits for a CPU.
func measureSchedulingDelay() time.Duration {
	startTime := time.Now()
	runtime.Gosched()
	return time.Since(startTime)
}

// requestHedgePermit returns a channel that is closed once this process's own scheduling delay no longer
// explains that an attempt has run for hedgeDelay. When thousands of its clients reconnect at once, their
// handshakes wait for the same CPUs. If each of them hedged, all would reach connectTimeout, and start again.
func requestHedgePermit(ctx context.Context, hedgeDelay time.Duration, measureDelay func() time.Duration) <-chan struct{} {
	permit := make(chan struct{})
	go func() {
		for startTime := time.Now().Add(-hedgeDelay); handshakeWakeupCount*measureDelay() > time.Since(startTime); {
			if !notify.Sleep(ctx, hedgeDelay) {
				return
			}
		}
		close(permit)
	}()
	return permit
}
