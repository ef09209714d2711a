package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestOnlyTheContextInterruptsAPageThatIsArriving(t *testing.T) {
	t.Parallel()
	// The page of 64 chunks takes over 5 s.
	const timeout, chunkDelay, eventCount = 4 * time.Second, 80 * time.Millisecond, 16
	log, random := servicetest.NewLog(), rand.NewChaCha8([32]byte{})
	server := startServer(t, log.NewBackend())
	events := make([]client.Event, eventCount)
	for i := range events {
		events[i].Data = make([]byte, 64<<10)
		_, _ = random.Read(events[i].Data) // It never fails.
	}
	_, err := newClient(t, client.Config{}, server.address).Append(t.Context(), "large", events...)
	expectError(t, err, nil)
	cluster := newClient(t, client.Config{Timeout: timeout, CompletesArrivingPages: true, SilenceTimeout: time.Minute}, startProxy(t, server.address, chunkDelay).address)
	// On busy CPUs the timeout may expire before the page starts to arrive. No attempt can receive all of it within timeout.
	page, err := cluster.Read(t.Context(), client.ReadRequest{})
	for deadline := time.Now().Add(time.Minute); errors.Is(err, context.DeadlineExceeded) && time.Now().Before(deadline); {
		page, err = cluster.Read(t.Context(), client.ReadRequest{})
	}
	if err != nil || len(page.Records) != eventCount {
		t.Fatalf("the page has %d records, expected %d, error %v", len(page.Records), eventCount, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = cluster.Read(ctx, client.ReadRequest{})
	expectError(t, err, context.DeadlineExceeded)
}

func TestTimeoutInterruptsAnArrivingPageByDefault(t *testing.T) {
	t.Parallel()
	server, data := startServer(t, servicetest.NewLog().NewBackend()), make([]byte, 1000<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	_, err := newClient(t, client.Config{}, server.address).Append(t.Context(), "large", client.Event{Data: data})
	expectError(t, err, nil)
	// The page of 63 chunks takes over 5 s.
	cluster := newClient(t, client.Config{Timeout: 2 * time.Second, SilenceTimeout: time.Minute}, startProxy(t, server.address, 80*time.Millisecond).address)
	_, err = cluster.Read(t.Context(), client.ReadRequest{})
	expectError(t, err, context.DeadlineExceeded)
}
