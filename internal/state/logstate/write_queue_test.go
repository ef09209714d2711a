package logstate

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// startNearWriter writes cursor/a every millisecond until the test ends.
func startNearWriter(t *testing.T, client *Client) {
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if err := client.PutState(t.Context(), "cursor/a", []byte("near")); err != nil && t.Context().Err() == nil {
				t.Errorf("the near write returned %v, expected success", err)
			}
		}
	}()
}

// newDistantAttempt returns an attempt that writes value to cursor/a, delay after its ticket was issued.
func newDistantAttempt(client *Client, value string, delay time.Duration) func(context.Context, event.WriteTicket) error {
	return func(ctx context.Context, ticket event.WriteTicket) error {
		time.Sleep(delay)
		_, err := client.WriteRecord(ctx, event.ControlRecord{Ticket: ticket, StateWrite: event.StateWrite{Key: "cursor/a", Value: []byte(value)}})
		return err
	}
}

func TestDistantWritersSucceedBesideANearOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
		startNearWriter(t, client)
		values, results := []string{"first", "second", "third"}, make(chan error)
		for _, value := range values {
			go func() {
				results <- client.RunWithTicket(t.Context(), newDistantAttempt(client, value, 50*time.Millisecond))
			}()
		}
		for range values {
			if err := <-results; err != nil {
				t.Errorf("a distant write returned %v, expected success", err)
			}
		}
	})
}

func TestOnlyASecondStaleTicketDelaysOtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
		expectWriteDelay := func(expected time.Duration) {
			startTime := time.Now()
			if err := client.PutState(t.Context(), "cursor/a", []byte("newer")); err != nil || time.Since(startTime) != expected {
				t.Fatalf("the write returned %v after %s, expected success after %s", err, time.Since(startTime), expected)
			}
		}
		expectWriteDelay(0)
		// The second write is a late copy of the first.
		for _, test := range []struct {
			nonce    uint64
			expected time.Duration
		}{{1, 0}, {1, 0}, {2, reservationTimeout}} {
			if err := newDistantAttempt(client, "abandoned", 0)(t.Context(), event.WriteTicket{Nonce: test.nonce}); !errors.Is(err, problem.StaleTicket) {
				t.Fatalf("the abandoned write returned %v, expected a stale ticket", err)
			}
			expectWriteDelay(test.expected)
		}
		expectState(t, client, "newer")
		if queues := client.uplink.(testUplink).Replica.writeQueues.byKey; len(queues) != 0 {
			t.Errorf("%d queues remain, expected none", len(queues))
		}
	})
}

func TestContentionIsNoLossOfTheQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
		err := client.RunWithTicket(t.Context(), func(context.Context, event.WriteTicket) error {
			time.Sleep(700 * time.Millisecond)
			return problem.StaleTicket
		})
		if !errors.Is(err, problem.Overloaded) {
			t.Fatalf("the write returned %v, expected overloaded", err)
		}
	})
}
