package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowHandshakesStartFewOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), connectTimeout-time.Millisecond)
		defer cancel()
		var attemptCount atomic.Int64
		_, err := newServerSet(t.Context(), Config{}).connectToFirst(ctx, make([]server, maxDiscoveredServers), func(context.Context, string) (*session, error) {
			attemptCount.Add(1)
			<-t.Context().Done()
			return nil, ErrUnreachable
		})
		if err == nil || attemptCount.Load() != 5 {
			t.Errorf("connectToFirst made %d attempts and returned %v, expected 5 attempts and an error", attemptCount.Load(), err)
		}
	})
}
