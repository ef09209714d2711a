package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedTimeoutIsWithinItsErrorBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, callCount = 10 * time.Second, 100
		var shared sharedTimeout
		contexts := make(map[context.Context]bool)
		for range callCount {
			ctx, cancel := shared.deriveContext(t.Context(), timeout)
			deadline, _ := ctx.Deadline()
			if remaining := time.Until(deadline); ctx.Err() != nil || remaining > timeout || remaining < timeout-timeout/maxTimeoutGroups {
				t.Fatalf("a new context has %s remaining and the error %v, expected nearly %s", remaining, ctx.Err(), timeout)
			}
			contexts[ctx] = true
			cancel()
			time.Sleep(time.Millisecond)
		}
		if len(contexts) > callCount/10 {
			t.Errorf("%d calls used %d contexts, expected at most %d", callCount, len(contexts), callCount/10)
		}
	})
}

func TestSharedTimeoutKeepsCancellationsApart(t *testing.T) {
	var shared sharedTimeout
	for cancelledIndex := range 2 {
		shared.current.Store(nil)
		var contexts [2]context.Context
		for index := range contexts {
			parent, cancelParent := context.WithCancel(t.Context())
			t.Cleanup(cancelParent)
			if contexts[index], _ = shared.deriveContext(parent, time.Hour); index == cancelledIndex {
				cancelParent()
			}
		}
		for index, ctx := range contexts {
			if isCancelled := ctx.Err() != nil; isCancelled != (index == cancelledIndex) {
				t.Errorf("context %d has the error %v after the cancellation of parent %d", index, ctx.Err(), cancelledIndex)
			}
		}
	}
}
