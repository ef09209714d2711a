package client_test

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestSlowServerIsReachedBesideAFastLaggingOne(t *testing.T) {
	t.Parallel()
	lagging := startServer(t, servicetest.FillLog(t, 2, 1, 1).NewBackend())
	link := startLateProxy(t, startServer(t, servicetest.FillLog(t, 3, 1, 1).NewBackend()).address)
	link.replyDelay.Store(int64(200 * time.Millisecond))
	config := moveConfig
	config.Timeout = 2 * time.Minute // On busy CPUs several handshakes may exceed the longest hedge delay.
	cluster := newClient(t, config, link.address, lagging.address)
	page, err := cluster.Read(t.Context(), client.ReadRequest{Consistency: client.ConsistencyFollower, MinEndOffset: 3})
	if err != nil || page.NextOffset != 3 {
		t.Fatalf("the page ends at %d, expected 3, error %v", page.NextOffset, err)
	}
}
